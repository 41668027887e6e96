#pragma once

#include <functional>
#include <vector>

#include "datapath/gate_table.h"
#include "datapath/kernel_path.h"
#include "datapath/lane_policer.h"

namespace tidegate {

// Decides which caps have a *lane*: a share that is lent to a bucket, from which workers serve themselves. A
// cap without one has its packets passed to the control thread's Policer.
//
// A slice with room gets a deep bucket, and loses it when that overflows. A dense flow of a full cap gets a
// shallow one, since depth costs rate, and workers drop what overflows. A thin slice gets a slow
// bucket if it has plenty of room, and otherwise none. Fast TCP keeps a deep bucket whatever its load, and
// what overflows waits at the workers. A small full cap gives up its queue while the server is strained.
class Lanes {
 public:
  struct Options {
    bool threaded = false;  // Workers have threads of their own, so lanes are opened ahead of their packets.
    bool never_holds = false;      // Every cap has a lane, and nothing is passed to the control thread.
    KernelPath* kernel = nullptr;  // Only on an attached server, which must be threaded.
  };

  using OnLimits = std::function<void(GroupId, const GroupLimits& before)>;  // Follows each change of them.

  Lanes(GateTable& gates, Options options, OnLimits on_limits);
  Lanes(const Lanes&) = delete;
  Lanes& operator=(const Lanes&) = delete;

  // ---- Any thread

  [[nodiscard]] const Buckets& buckets() const { return buckets_; }
  [[nodiscard]] const LaneTerms& terms(CapId cap) const { return terms_[cap]; }
  [[nodiscard]] const AddressChances& chances() const { return gates_.address_chances(); }
  void note_slice(Instant now, const Gate& gate) const {
    if (options_.kernel == nullptr) return;
    options_.kernel->note_slice(
        gate.cap, gate.allowance.slice() + gate.token_use.share_as_of(now, gate.allowance.cap()));
  }
  [[nodiscard]] float cap_bytes(CapId cap) const { return cap_bytes_[cap].get(); }  // A second.
  [[nodiscard]] LaneQueue queue(CapId cap) const { return terms_[cap].queue.get(); }
  [[nodiscard]] bool never_holds() const { return options_.never_holds; }
  [[nodiscard]] std::size_t worker_count() const { return workers_.size(); }

  // One worker's part of a cap, if all servers and all their workers shared it evenly.
  [[nodiscard]] float even_part() const { return even_part_.get(); }

  // The part of a cap's second that one worker may have inside one system call.
  [[nodiscard]] float call_part() const { return call_part_.get(); }

  // Until then, no terms have a parent.
  [[nodiscard]] bool has_had_ceilings() const { return has_had_ceilings_.get(); }

  // ---- The control thread

  [[nodiscard]] Buckets& buckets() { return buckets_; }
  void add(LanePolicer& worker) { workers_.push_back(&worker); }

  // Whether workers' memory for the slot is made ready before its first packet.
  [[nodiscard]] bool prepares(GroupId slot) const;

  // Reads the workers' reports, and follows up on recalls and on lanes that could not open yet.
  void poll(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // A worker has found no room in the cap's lane.
  void overflow(Instant now, CapId cap);

  // A thread that takes held packets is falling behind, so for a while every dense flow keeps to its lane.
  void press(Instant now) {
    pressed_at_ = now;
    note_behind(now);
  }
  void note_behind(Instant at);  // One was behind then, which counts only if it lasts.
  [[nodiscard]] bool is_pressed() const { return polled_at_ < pressed_at_ + tuning::kOverloadMemory; }

  // So many packets have come to the control thread, or would have but for a small lane or a screen.
  void count_held(Instant now, double packets);

  // ---- For the GateTable

  void set_limits(Instant now, GroupId group, const GroupLimits& before);
  void review(Instant now, Gate& gate);
  void prefetch(CapId cap) const;  // Starts reading what a review or a recall will need.

  // Adds what the workers have counted to the gate's usage.
  void gather(Gate& gate);
  [[nodiscard]] bool has_new_drops(CapId cap) const;

  // Whether the gate may close once it is at rest. To that end, it closes a lane that has long been idle, or
  // any.
  [[nodiscard]] bool lets_go(Instant now, Gate& gate, bool at_once);

  [[nodiscard]] bool is_threaded() const { return options_.threaded; }

 private:
  struct Totals {
    std::uint64_t forwarded_bytes;
    std::uint64_t dropped_bytes;
    std::uint64_t marked_bytes;

    bool operator==(const Totals&) const = default;
  };

  [[nodiscard]] bool keeps_idle_lanes() const { return options_.threaded || options_.never_holds; }
  [[nodiscard]] bool keeps_gate(CapId cap) const { return options_.never_holds || prepares(group_of(cap)); }
  [[nodiscard]] std::size_t credit_holders() const;
  [[nodiscard]] Totals count(CapId cap) const;
  [[nodiscard]] double lump_to_fit(const Gate& gate) const;
  [[nodiscard]] bool is_flood(const Gate& gate) const;
  [[nodiscard]] bool is_fast_tcp(const Gate& gate) const;
  [[nodiscard]] Instant queued_until(CapId cap) const;
  [[nodiscard]] Duration follow_queue(Instant now, Gate& gate, double bytes) const;
  [[nodiscard]] bool holds_too_many(Instant now, bool is_relieved) const;
  [[nodiscard]] bool is_strained(Instant now, const Gate& gate) const;
  [[nodiscard]] bool needs_no_queue(Instant now, const Gate& gate) const;
  [[nodiscard]] bool wants_screen(Instant now, const Gate& gate) const;
  [[nodiscard]] Duration slow_depth(const Gate& gate) const;
  [[nodiscard]] bool has_slow_room(const Gate& gate) const;
  [[nodiscard]] bool has_room(Instant now, const Gate& gate) const;
  [[nodiscard]] bool wants_shallow(Instant now, const Gate& gate) const;
  void open(Instant now, Gate& gate);
  void check_depth(Instant now, Gate& gate);
  static void close(Instant now, Gate& gate);
  void publish(Instant now, Gate& gate);
  void read_arrivals(Instant now);
  void count_sample(Instant now, Gate& gate, const Arrival& sample);
  void take_back_shed(Instant now);
  void open_ahead(Instant now);
  void open_ahead(Instant now, CapId cap);

  GateTable& gates_;
  Options options_;
  std::vector<LanePolicer*> workers_;  // Complete before any batch.
  OnLimits on_limits_;
  Published<float> even_part_;
  Published<float> call_part_;
  Published<bool> has_had_ceilings_;
  Buckets buckets_;
  CapArray<LaneTerms> terms_;  // Those of an ordinary cap take no memory until it has had a lane.
  CapArray<Published<float>> cap_bytes_;
  CapArray<Totals> gathered_;
  std::vector<Arrival> arrivals_;  // Kept for its memory.

  Instant polled_at_ = kLongAgo;
  Instant pressed_at_ = kLongAgo;
  Instant strained_until_ = kLongAgo;
  Instant behind_at_ = kLongAgo;
  Instant behind_since_ = kLongAgo;  // Without a break.
  Instant overrun_at_ = kLongAgo;    // When that had last gone on for longer than a stall would explain.
  Ring<CapId> retries_;              // Lanes to open without waiting for a packet.
  Instant retry_at_ = kLongAgo;
  Ring<CapId> new_caps_;
  std::size_t opened_at_once_ = 0;  // Since the last poll.

  // The caps whose gates were shed though no packet can wait for one. They return once the lease holds.
  struct Shed {
    CapId next = 0;
    CapId end = 0;
    Instant calm_since;
  } shed_;
};

}  // namespace tidegate
