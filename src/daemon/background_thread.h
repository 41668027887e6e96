#pragma once

#include <memory>

#include "base/offload.h"

namespace tidegate {

// A thread that gives way to those that forward packets. Jobs that have not begun when it ends are dropped.
class BackgroundThread {
 public:
  BackgroundThread();
  ~BackgroundThread();

  // It must not outlive this.
  [[nodiscard]] Offload offload();

 private:
  struct Pool;

  std::unique_ptr<Pool> pool_;
};

}  // namespace tidegate
