#pragma once

#include <thread>
#include <utility>

#include "net/clock.h"
#include "net/event_loop.h"
#include "net/faults.h"
#include "store/file_disk.h"

namespace tidegate {

// Hands a disk's completions to `loop`. In a loopback cluster, `slow_disk` holds up the disk's thread first.
[[nodiscard]] inline store::Post disk_post(EventLoop& loop, const Faults* faults, NodeId self) {
  return [&loop, faults, self](std::function<void(Instant)> task) {
    if (faults != nullptr) std::this_thread::sleep_for(faults->disk_delay(self));
    loop.post([task = std::move(task)] { task(local_now()); });
  };
}

}  // namespace tidegate
