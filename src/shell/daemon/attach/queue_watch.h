#pragma once

#include <map>
#include <thread>
#include <vector>

#include "daemon/attach/class_probes.h"
#include "daemon/attach/diversions.h"
#include "daemon/attach/links.h"
#include "daemon/attach/queue_board.h"
#include "daemon/attach/queue_surcharge.h"
#include "daemon/attach/wait_gauge.h"
#include "net/clock.h"

namespace tidegate::attach {

// A thread that reads the counters of the devices' queues, and tells the programs where packets wait or are
// lost after they have paid. See ExitState.
class QueueWatch {
 public:
  QueueWatch(const Program& program, QueueBoard& board);

  // Whether it has run for a second, after which its surcharges no longer rest on guesses about the time
  // before its start.
  [[nodiscard]] bool has_seen_a_second() const { return local_now() > started_at_ + 1100ms; }

 private:
  // The qdiscs of one device. The counts are those of its root, which include all others.
  struct Queues {
    std::map<std::uint32_t, QueueSurcharge> by_parent;
    QueueSurcharge::Counts counts;
    std::uint32_t drops = 0;      // Ever.
    std::uint32_t new_drops = 0;  // Since the last look.
    Instant empty_at = kLongAgo;
    Duration longest_wait = Duration::max();  // Since the last look.
    bool is_per_ring = false;             // The root has a child for each of the driver's transmit queues.
    bool may_drop_later = false;          // Some qdisc may drop a packet that it has taken.
    bool is_timed = false;                // Some qdisc sends by delivery time.
    KernelQueue in_order;                 // What those hold that any cap's packets may pass...
    std::vector<KernelQueue> in_classes;  // ...and each of the others that is slow.
  };

  // Whether other outgoing filters or programs come after the bill. No queue counts what they drop.
  enum class Filters : std::uint8_t { kUnknown, kNone, kSome };

  // One item of SharedMemory::exits.
  struct Place {
    std::vector<Exit> exits;
    std::uint32_t refusals = 0;
    Instant troubled_at = kLongAgo;
    Instant used_at = kLongAgo;  // These two are as ExitState::is_used and `bills`.
    Instant billed_at = kLongAgo;
    Filters filters = Filters::kUnknown;
    Instant filters_due = kLongAgo;
    std::uint64_t checked_notices = UINT64_MAX;  // That had come by the last check of those.
    bool expects_loss = false;
    bool is_below_port = false;  // Ever.
    bool holds_members =
        false;  // Or has in the last second: members' packets may be what its surcharge is for.
  };

  struct Driver {
    std::uint32_t drops = 0;
    std::uint32_t sent = 0;
    std::uint32_t refusals = 0;
    Instant read_at;
  };

  void check_drivers(Instant now);
  void check_next_filters(Instant now, std::uint64_t notices);
  void check_filters(Instant now, std::uint64_t notices, Place& place, ExitState& state);
  void run(const std::stop_token& stop);
  void read_devices(Instant now);
  void place_exits();
  [[nodiscard]] std::size_t read_queues();
  static void note_use(Instant now, Place& place, ExitState& state);
  void publish(Instant now);
  KernelQueue set_surcharge(Instant now, Place& place, ExitState& state);
  [[nodiscard]] ClassProbes::SlowClasses slow_classes() const;
  void account_for(std::int64_t drops, std::int64_t refusals);

  const Program& program_;
  SharedMemory& shared_;
  QueueBoard& board_;
  ClassProbes probes_;
  WaitGauge waits_;
  std::vector<Device> devices_;
  Diversions diversions_;
  Instant started_at_ = local_now();
  Instant looked_at_ = started_at_ - 3s;  // So a backlog from before the start is taken to be old.
  std::map<int, Queues> queues_;          // By device, for those that have any.
  std::map<int, Instant> discarded_;      // Backlogs that have just vanished, and when each had begun.
  std::map<int, Driver> drivers_;
  std::map<std::size_t, Place> places_;
  std::int64_t unexplained_drops_ = 0;
  std::jthread thread_;
};

}  // namespace tidegate::attach
