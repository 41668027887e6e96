#include "session/reserve_notes.h"

#include <algorithm>
#include <set>

namespace tidegate {
namespace {

constexpr int kMostInADatagram = 34;

// For a node that has lost one, or restarted. A replica takes no shard so soon after its start.
constexpr Duration kRepeatGap = 250ms;

}  // namespace

void ReserveNotes::share(Instant now, const Region& region, std::span<const KeptReserve> own) {
  std::vector<KeptReserve> news;
  for (const KeptReserve& reserve : own) {
    const Note last = std::exchange(notes_[reserve.key()], {reserve, true});
    if (last.reserve.share != reserve.share || last.reserve.is_orphan != reserve.is_orphan)
      news.push_back(reserve);
  }
  if (now >= next_repeat_) {
    next_repeat_ = now + kRepeatGap;
    std::erase_if(notes_, [&](const auto& note) { return now >= note.second.reserve.until; });
    for (const auto& [key, note] : notes_) {
      if (note.is_own) news.push_back(note.reserve);
    }
    std::erase_if(notes_, [&](const auto& note) { return note.second.reserve.share == 0; });
    while (!hearsay_.empty() && now >= hearsay_.front().lapses_at) hearsay_.pop_front();
    if (!notes_.empty()) tell(now, region, to_pass_on(region), true);
  }
  if (!news.empty()) tell(now, region, news, false);
}

// If every server spoke for every other, a replica would hear each note N times. So a server has only as many
// speakers as there are replicas: those that follow it in the roster.
std::vector<KeptReserve> ReserveNotes::to_pass_on(const Region& region) const {
  const std::vector<RosterEntry>& roster = region.servers;
  const auto place =
      static_cast<std::size_t>(std::ranges::find(roster, self_, &RosterEntry::id) - roster.begin());
  std::set<ServerIndex> before;
  for (std::size_t back = 1; back <= std::min(region.replicas.size(), roster.size()); ++back)
    before.insert(roster[(place + roster.size() - back) % roster.size()].id.index);
  std::vector<KeptReserve> heard;
  for (const auto& [key, note] : notes_) {
    if (!note.is_own && (self_.role != Role::kServer || before.contains(note.reserve.server)))
      heard.push_back(note.reserve);
  }
  return heard;
}

void ReserveNotes::tell(Instant now, const Region& region, std::span<const KeptReserve> news,
                        bool is_hearsay) {
  wire::Envelope message;
  const auto send = [&] {
    const auto to_all = [&](const auto& nodes) {
      for (const auto& node : nodes) {
        if (node.id != self_ && region.level >= kSecondLevel) outbox_.send(node.id, message);
      }
    };
    self_.role == Role::kServer && !is_hearsay ? to_all(region.servers) : to_all(region.replicas);
    message.Clear();
  };
  for (const KeptReserve& reserve : news) {
    wire::ReserveNotice& notice = *message.mutable_lease()->mutable_reserve_notice();
    notice.set_is_hearsay(is_hearsay);
    wire::ReserveNotice::Entry& entry = *notice.add_entries();
    entry.set_cap(reserve.cap);
    entry.set_server(reserve.server);
    entry.set_share(reserve.share);
    entry.set_left_ms(std::max<Duration>(0s, reserve.until - now) / 1ms);
    entry.set_process(reserve.process);
    entry.set_is_orphan(reserve.is_orphan);
    if (notice.entries_size() == kMostInADatagram) send();
  }
  if (message.has_lease()) send();
}

void ReserveNotes::receive(Instant now, const wire::ReserveNotice& notice) {
  for (const wire::ReserveNotice::Entry& entry : notice.entries()) {
    const KeptReserve reserve{.cap = entry.cap(),
                              .server = static_cast<ServerIndex>(entry.server()),
                              .share = static_cast<Share>(std::min<std::uint32_t>(entry.share(), kWholeCap)),
                              .until = now + std::min<Duration>(entry.left_ms() * 1ms, kLongestKernelStall),
                              .process = entry.process(),
                              .is_orphan = entry.is_orphan() || notice.is_hearsay()};
    if (notice.is_hearsay()) {
      hearsay_.push_back({reserve, std::min(reserve.until, now + kWindow)});
    } else {
      notes_[reserve.key()] = {reserve};
    }
  }
}

std::vector<KeptReserve> ReserveNotes::of(Instant now, Shard shard) const {
  std::map<KeptReserve::Key, KeptReserve> found;
  const auto add = [&](const KeptReserve& reserve, Instant lapses_at) {
    if (!shard.has(reserve.cap) || reserve.share == 0 || now >= lapses_at) return;
    KeptReserve& most = found.try_emplace(reserve.key(), reserve).first->second;
    most.share = std::max(most.share, reserve.share);
    most.until = std::max(most.until, reserve.until);
  };
  for (const auto& [key, note] : notes_) add(note.reserve, note.reserve.until);
  for (const Hearsay& heard : hearsay_) add(heard.reserve, heard.lapses_at);
  std::vector<KeptReserve> reserves(found.size());
  std::ranges::transform(found, reserves.begin(), [](const auto& entry) { return entry.second; });
  return reserves;
}

}  // namespace tidegate
