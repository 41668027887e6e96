#pragma once

#include <map>

#include "daemon/attach/layout.h"
#include "daemon/attach/traits.h"

namespace tidegate::attach {

// What the programs must know of each device.
[[nodiscard]] std::map<int, DeviceFacts> describe_devices(const Layout& layout);

}  // namespace tidegate::attach
