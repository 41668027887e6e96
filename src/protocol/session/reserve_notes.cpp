#include "session/reserve_notes.h"

#include <algorithm>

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
  }
  if (!news.empty()) tell(now, region, news);
}

void ReserveNotes::tell(Instant now, const Region& region, std::span<const KeptReserve> news) {
  wire::Envelope message;
  const auto send = [&] {
    const auto to_all = [&](const auto& nodes) {
      for (const auto& node : nodes) {
        if (node.id != self_ && region.level >= kSecondLevel) outbox_.send(node.id, message);
      }
    };
    self_.role == Role::kServer ? to_all(region.servers) : to_all(region.replicas);
    message.Clear();
  };
  for (const KeptReserve& reserve : news) {
    wire::ReserveNotice& notice = *message.mutable_lease()->mutable_reserve_notice();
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
                              .is_orphan = entry.is_orphan()};
    notes_[reserve.key()] = {reserve};
  }
}

std::vector<KeptReserve> ReserveNotes::of(Instant now, Shard shard) const {
  std::vector<KeptReserve> found;
  for (const auto& [key, note] : notes_) {
    if (shard.has(note.reserve.cap) && note.reserve.share > 0 && now < note.reserve.until)
      found.push_back(note.reserve);
  }
  return found;
}

}  // namespace tidegate
