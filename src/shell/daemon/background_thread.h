#pragma once

#include <memory>

#include "base/offload.h"

namespace tidegate {

// A thread beside those that forward packets. Jobs that have not begun when it ends are dropped.
class BackgroundThread {
 public:
  // By default it still gets a tenth of a core that another thread would fill.
  explicit BackgroundThread(int niceness = 10);
  ~BackgroundThread();

  // It must not outlive this.
  [[nodiscard]] Offload offload();

 private:
  struct Pool;

  std::unique_ptr<Pool> pool_;
};

}  // namespace tidegate
