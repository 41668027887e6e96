#pragma once

#include "base/address.h"
#include "base/group.h"

namespace tidegate {

// One sampled packet, at one of its two ends.
struct Talk {
  CapId cap = 0;
  Address address;   // The member's.
  double bytes = 0;  // That it stands for.
  bool passed = false;
};

}  // namespace tidegate
