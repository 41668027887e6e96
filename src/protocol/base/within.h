#pragma once

#include <algorithm>
#include <type_traits>

namespace tidegate {

// Like std::clamp, but a NaN becomes `lowest`.
template <typename Value>
[[nodiscard]] constexpr Value within(Value value, std::type_identity_t<Value> lowest,
                                     std::type_identity_t<Value> highest) {
  return value >= lowest ? std::min(value, highest) : lowest;
}

}  // namespace tidegate
