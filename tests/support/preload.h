#pragma once

#include <cstdlib>

namespace tidegate {

// Processes that start while this lives run with the library that CMake's tidegate_test_preloads() names.
// NOLINTBEGIN(concurrency-mt-unsafe): tests start their nodes before any other thread.
class Preload {
 public:
  Preload() {
    setenv("LD_PRELOAD", TIDEGATE_PRELOAD, 1);
    setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 0);
  }
  ~Preload() { unsetenv("LD_PRELOAD"); }
  Preload(const Preload&) = delete;
  Preload& operator=(const Preload&) = delete;
};
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace tidegate
