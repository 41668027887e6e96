#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace tidegate {

// Runs jobs that write nothing in common, so that the result is the same in any order. This one takes them in
// turn, and a daemon's may use threads.
class Crew {
 public:
  using Job = absl::FunctionRef<void(std::size_t)>;

  virtual ~Crew() = default;

  // Returns when `job` has run for each number below `count`.
  virtual void run(std::size_t count, Job job) {
    for (std::size_t i = 0; i < count; ++i) job(i);
  }
};

}  // namespace tidegate
