#pragma once

#include "daemon/attach/bpf/detour.h"
#include "daemon/attach/bpf/look_up.h"

// A packet that comes in unpaid, to wait at its exit, never pays if something takes it past the exits. So
// only so many bytes may be *unseen* by them: of each flow, and of a whole group's packets that are not
// guarded.
namespace tidegate::attach {

// In packets: a few for cores that work on a flow at once, a driver's batch for a moment, more for a queue.
inline constexpr std::int32_t kFewUnseen = 4;
inline constexpr std::int32_t kBatchUnseen = kFewUnseen + 64;
inline constexpr std::int32_t kQueueUnseen = 256;
inline constexpr Duration kBatchTime = 1ms;

// The egress cap of the source's group, whether or not it has a ceiling.
extern "C" [[gnu::noinline]] unsigned sources_group_cap(FrameWords* words) {
  if (words == nullptr) return 0;
  const CapId cap = cap_id(slot_of(reinterpret_cast<Frame&>(*words).header.source), Direction::kEgress);
  const CapId parent = parent_of(cap);
  return parent != 0 ? parent : cap;
}

[[nodiscard]] inline GroupUnseen& unseen_of_group(Frame& frame) {
  return wrapped_at(shared().groups_unseen,
                    group_of(sources_group_cap(reinterpret_cast<FrameWords*>(&frame))));
}

[[nodiscard]] inline Unseen& unseen_of_flow(const Frame& frame) {
  return wrapped_at(shared().flows_unseen, frame.flow(Direction::kEgress));
}

[[nodiscard]] inline bool has_been_seen(const Frame& frame) {
  return unseen_of_flow(frame).source.get() == static_cast<std::uint32_t>(hash_of(frame.header.source));
}

[[nodiscard]] inline bool has_lately_waited(const Frame& frame) {
  const std::uint32_t since = tick() - unseen_of_flow(frame).late_at.get();
  return since < static_cast<unsigned>(Need::kAfterQueue);
}

// After destination NAT, only the exit can tell that a flow's packets would pay their source for nothing.
[[nodiscard]] inline bool is_being_refused(const Frame& frame) {
  const std::uint32_t at = unseen_of_flow(frame).refused_at.get();
  return at != 0 && static_cast<std::uint32_t>(tick()) - at < static_cast<unsigned>(Need::kSoon);
}

inline void note_refusal(const Frame& frame) { unseen_of_flow(frame).refused_at.update(tick()); }

// The group may have `most` packets, but a flow that no exit has seen yet gets only what fits in a strict
// cap's margin. Fragments and translated packets cannot pay once at the entry, so they go by their group's
// other flows.
extern "C" [[gnu::noinline]] int has_room_in_group(FrameWords* words, int most) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const CapId cap = sources_group_cap(words);
  const GroupUnseen& group = wrapped_at(shared().groups_unseen, group_of(cap));
  const bool is_known = most == kQueueUnseen || has_been_seen(frame) ||
                        (frame.goes_by_group && static_cast<std::uint32_t>(tick()) - group.seen_at.get() <
                                                    static_cast<unsigned>(Need::kAfterQueue));
  const std::int64_t packet = std::max<std::uint32_t>(frame.header.length, ETH_DATA_LEN);
  const std::int64_t all = group.bytes.load() + std::int64_t{frame.header.length};
  return all <= (is_known ? most * packet : kFewUnseen * ETH_DATA_LEN) ||
         all <= static_cast<std::int64_t>(least_cap(cap) / 1000);
}

// The flow may have `lasting` packets for longer than a batch takes.
extern "C" [[gnu::noinline]] int may_wait_at_exit(FrameWords* words, int is_guarded, int lasting) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  Unseen& unseen = unseen_of_flow(frame);
  const std::int64_t packet = std::max<std::uint32_t>(frame.header.length, ETH_DATA_LEN);
  const std::int32_t bytes = unseen.bytes.load();
  const Instant now = Clock::read().now;
  if (bytes < kFewUnseen * packet) unseen.few_at.set(now);
  const std::int32_t most = std::max(lasting, +kBatchUnseen);
  if (bytes >= (now - unseen.few_at.get() < kBatchTime ? most : lasting) * packet) return 0;
  return is_guarded != 0 || has_room_in_group(words, most) != 0;
}

inline void note_unseen(Frame& frame) {
  unseen_of_flow(frame).bytes += frame.header.length;
  if (!frame.tab.is_guarded) unseen_of_group(frame).bytes += frame.header.length;
}

inline void forgive(std::atomic<std::int32_t>& unseen, std::int32_t bytes, bool all = false) {
  if (unseen.load() != 0 && (all || unseen.fetch_sub(bytes) < bytes)) unseen.store(0);
}

// For a packet that has come straight from that attached device to an outgoing hook. Those that are missing
// were dropped, if nothing there could take them past the exits, or if there is a queue. Otherwise they are
// forgiven only by a part that fits in a strict cap's margin. The verifier wants a result.
extern "C" [[gnu::noinline]] int note_seen(FrameWords* words, unsigned device, int was_unseen) {
  if (words == nullptr) return 0;
  auto& frame = reinterpret_cast<Frame&>(*words);
  Unseen& unseen = unseen_of_flow(frame);
  unseen.source.update(hash_of(frame.header.source));
  if (frame.has_waited) unseen.late_at.update(tick());
  const bool is_guarded = frame.tab.is_guarded;
  const std::int32_t own = was_unseen != 0 ? frame.header.length : 0;
  const std::int32_t part = frame.header.length / 256;
  forgive(unseen.bytes, own + part, is_guarded || frame.has_waited);
  if (is_guarded && !has_trait(device, kSharesLink)) return 0;
  GroupUnseen& group = unseen_of_group(frame);
  if (!is_guarded && own != 0) group.seen_at.update(tick());
  forgive(group.bytes, is_guarded ? part : own + part, !is_guarded && frame.has_waited);
  return 0;
}

// A device with kHidesSiblings sends unpaid frames only to link addresses that the device below has just
// seen.
[[nodiscard]] inline std::uint64_t way_down_of(Packet& packet, std::uint32_t device) {
  return scramble(scramble(device) ^ link_address(packet, LinkEnd::kReceiver));
}

inline void note_way_down(Packet& packet, std::uint32_t upper_device) {
  const std::uint64_t hash = way_down_of(packet, upper_device);
  WayDown& way = wrapped_at(shared().ways_down, hash >> 32U);
  way.hash.update(hash);
  way.unseen.update(0);
}

[[nodiscard]] inline bool take_way_down(Packet& packet) {
  const std::uint64_t hash = way_down_of(packet, packet.ifindex);
  WayDown& way = wrapped_at(shared().ways_down, hash >> 32U);
  if (way.hash.get() != static_cast<std::uint32_t>(hash) || way.unseen.get() >= kFewUnseen) return false;
  way.unseen.add(1);
  return true;
}

}  // namespace tidegate::attach
