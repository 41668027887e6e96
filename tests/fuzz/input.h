#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace tidegate {

// Each fuzz target defines this. It must not crash, and check()s what else should hold.
void fuzz(std::string_view input);

}  // namespace tidegate
