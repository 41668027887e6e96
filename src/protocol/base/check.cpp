#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace tidegate {

void invariant_failed(const char* invariant, const std::source_location& where) {
  fmt::print(stderr, "tidegate: broken invariant at {}:{}: {}\n", where.file_name(), where.line(), invariant);
  std::abort();
}

}  // namespace tidegate
