#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>

#include "datapath/gate.h"
#include "datapath/kernel_queue.h"
#include "datapath/last_cap.h"

namespace tidegate {

class GateTable;

// Packets that wait in a server's kernel may leave on top of a full second. The packet path makes up for that
// out of the same cap's later packets, which fails once those go to other servers. This works out what the
// owner must keep unused instead.
class QueuedCaps {
 public:
  void note_traffic(const Gate& gate) {
    if (is_held_up_ && !is_quiet(gate)) entries_.try_emplace(gate.cap);
  }

  // A backlog that was too small to follow, or paid no cap, may matter now.
  void note_cut(Instant now, CapId cap) {
    if (is_held_up_) entries_[cap].cut_at = now;
  }

  // So many bytes of the cap have waited at once, outside any kernel queue, and nothing makes up for them.
  void note_delayed(const GateTable& gates, CapId cap, double bytes);

  // Call it every few milliseconds. It calls `has_news` for each cap whose report is out of date.
  void follow(Instant now, const GateTable& gates, bool is_held_up,
              absl::FunctionRef<KernelQueue(CapId)> queue_of, absl::FunctionRef<void(CapId)> has_news);

  [[nodiscard]] bool has(CapId cap) const { return entries_.contains(cap); }
  [[nodiscard]] bool has_news(CapId cap) const;
  [[nodiscard]] ProcessMark process() const { return process_; }

  // Whether the cap's backlog fits beside its traffic, so that the packet path need not make up for it.
  [[nodiscard]] bool has_room(const GateTable& gates, const Gate& gate) const;

  // What the packet path cannot repay.
  void for_each_reserve(Instant now, const GateTable& gates,
                        absl::FunctionRef<void(CapId, Share)> visit) const;

  // For a report that is being made.
  [[nodiscard]] QueueReserve tell(Instant now, const Gate& gate);

 private:
  static constexpr int kSteps = 8;  // In a second.

  // Rates and backlogs are parts of a second of the cap.
  struct Peak {
    double rate = 0;
    double backlog = 0;
    double never_repaid = 0;
  };
  struct Entry {
    // The highest since `rates_from`, and in the span before. Together they reach back to the oldest packet.
    std::array<double, 2> rates{};
    Instant rates_from = kLongAgo;
    LastCap rates_cap;
    std::array<Peak, kSteps + 1> peaks{};  // Of this step, and of the last second's.
    double feed = 1;                       // The part of the cap's traffic that goes into the queue.
    std::optional<KernelQueue::Counts> counts;
    Instant cut_at = kLongAgo;
    double cap_bytes = 0;      // In a second.
    double delayed_bytes = 0;  // The most since the last look.
    bool is_stalled = false;
    QueueReserve told;
    bool has_news = false;
    bool drops = false;     // See KernelQueue. The debt outlasts the queue.
    bool has_room = false;  // The owner is to keep all of the backlog unused, which the slice can spare.

    void follow_cap(Rate cap);
    void follow_feed(const KernelQueue& queue);
    void follow(Instant now, double rate, const KernelQueue& queue);
    [[nodiscard]] bool may_matter_later(const KernelQueue& queue) const;
    void use_room(double spare);
    [[nodiscard]] QueueReserve reserve(double rate, double margin, Share negligible) const;
  };

  // A cap that is far within its default slice has too little waiting to matter.
  [[nodiscard]] static bool is_quiet(const Gate& gate) { return !gate.has_own_slice && gate.told.rate == 0; }

  absl::btree_map<CapId, Entry> entries_;
  ProcessMark process_ = 0;  // From the clock, at its first backlog.
  bool is_held_up_ = false;
  Share negligible_ = 0;
  Instant looked_at_ = kLongAgo;
  Instant next_step_ = kLongAgo;
};

}  // namespace tidegate
