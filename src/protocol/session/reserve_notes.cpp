#include "session/reserve_notes.h"

#include <algorithm>
#include <set>

#include "session/codec.h"

namespace tidegate {
namespace {

constexpr int kMostInADatagram = 25;

// For a node that has lost one, or restarted. A replica takes no shard so soon after its start.
constexpr Duration kRepeatGap = 250ms;

// Servers are many, and get only one of so many repeats.
constexpr unsigned kRepeatsForServers = 8;

// Its teller goes on repeating one that is to be kept for good.
Instant lapse_of(Instant now, const KeptReserve& reserve) {
  return reserve.bytes.seen > 0 ? now + kLongestKernelStall : reserve.until;
}

bool concerns_servers(const KeptReserve& reserve) {
  return reserve.is_orphan && reserve.share > kSmallReserve;
}

}  // namespace

void ReserveNotes::tell(Instant now, const auto& nodes, std::span<const KeptReserve> news, bool is_hearsay) {
  wire::Envelope message;
  const auto send = [&] {
    for (const auto& node : nodes) {
      if (node.id != self_) outbox_.send(node.id, message);
    }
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
    write_queued_bytes(reserve.bytes, entry);
    if (notice.entries_size() == kMostInADatagram) send();
  }
  if (message.has_lease()) send();
}

void ReserveNotes::share(Instant now, const Region& region, std::span<const KeptReserve> own) {
  std::vector<KeptReserve> news;
  std::vector<KeptReserve> for_servers;
  std::vector<KeptReserve> heard;
  for (const KeptReserve& reserve : own) {
    const KeptReserve last =
        std::exchange(notes_[reserve.key()], {reserve, lapse_of(now, reserve), true}).reserve;
    if (last.share == reserve.share && last.is_orphan == reserve.is_orphan && last.bytes == reserve.bytes)
      continue;
    news.push_back(reserve);
    if (concerns_servers(last) || concerns_servers(reserve)) for_servers.push_back(reserve);
  }
  if (now >= next_repeat_) {
    next_repeat_ = now + kRepeatGap;
    const bool repeats_to_servers = ++repeats_ % kRepeatsForServers == 0;
    std::erase_if(notes_, [&](const auto& note) { return now >= note.second.lapses_at; });
    for (const auto& [key, note] : notes_) {
      if (note.is_own) news.push_back(note.reserve);
      if (note.is_own && repeats_to_servers && concerns_servers(note.reserve))
        for_servers.push_back(note.reserve);
    }
    std::erase_if(notes_, [&](const auto& note) { return note.second.reserve.share == 0; });
    while (!hearsay_.empty() && now >= hearsay_.front().lapses_at) hearsay_.pop_front();
    if (!notes_.empty()) heard = to_pass_on(region);
  }
  const bool is_server = self_.role == Role::kServer;
  tell(now, region.replicas, heard, true);
  tell(now, region.servers, is_server ? news : for_servers, false);
  if (!is_server) tell(now, region.replicas, news, false);
}

void ReserveNotes::prolong(Instant now) {
  for (auto& [key, note] : notes_) {
    if (now < note.lapses_at) note.lapses_at = lapse_of(now, note.reserve);
  }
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

void ReserveNotes::receive(Instant now, const wire::ReserveNotice& notice) {
  for (const wire::ReserveNotice::Entry& entry : notice.entries()) {
    const KeptReserve reserve{.cap = entry.cap(),
                              .server = static_cast<ServerIndex>(entry.server()),
                              .share = static_cast<Share>(std::min<std::uint32_t>(entry.share(), kWholeCap)),
                              .until = now + std::min<Duration>(entry.left_ms() * 1ms, kLongestKernelStall),
                              .process = entry.process(),
                              .is_orphan = entry.is_orphan() || notice.is_hearsay(),
                              .bytes = read_queued_bytes(entry)};
    if (notice.is_hearsay()) {
      hearsay_.push_back({reserve, std::min(lapse_of(now, reserve), now + kWindow)});
    } else {
      notes_[reserve.key()] = {reserve, lapse_of(now, reserve)};
    }
  }
}

std::vector<KeptReserve> ReserveNotes::of(Instant now, Shard shard) const {
  std::map<KeptReserve::Key, KeptReserve> found;
  const auto add = [&](const Note& note) {
    const KeptReserve& reserve = note.reserve;
    if (!shard.has(reserve.cap) || reserve.share == 0 || now >= note.lapses_at) return;
    KeptReserve& most = found.try_emplace(reserve.key(), reserve).first->second;
    most.share = std::max(most.share, reserve.share);
    most.until = std::max(most.until, reserve.until);
    if (reserve.bytes.most > most.bytes.most) most.bytes = reserve.bytes;
  };
  for (const auto& [key, note] : notes_) add(note);
  for (const Note& heard : hearsay_) add(heard);
  std::vector<KeptReserve> reserves(found.size());
  std::ranges::transform(found, reserves.begin(), [](const auto& entry) { return entry.second; });
  return reserves;
}

}  // namespace tidegate
