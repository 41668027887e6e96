#pragma once

#include "cluster/fixture.h"
#include "support/preload.h"

namespace tidegate {

class PreloadedCluster : public RunningCluster {
 protected:
  void SetUp() override {
    const Preload preload;
    RunningCluster::SetUp();
  }
};

}  // namespace tidegate
