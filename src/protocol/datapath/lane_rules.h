#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <tuple>
#include <utility>

#include "datapath/cap_chain.h"
#include "datapath/lane_terms.h"
#include "enforce/bucket.h"
#include "packet/header.h"
#include "packet/verdict.h"
#include "policy/shaper.h"

namespace tidegate {

// One core's totals of one cap, beside the forwarded bytes that its credit counts.
struct LaneCounts {
  Published<std::uint64_t> dropped_bytes;
  Published<std::uint64_t> marked_bytes;
};

// What one core remembers of one cap.
struct LaneNotes {
  LaneCounts counts;
  std::uint64_t reported_spent;  // Credit spent at the last report.
  std::int64_t other_demand;     // Since then, beside what it has spent.
  std::int64_t reported_slot;
  std::int64_t newcomer_slot;  // When it last sampled an address that the control thread did not know.
  Instant drained_at;          // When the bucket would be empty, as last seen.
};

// One of the caps that a packet must pass.
struct LaneStop : Prospect {
  MemberKey key;  // 0 unless its address has been looked up.
  std::uint8_t flags;
  bool refuses;
  bool is_newcomer;
  const LaneTerms* terms;  // Last, for the kernel: see CorePolicer::blur().

  [[nodiscard]] static LaneStop at(CapId cap, const LaneTerms& terms) {
    return {{cap, kCertain, kCertain, false, false}, 0, terms.flags.get(), false, false, &terms};
  }
  [[nodiscard]] bool is(std::uint8_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool has_queue() const { return terms->queue.get() != LaneQueue::kNone; }

  // Only TCP gains by the queue of a full cap. Other traffic may be too dense for the thread that holds that.
  [[nodiscard]] bool drops(bool is_tcp) const {
    return is(LaneTerms::kDrops) || (!is_tcp && is(LaneTerms::kFull) && has_queue());
  }
};

using LaneOverflows = std::array<CapId, 2>;  // By Direction: a lane that had no room, or 0.

struct LaneRuling {
  Verdict verdict = Verdict::kDrop;  // kHold leaves the packet to the control thread.
  // In a register of its own. Sharing one went through memory, and waited for every earlier store.
  alignas(8) LaneOverflows overflowed{};
};

// A shadow packet that has left, and that its lanes could not judge.
struct ShadowPacket {
  PacketHeader header;
  Charge charge;
  LaneOverflows overflowed{};
};

// How a core decides a packet by its caps' lanes, and reports their demand. `Core` has the credit and the
// notes: it is a worker's LanePolicer, or the kernel's program. So this has no floating point at run time.
template <typename Core>
class LaneRules {
 public:
  explicit LaneRules(Core& core) : core_(core) {}

  [[nodiscard]] LaneRuling police(Instant now, const PacketHeader& header, auto& route) {
    if (drop_if_blocked(route, header.length)) return {Verdict::kDrop};
    const Precedence precedence{
        .priority = classify(header, route), .markable = header.markable, .is_tcp = header.is_tcp()};
    LaneRuling ruling{Verdict::kForward};
    bool defers = false;
    for (auto& stop : route) {
      core_.blur(route);
      const Fit fits = fit(now, stop, header.length, precedence);
      const bool enforced = !stop.is(LaneTerms::kShadow);
      if (fits == Fit::kMarked && enforced && ruling.verdict == Verdict::kForward)
        ruling.verdict = Verdict::kMark;
      if (fits != Fit::kNoRoom) continue;
      if (core_.drops_overflow(stop, precedence.is_tcp)) {
        stop.refuses = true;
        if (enforced) ruling.verdict = Verdict::kDrop;
      } else {
        defers = true;
        // Not by an index, at which Linux 6.1 would lose track of the stack.
        if (core_.may_draw() && Bucket::is_open(core_.bucket(stop).generation()))
          ruling.overflowed = stop.cap % 2 == 0 ? LaneOverflows{stop.cap, ruling.overflowed[1]}
                                                : LaneOverflows{ruling.overflowed[0], stop.cap};
      }
    }
    if (defers && ruling.verdict != Verdict::kDrop) {
      // The control thread will draw for it, so this core's own draws do not show how full its lanes are.
      for (const auto& stop : route) {
        if (stop.is(LaneTerms::kFull)) core_.notes(stop).drained_at = now + core_.bucket(stop).backlog(now);
      }
      return {Verdict::kHold, ruling.overflowed};
    }
    book(now, route, header, ruling.verdict);
    return ruling;
  }

  // Thins a flood at a full cap that has no lane, before it is held. Returns whether it drops the packet, and
  // otherwise notes in the header how many the packet stands for.
  [[nodiscard]] bool screen(Instant now, PacketHeader& header, auto& route) {
    for (auto& stop : route) {
      if (!stop.terms->screens.get()) continue;
      look_up(header, stop);
      const std::uint8_t halvings = std::max(header.halvings, halvings_for(stop.chance));
      const unsigned more = halvings - std::exchange(header.halvings, halvings);
      if (roll() < kCertain >> more) return false;
      stop.refuses = true;
      // The packets that are left tell the other caps.
      for (auto& other : route) other.flags |= &other == &stop ? 0 : LaneTerms::kUncapped;
      book(now, route, header, Verdict::kDrop);
      return true;
    }
    return false;
  }

  [[nodiscard]] Priority classify(const PacketHeader& header, auto& route) {
    for (auto& stop : route) {
      if (stop.is(LaneTerms::kFull)) look_up(header, stop);
    }
    core_.blur(route);
    return rank(route, roll());
  }

  // As in the Policer, only one cap counts a drop.
  void book(Instant now, auto& route, const PacketHeader& header, Verdict verdict) {
    const std::uint32_t length = header.length;
    bool counted = false;
    for (const auto& stop : route) {
      core_.blur(route);
      if (stop.is(LaneTerms::kUncapped)) continue;
      LaneNotes& notes = core_.notes(stop);
      const bool pays = passes(verdict) && !stop.refuses;
      const bool shadow = stop.is(LaneTerms::kShadow);
      if (pays) core_.spend(stop, length);
      if (pays && verdict == Verdict::kMark) {
        notes.counts.marked_bytes.add(length);
        core_.note_counts(stop);
      }
      if (stop.refuses && (shadow ? passes(verdict) : !std::exchange(counted, true))) {
        notes.counts.dropped_bytes.add(length);
        core_.note_counts(stop);
        if (!shadow) core_.note_drop(route, stop, length);
      }

      const std::uint64_t demand = std::uint64_t{length} * weight_at(route, stop) >> kChanceBits;
      if (stop.is_full) core_.sample(now, stop, length, demand, pays);
      notes.other_demand += static_cast<std::int64_t>(demand);
      notes.other_demand -= pays ? length : 0;
      core_.report(now, stop, length, header.is_tcp());
    }
  }

  void report(Instant now, const auto& stop, std::uint32_t length, bool is_tcp) {
    constexpr auto kFullPacket = static_cast<std::uint64_t>(tuning::kFullPacket);
    LaneNotes& notes = core_.notes(stop);
    // On one grid for all cores and caps, so that the control thread sees one even flow.
    const std::int64_t slot = core_.report_slot();
    if (slot == notes.reported_slot) return;
    const std::uint64_t spent = core_.spent(stop);
    // After so long, more than a few credits can only have passed while there was no cap. As a report, that
    // would look like a flood, and cost TCP its queue.
    constexpr auto kFewCredits = static_cast<std::uint64_t>(tuning::kCreditParts * tuning::kDrawBytes);
    if (is_tcp && spent - notes.reported_spent > kFewCredits &&
        slot > notes.reported_slot + kWindow / tuning::kLaneReport)
      notes.reported_spent = spent;
    const std::int64_t bytes = static_cast<std::int64_t>(spent - notes.reported_spent) + notes.other_demand;
    if (stop.is(LaneTerms::kWatched) || stop.refuses || core_.bucket(stop).debt(now) > 0ns) {
      if (bytes <= 0 || bytes < stop.terms->report_bytes.get()) return;
      // The packet stands for all the bytes. One that ends a credit is drawn by its length, and so must these
      // be.
      if ((stop.refuses || stop.is(LaneTerms::kFull)) &&
          roll() * kFullPacket >= std::uint64_t{kCertain} * length)
        return;
      if (!core_.try_report({now, bytes, stop.cap, length, 0, 0, is_tcp})) return;
      notes.reported_slot = slot;
    }
    notes.reported_spent = spent;
    notes.other_demand = 0;
  }

  // Samples each address about as often, however busy it is: its dropped packets only by their chance. A new
  // address is told of at once.
  void sample(Instant now, const auto& stop, std::uint32_t length, std::uint64_t demand, bool has_passed) {
    constexpr Chance kRarest = kCertain / 1024;
    const std::uint64_t rate = has_passed ? kCertain : std::max(stop.chance, kRarest);
    std::uint64_t bytes = stop.terms->sample_bytes.get();
    if (roll(32) * bytes >> (32 - kChanceBits) >= length * rate) {
      if (!stop.is_newcomer) return;
      const std::int64_t slot = core_.report_slot();
      if (std::exchange(core_.notes(stop).newcomer_slot, slot) == slot) return;
      bytes = 0;
    }
    bytes = std::max<std::uint64_t>(length, (bytes << kChanceBits) / rate);
    std::ignore =
        core_.try_report({now, static_cast<std::int64_t>(bytes * demand / std::max(1U, length)), stop.cap,
                          length, stop.key, static_cast<std::uint32_t>(has_passed ? bytes : 0)});
  }

 private:
  // Such a packet is demand at none of its caps, so it takes nothing from the other end's traffic.
  [[nodiscard]] bool drop_if_blocked(auto& route, std::uint32_t length) {
    for (auto& stop : route) {
      if (!stop.is(LaneTerms::kBlocked)) continue;
      stop.refuses = true;
      core_.notes(stop).counts.dropped_bytes.add(length);
      core_.note_counts(stop);
      core_.note_drop(route, stop, length);
      return true;
    }
    return false;
  }

  // For a full cap.
  void look_up(const PacketHeader& header, auto& stop) {
    stop.key =
        core_.member_key(direction_of(stop.cap) == Direction::kEgress ? header.source : header.destination);
    stop.chance = core_.chance(stop);
    stop.is_newcomer = stop.chance == AddressChances::kUnknown;
    if (stop.is_newcomer) stop.chance = stop.terms->newcomers_chance.get();
    stop.passing = passing_of(stop.chance);
    stop.is_full = stop.is_thinning = true;
  }

  [[nodiscard]] std::uint32_t roll(unsigned bits = kChanceBits) {
    return tidegate::roll(core_.random(), bits);
  }

  // TCP that can wait keeps its lane as full as it may, so it must leave room for what cannot. On a full
  // cap, only a light address's need not leave room for every rank. A longer wait earns more, so that all
  // threads' queues are served about in order.
  [[nodiscard]] static Duration room_for_tcp(bool is_outranked, Duration depth, Duration waited) {
    const auto sixteenth = static_cast<std::uint64_t>(depth.count()) >> 4U;
    const std::uint64_t earned = 2 * sixteenth * waited.count() / tuning::kTcpQueue.count();
    return Duration{static_cast<std::int64_t>((is_outranked ? 9 : 12) * sixteenth + earned)};
  }

  // Makes sure of the credit for a packet that fits.
  [[nodiscard]] Fit fit(Instant now, auto& stop, std::uint32_t length, Precedence precedence) {
    const bool set_aside =
        stop.is(LaneTerms::kFull | LaneTerms::kShadow) || stop.terms->parent.get() != kNoGroup;
    if (stop.is(LaneTerms::kUncapped)) {
      core_.waive(stop, set_aside);
      return Fit::kRoom;
    }
    if (!core_.may_draw()) return Fit::kNoRoom;
    const bool in_hand = core_.has_credit(stop, length);
    const bool may_wait = precedence.is_tcp && stop.has_queue();
    if (in_hand && !stop.is(LaneTerms::kFull) && !may_wait) return Fit::kRoom;

    LaneNotes& notes = core_.notes(stop);
    Duration limit = kDeepestSlowBucket;
    Fit fit = Fit::kRoom;
    const Duration depth{stop.terms->depth_ns.get()};
    // So long a backlog may be that of an earlier lane.
    if (notes.drained_at > now + depth) notes.drained_at = now + core_.bucket(stop).backlog(now);
    const Duration backlog = notes.drained_at - now;
    if (may_wait) {
      const Duration waited = std::clamp(core_.queue_wait(now, stop), 0ns, +tuning::kTcpQueue);
      if (precedence.markable && stop.is(LaneTerms::kFull) && waited > tuning::kTcpQueue * 3 / 4)
        fit = Fit::kMarked;
      limit =
          room_for_tcp(stop.is(LaneTerms::kFull) && precedence.priority != Priority::kLight, depth, waited);
      if (in_hand) return backlog > limit ? Fit::kNoRoom : fit;
    } else if (stop.is(LaneTerms::kFull)) {
      const Duration eighth{depth.count() >> 3U};
      const Duration below{stop.has_queue() ? depth.count() >> 1U : 0};  // The ranks lie above TCP's.
      limit = below + room_for(precedence.priority, depth - below);
      if (precedence.priority == Priority::kExcess && precedence.markable) limit += eighth;
      if (backlog > limit) return Fit::kNoRoom;
      if (precedence.markable && precedence.priority != Priority::kLight &&
          backlog > below + room_for(Priority::kExcess, depth - below))
        fit = Fit::kMarked;
      if (in_hand) return fit;
      // Credit serves all priorities, so a draw for any may go beyond the limit by its own size.
      limit += eighth;
    }
    // Or TCP would spend what other traffic has drawn from the room above its own.
    const bool is_contested = stop.has_queue() && 2 * backlog > depth;
    const bool drawn = core_.try_draw(now, stop, length, limit, set_aside || is_contested);
    notes.drained_at = now + core_.bucket(stop).backlog(now);
    return drawn ? fit : Fit::kNoRoom;
  }

  Core& core_;
};

}  // namespace tidegate
