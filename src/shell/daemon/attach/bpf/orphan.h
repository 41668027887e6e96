#pragma once

#include "daemon/attach/bpf/detour.h"

// The programs are *orphans* while their daemon is dead or stands still. They then follow the outage policy
// by themselves, by the table that it has left. See journal/outage-policy.md.
namespace tidegate::attach {

// What has no cap goes on after this long. A share begins only once all that the daemon had let pass lies in
// an earlier second.
inline constexpr Duration kOrphanedAfter = 100ms;
inline constexpr Duration kOrphansShareAfter = 1s;

// A share saves up for this long, and runs slower by as much, so that no second holds more than it.
inline constexpr Duration kOrphansBurst = 30ms;

// Returns the nanoseconds that it has charged, or -1 if the packet may not pass. A packet that costs more
// than the burst must find its cost saved up, and pays the excess once more afterwards.
extern "C" [[gnu::noinline]] long charge_orphans_share(unsigned cap, unsigned length) {
  const std::uint8_t flags = kTermsOf(cap).flags.get();
  if ((flags & LaneTerms::kBlocked) != 0) return -1;
  if ((flags & (LaneTerms::kUncapped | LaneTerms::kShadow)) != 0) return 0;
  const Bulletin& bulletin = shared().bulletin;
  const OutagePolicy policy = bulletin.standing_policy.get();
  const Clock clock = Clock::read();
  LanePage* const lanes = lanes_of(cap);
  if (lanes == nullptr || policy < OutagePolicy::kEvenShares || clock.since_turn < kOrphansShareAfter)
    return -1;

  const std::uint64_t whole = least_cap(cap);
  const std::uint64_t kept =
      policy == OutagePolicy::kKeepSlices ? wrapped_at(lanes->states, cap).slice.get() : 0;
  const std::uint64_t rate =
      std::max(whole * bulletin.even_part.get() / Bulletin::kWholePart, whole * kept / CapState::kWholeSlice);
  if (length >= rate) return -1;
  const std::int64_t cost =
      length * static_cast<std::uint64_t>((1s + kOrphansBurst + kOrphansBurst / 8) / 1ns) / rate;
  const std::int64_t now = clock.now.time_since_epoch() / 1ns;
  const std::int64_t depth = std::max(cost, kOrphansBurst / 1ns);
  const std::int64_t charge = cost + depth - kOrphansBurst / 1ns;

  std::atomic<std::int64_t>& paid_until = wrapped_at(lanes->orphans_paid_until, cap);
  std::int64_t seen = paid_until.load();
  if (seen + cost > now) return -1;
  if (seen < now - depth) paid_until.compare_exchange_strong(seen, now - depth);
  if (paid_until.fetch_add(charge) + cost <= now) return charge;
  paid_until.fetch_add(-charge);
  return -1;
}

// `cap` is 0 for an address in no group.
extern "C" [[gnu::noinline]] int passes_orphan(unsigned cap, unsigned length) {
  const long charge = cap == 0 ? 0 : charge_orphans_share(cap, length);
  if (charge < 0) return 0;
  if (const CapId parent = cap == 0 ? 0 : parent_of(cap);
      parent != 0 && charge_orphans_share(parent, length) < 0) {
    if (LanePage* const lanes = lanes_of(cap)) wrapped_at(lanes->orphans_paid_until, cap).fetch_add(-charge);
    return 0;
  }
  // As with a daemon, a bill that goes by a table which may be old is marked.
  if (Clock::read().latest() >= shared().bulletin.uncapped_until.get() &&
      !shared().has_passed_as_orphan.get()) {
    shared().has_passed_as_orphan.set(true);
    ++shared().billing_doubts;
  }
  return 1;
}

[[nodiscard]] inline bool is_orphan(const Clock& clock) {
  return clock.since_turn > kOrphanedAfter &&
         shared().bulletin.standing_policy.get() != OutagePolicy::kStop && shared().shares_clock.get();
}

}  // namespace tidegate::attach
