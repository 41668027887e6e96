#pragma once

#include <map>
#include <mutex>

#include "daemon/attach/shared_memory.h"
#include "datapath/kernel_queue.h"

namespace tidegate::attach {

// Shows the control thread what the QueueWatch has found.
class QueueBoard {
 public:
  struct Findings {
    std::map<std::uint32_t, KernelQueue> by_device;  // Those with a surcharge.
    std::map<CapId, KernelQueue> in_classes;
  };

  explicit QueueBoard(SharedMemory& shared) : shared_(shared) {}

  void publish(Findings findings) {
    is_held_up_.update(!findings.by_device.empty() || !findings.in_classes.empty());
    const std::scoped_lock lock(mutex_);
    std::swap(findings_, findings);
  }

  // These two are as in KernelPath.
  [[nodiscard]] bool is_held_up() const { return is_held_up_.get(); }

  [[nodiscard]] KernelQueue queue_of(CapId cap, std::uint64_t forwarded) const {
    const Surcharged& given = wrapped_at(shared_.surcharged, cap);
    const std::scoped_lock lock(mutex_);
    const auto device = findings_.by_device.find(given.device.get());
    KernelQueue surcharged = device == findings_.by_device.end() ? KernelQueue{} : device->second;
    surcharged.counts = KernelQueue::Counts{given.entered.load(), forwarded};
    const auto found = findings_.in_classes.find(cap);
    if (found == findings_.in_classes.end() || found->second.seconds <= surcharged.seconds) return surcharged;
    const KernelQueue& in_class = found->second;
    KernelQueue both{std::min(in_class.oldest, surcharged.oldest), in_class.seconds,
                     std::max(in_class.bytes, surcharged.bytes), /*repaid=*/0};
    // Most of that device's packets then pass the class, so its surcharge counts.
    if (2 * surcharged.seconds > in_class.seconds) {
      both.repaid = surcharged.seconds / in_class.seconds;
      both.counts = surcharged.counts;
    }
    return both;
  }

 private:
  SharedMemory& shared_;
  Published<bool> is_held_up_;
  mutable std::mutex mutex_;
  Findings findings_;
};

}  // namespace tidegate::attach
