#pragma once

#include "daemon/attach/bpf/allowance.h"

// Takes the surcharge of a queue that is held up from the caps whose packets enter it. See QueueSurcharge.
namespace tidegate::attach {
namespace {

// Whether this packet must pay the surcharge. ExitState says what part of a cap's packets is picked, and up
// to how many bytes.
bool is_picked(const ExitState& exit, CapId cap, std::uint32_t length) {
  constexpr Duration kLongestPause = 100ms;  // Between two picks, for which the later ones make up.
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  const std::uint32_t part = exit.surcharge.get();
  if (given.due.fetch_add(part) % ExitState::kWhole + part < ExitState::kWhole) return false;
  const Instant now = Clock::read().now;
  const Duration span(std::uint64_t{length} * (1s / 1ns) / (exit.surcharge_bytes.get() | 1U));
  const Instant until = given.cap.get() == cap ? given.until.get() + span : kLongAgo;
  if (until > now) return false;
  given.cap.set(cap);
  given.until.set(std::max(until, now - kLongestPause));
  return true;
}

void count_entry(const Packet& packet, const ExitState& exit, CapId cap, std::uint32_t length) {
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  if (cap == 0 || wrapped_at(shared().exits, given.device.get()).surcharge.get() > exit.surcharge.get())
    return;
  given.device.update(packet.ifindex);
  given.entered += length;
}

}  // namespace

// The verifier wants a result.
extern "C" [[gnu::noinline]] int count_entries(__sk_buff* packet, unsigned cap, unsigned length) {
  const ExitState& exit = wrapped_at(shared().exits, packet->ifindex);
  count_entry(*packet, exit, cap, length);
  count_entry(*packet, exit, parent_of(cap), length);
  return 0;
}

namespace {

// Only the daemon knows whether a cap without a lane has room. Such a cap may owe for one packet at a time.
bool try_owe(CapId cap, std::uint32_t bytes) {
  std::uint64_t none = 0;
  return wrapped_at(shared().surcharged, cap)
      .debt.compare_exchange_strong(none, std::bit_cast<std::uint64_t>(SurchargeDebt{cap, bytes}));
}

}  // namespace

// For a picked packet whose lanes have not paid its `bytes`. The verifier wants a result.
extern "C" [[gnu::noinline]] int put_off_surcharge(FrameWords* words, unsigned cap, unsigned long bytes,
                                                   unsigned most_bytes, int may_have_room) {
  if (words == nullptr) return 0;
  const auto& frame = reinterpret_cast<Frame&>(*words);
  const std::uint32_t length = frame.header.length;
  const bool is_small = bytes <= (frame.segments == 1 ? 2 * length : least_cap(cap) / 200);
  if (may_have_room != 0 &&
      ((is_small && try_owe(cap, bytes)) || take_allowance(cap, bytes, kSparedForNeighbours.count()) != 0))
    return 0;
  Surcharged& given = wrapped_at(shared().surcharged, cap);
  const std::uint64_t due = std::max<std::uint64_t>(std::min<std::uint64_t>(bytes, most_bytes), length);
  add_forfeit(given, due);
  given.until.set(given.until.get() + Duration((due - length) * (1s / 1ns) / (most_bytes | 1U)));
  return 0;
}

namespace {

// A packet that is picked pays for the others. So a cap with room loses nothing.
[[gnu::always_inline]] void take_surcharge(CoreMemory& core, Frame& frame, CapId cap, const ExitState& exit) {
  if (cap == 0 || !is_picked(exit, cap, frame.header.length)) return;
  const std::uint64_t bytes =
      std::uint64_t{frame.header.length} * ExitState::kWhole / (ExitState::kWhole - exit.surcharge.get());
  const Verdict verdict = pay_again(core, frame, cap, bytes);
  if (!passes(verdict))
    put_off_surcharge(words_of(frame), cap, bytes, exit.surcharge_bytes.get(), verdict == Verdict::kHold);
}

}  // namespace
}  // namespace tidegate::attach
