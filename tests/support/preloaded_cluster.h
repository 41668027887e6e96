#pragma once

#include <cstdlib>

#include "cluster/fixture.h"

namespace tidegate {

// A cluster whose nodes run with the library that CMake's tidegate_test_preloads() names.
class PreloadedCluster : public RunningCluster {
 protected:
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet.
  void SetUp() override {
    setenv("LD_PRELOAD", TIDEGATE_PRELOAD, 1);
    setenv("ASAN_OPTIONS", "verify_asan_link_order=0", 0);
    RunningCluster::SetUp();
    unsetenv("LD_PRELOAD");
  }
  // NOLINTEND(concurrency-mt-unsafe)
};

}  // namespace tidegate
