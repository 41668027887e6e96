#pragma once

#include <span>

#include "daemon/attach/bpf/frame.h"
#include "daemon/attach/bpf/pause.h"

namespace tidegate::attach {

// The tag of credit that has not been recalled.
[[nodiscard]] inline std::uint32_t present_tag(const CapState& cap) { return 2 * cap.recalls.load(); }

inline void take(CapPage::Credit& credit, std::uint32_t length) {
  credit.left -= length;
  credit.spent.add(length);
}

inline void count_unsent(CoreMemory& core, CapId cap, std::uint32_t length) {
  CapPage* const page = page_of(core, cap);
  if (page == nullptr) return;
  page->credit(cap).has_losses.set(true);
  page->account(cap).unsent.add(length);
  page->mark_loss(cap);
}

// As OtherEndDrops::count().
inline void count_other_end(CoreMemory& core, CapId bystander, CapId blamed, std::uint32_t length) {
  CapPage* const page = page_of(core, bystander);
  if (page == nullptr || group_of(bystander) == kNoGroup || blamed == 0) return;
  page->credit(bystander).has_losses.set(true);
  page->credit(bystander).refuser.set(group_of(blamed));
  page->account(bystander).refused_elsewhere.add(length);
  page->mark_loss(bystander);
}

// The usual case: pays from credit in hand that is not set aside.
[[nodiscard]] inline bool try_spend(CoreMemory& core, CapId cap, const CapState& state,
                                    std::uint32_t length) {
  CapPage* const page = page_of(core, cap);
  if (page == nullptr) return false;
  CapPage::Credit& credit = page->credit(cap);
  if (credit.tag != present_tag(state) || credit.left < length) return false;
  take(credit, length);
  return true;
}

struct Draw {
  std::uint32_t most_kept;  // Of the credit, after this packet.
  std::uint32_t bytes;      // 0 if there was no room.
};

struct Sample {
  Chance chance;
  std::uint16_t is_newcomer;
  std::uint16_t has_passed;
};

// The part of a LaneStop that has no pointer.
struct StopWords {
  unsigned long words[(sizeof(LaneStop) - sizeof(void*)) / sizeof(long)];
};

// These branch a lot, or retry in loops. They are exported, as older verifiers give up if they must check
// those at each use.
extern "C" {
int sample_apart(unsigned cap, unsigned key, unsigned long sample, unsigned length, unsigned long demand);

int report_apart(unsigned cap, unsigned length, int refuses, int is_tcp);

[[gnu::noinline]] int blur_stop(StopWords* stop) {
  asm volatile("" : "+r"(stop) : : "memory");
  return stop == nullptr ? 0 : 1;
}

[[gnu::noinline]] unsigned find_chance(unsigned cap, unsigned key) { return shared().chances.find(cap, key); }

// Draws that length, or the credit that a core may keep if that is more, if the cap's bucket has room.
[[gnu::noinline]] unsigned long draw_credit(unsigned cap, unsigned length, long limit_ns) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return 0;
  CapPage* const page = page_of(*core, cap);
  LanePage* const lanes = lanes_of(cap);
  if (page == nullptr || lanes == nullptr) return 0;
  // Read the deadline before the bucket: a deadline that is read later may not cover what the bucket held.
  const Instant small_until = shared().deadlines.until.load();
  const Instant large_until = shared().deadlines.large_until.load();
  Bucket& bucket = wrapped_at(lanes->buckets, cap);
  Drawing& drawing = page->account(cap).drawing;
  if (drawing.bytes == 0) drawing.generation = bucket.generation();
  const Bucket::Tariff tariff = bucket.tariff();
  const bool is_slow = bucket.is_slow();
  const Instant ends = tariff.is_large() ? large_until : small_until;
  const Duration limit =
      std::min(Duration{limit_ns}, is_slow ? longest_backlog(Clock::read().latest(), ends) : kDeepestBucket);
  const std::uint32_t most_kept = is_slow ? 0 : wrapped_at(lanes->terms, cap).draw_bytes.get();
  const std::uint32_t bytes = std::max(length, most_kept);
  const bool has_room = drawing.try_add(bucket, core->last_packet.get(), bytes, limit, tariff);
  return std::bit_cast<unsigned long>(Draw{most_kept, has_room ? bytes : 0});
}

// Settles what the core has spent, and gives back all of the rest but `most`. The verifier wants a result.
[[gnu::noinline]] int settle_drawing(unsigned cap, unsigned most) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return 0;
  CapPage* const page = page_of(*core, cap);
  LanePage* const lanes = lanes_of(cap);
  if (page == nullptr || lanes == nullptr) return 0;
  Bucket& bucket = wrapped_at(lanes->buckets, cap);
  Drawing& drawing = page->account(cap).drawing;
  std::uint32_t& left = page->credit(cap).left;
  drawing.settle(bucket, left, core->last_packet.get());
  if (left > most) left = most;
  drawing.give_back(bucket, left);
  return 1;
}
}

// Decides any other packet by the LaneRules, as a LanePolicer does for a worker. Each packet is a batch of
// its own, which leaves at once.
class CorePolicer {
 public:
  struct Stop : LaneStop {
    std::uint32_t tag;  // Read before the terms, so that what is drawn on old terms counts as recalled.
    bool has_drawn;
    std::uint32_t most_kept;  // Of what it has drawn.
    CapPage* page;            // Null if it has none.
    Bucket* bucket;
  };

  // If the daemon would get the packet in segments, some of those may fit where the whole does not.
  CorePolicer(CoreMemory& core, Instant now, bool may_draw, bool would_be_cut)
      : core_(core), now_(now), may_draw_(may_draw), would_be_cut_(would_be_cut) {}

  // For calls that draw nothing.
  explicit CorePolicer(CoreMemory& core) : CorePolicer(core, core.last_packet.get(), false, false) {}

  // `cap` is of the member's slot.
  [[nodiscard]] Verdict police(const Frame& frame, CapId cap) {
    return along_chain(cap, [&](auto route) { return police_along(frame, route); });
  }

  // For a packet that is about to be handed over: see LaneRules. Returns kDrop or kHold.
  [[nodiscard]] Verdict screen(Frame& frame, CapId cap) {
    return along_chain(cap, [&](auto route) {
      return LaneRules(*this).screen(now_, frame.header, route) ? Verdict::kDrop : Verdict::kHold;
    });
  }

  // A packet that the daemon had no room for is demand too, or an overloaded router's caps would not look
  // full.
  void report_lost(const Frame& frame, CapId cap) {
    const Stop stop = stop_at(cap);
    if (stop.page == nullptr || stop.is(LaneTerms::kUncapped)) return;
    notes(stop).other_demand += frame.header.length;
    report_apart(cap, frame.header.length, /*refuses=*/1, frame.header.is_tcp());
  }

  [[nodiscard]] Stop stop_at(CapId cap) {
    LanePage* const lanes = lanes_of(cap);
    if (lanes == nullptr) return {};
    const std::uint32_t tag = present_tag(wrapped_at(lanes->states, cap));
    return {LaneStop::at(cap, wrapped_at(lanes->terms, cap)),
            tag,
            false,
            0,
            page_of(core_, cap),
            &wrapped_at(lanes->buckets, cap)};
  }

  // ---- For the LaneRules

  [[nodiscard]] static Bucket& bucket(const Stop& stop) { return *stop.bucket; }
  [[nodiscard]] static MemberKey member_key(const Address& address) { return key_of(address.in({})); }
  [[nodiscard]] static Chance chance(const Stop& stop) { return find_chance(stop.cap, stop.key); }
  [[nodiscard]] LaneNotes& notes(const Stop& stop) { return account(stop).notes; }
  [[nodiscard]] bool may_draw() const { return may_draw_; }
  [[nodiscard]] bool drops_overflow(const Stop& stop, bool is_tcp) const {
    return may_draw_ && !would_be_cut_ && stop.drops(is_tcp);
  }
  [[nodiscard]] static Duration queue_wait(Instant /*now*/, const Stop& /*stop*/) { return {}; }
  [[nodiscard]] bool has_credit(const Stop& stop, std::uint32_t length) {
    return !is_recalled(stop) && credit(stop).left >= length;
  }
  void spend(const Stop& stop, std::uint32_t length) { take(credit(stop), length); }
  [[nodiscard]] std::uint64_t spent(const Stop& stop) { return credit(stop).spent.get(); }
  static void note_counts(const Stop& stop) {
    credit(stop).has_losses.set(true);
    stop.page->mark_loss(stop.cap);
  }
  // A route has only one end here, so there is no other to tell.
  static void note_drop(auto&, const Stop&, std::uint32_t) {}
  [[nodiscard]] std::uint64_t& random() { return core_.random; }
  [[nodiscard]] std::int64_t report_slot() const {
    return static_cast<std::uint64_t>(now_.time_since_epoch().count()) / tuning::kLaneReport.count();
  }

  [[nodiscard]] bool try_draw(Instant /*now*/, Stop& stop, std::uint32_t length, Duration limit,
                              bool set_aside) {
    stop.has_drawn = true;
    if (is_recalled(stop)) keep_credit(stop, 0);
    const auto draw = std::bit_cast<Draw>(draw_credit(stop.cap, length, limit.count()));
    stop.most_kept = draw.most_kept;
    if (draw.bytes == 0) return false;
    credit(stop).left += draw.bytes;
    credit(stop).tag = stop.tag | (set_aside ? CapPage::Credit::kSetAside : 0);
    return true;
  }

  // What it still owes was covered when the bucket closed.
  void waive(const Stop& stop, bool set_aside) {
    account(stop).drawing = {};
    credit(stop).left = UINT32_MAX;
    credit(stop).tag = stop.tag | (set_aside ? CapPage::Credit::kSetAside : 0);
  }

  static void sample(Instant /*now*/, const Stop& stop, std::uint32_t length, std::uint64_t demand,
                     bool has_passed) {
    sample_apart(stop.cap, stop.key,
                 std::bit_cast<unsigned long>(Sample{stop.chance, stop.is_newcomer, has_passed}), length,
                 demand);
  }

  static void report(Instant /*now*/, const Stop& stop, std::uint32_t length, bool is_tcp) {
    report_apart(stop.cap, length, stop.refuses, is_tcp);
  }

  // Changes nothing, but the verifier forgets what it knows of the stops. Linux 6.1 would otherwise follow
  // every pair of their states, for over a million steps.
  static void blur(auto& route) {
    if (route.size() == 1) return;
    for (Stop& stop : route) blur_stop(reinterpret_cast<StopWords*>(&stop));
  }

  [[nodiscard]] bool try_report(const Arrival& arrival) {
    Arrival* const next = core_.arrivals.next();
    if (next == nullptr) return false;
    *next = arrival;
    core_.arrivals.push();
    return true;
  }

 private:
  [[nodiscard]] static CapPage::Credit& credit(const Stop& stop) { return stop.page->credit(stop.cap); }
  [[nodiscard]] static CapPage::Account& account(const Stop& stop) { return stop.page->account(stop.cap); }
  [[nodiscard]] bool is_recalled(const Stop& stop) {
    return (credit(stop).tag & ~CapPage::Credit::kSetAside) != stop.tag;
  }

  // The verifier needs a route whose length is known. Returns kHold if a cap has no page.
  [[nodiscard]] Verdict along_chain(CapId first, const auto& decide) {
    static_assert(kLongestChain == 2);
    std::array<Stop, kLongestChain> stops{};
    std::size_t size = 0;
    walk_chain(group_of(first), direction_of(first), [&](CapId cap, std::size_t place) {
      if (place == 0 || has_pages(group_of(cap))) stops[place] = stop_at(cap);
      size = stops[place].page == nullptr ? 0 : place + 1;
      return size == 0 ? kNoGroup : stops[place].terms->parent.get();
    });
    return size == 0   ? Verdict::kHold
           : size == 1 ? decide(std::span(stops).first<1>())
                       : decide(std::span(stops));
  }

  [[nodiscard]] Verdict police_along(const Frame& frame, auto route) {
    const LaneRuling ruling = LaneRules(*this).police(now_, frame.header, route);
    bool is_enforced = false;
    for (const Stop& stop : route) {
      if (stop.has_drawn) keep_credit(stop, stop.most_kept);
      is_enforced |= !stop.is(LaneTerms::kShadow | LaneTerms::kUncapped);
    }
    if (ruling.verdict != Verdict::kHold || is_enforced) return ruling.verdict;
    report_shadow(frame, route.front().cap, ruling.overflowed);
    return Verdict::kForward;
  }

  static void keep_credit(const Stop& stop, std::uint32_t most) { settle_drawing(stop.cap, most); }

  // A packet that no cap is enforced on never waits. The control thread judges it afterwards.
  void report_shadow(const Frame& frame, CapId cap, LaneOverflows overflowed) {
    CoreMemory::Shadow* const next = core_.shadows.next();
    if (next == nullptr) return;
    const bool is_source = direction_of(cap) == Direction::kEgress;
    next->packet.header = frame.header;
    next->packet.charge = {is_source ? group_of(cap) : kNoGroup, is_source ? kNoGroup : group_of(cap)};
    next->packet.overflowed = overflowed;
    next->segments = frame.segments;
    core_.shadows.push();
  }

  CoreMemory& core_;
  Instant now_;
  bool may_draw_;
  bool would_be_cut_;
};

extern "C" [[gnu::noinline]] int sample_apart(unsigned cap, unsigned key, unsigned long sample,
                                              unsigned length, unsigned long demand) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return 0;
  const auto [chance, is_newcomer, has_passed] = std::bit_cast<Sample>(sample);
  CorePolicer policer(*core);
  CorePolicer::Stop stop = policer.stop_at(cap);
  if (stop.page == nullptr) return 0;
  stop.key = key;
  stop.chance = chance;
  stop.is_newcomer = is_newcomer != 0;
  LaneRules(policer).sample(core->last_packet.get(), stop, length, demand, has_passed != 0);
  return 1;
}

extern "C" [[gnu::noinline]] int report_apart(unsigned cap, unsigned length, int refuses, int is_tcp) {
  CoreMemory* const core = this_core();
  if (core == nullptr) return 0;
  CorePolicer policer(*core);
  CorePolicer::Stop stop = policer.stop_at(cap);
  if (stop.page == nullptr) return 0;
  stop.refuses = refuses != 0;
  LaneRules(policer).report(core->last_packet.get(), stop, length, is_tcp != 0);
  return 1;
}

}  // namespace tidegate::attach
