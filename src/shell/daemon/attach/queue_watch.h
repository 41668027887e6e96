#pragma once

#include <map>
#include <thread>
#include <vector>

#include "daemon/attach/queue_surcharge.h"
#include "daemon/attach/shared_memory.h"

namespace tidegate::attach {

// A thread that reads the counters of the devices' queues, and tells the programs where packets wait or are
// lost after they have paid. See ExitState.
class QueueWatch {
 public:
  explicit QueueWatch(SharedMemory& shared);

 private:
  struct Queue {
    QueueSurcharge surcharge;
    std::uint32_t drops = 0;      // Ever.
    std::uint32_t new_drops = 0;  // Since the last look.
  };
  struct Exit {
    std::vector<int> devices;  // Whose queues its packets pass.
    std::uint32_t refusals = 0;
    Instant troubled_at = kLongAgo;
    Instant used_at = kLongAgo;
  };

  void run(const std::stop_token& stop);
  void read_devices();
  [[nodiscard]] std::size_t read_queues();
  void publish(Instant now);
  void account_for(std::int64_t drops, std::int64_t refusals);

  SharedMemory& shared_;
  std::map<int, Queue> queues_;        // By device.
  std::map<std::size_t, Exit> exits_;  // By place in SharedMemory::exits.
  std::int64_t unexplained_drops_ = 0;
  std::jthread thread_;
};

}  // namespace tidegate::attach
