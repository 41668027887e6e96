#pragma once

#include <source_location>

namespace tidegate {

[[noreturn]] void invariant_failed(const char* invariant, const std::source_location& where);

// Ends the process if an invariant is false, in release builds too. Never use it on outside input.
inline void check(bool holds, const char* invariant,
                  const std::source_location& where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    invariant_failed(invariant, where);
  }
}

}  // namespace tidegate
