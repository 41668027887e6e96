// A saved command or configuration, as it is searched for fields of a newer release.
#include "wire/schema.h"

#include <tuple>

#include "input.h"

void tidegate::fuzz(std::string_view input) {
  std::ignore = check_all_known("Command", input);
  std::ignore = check_all_known("ConfigImage", input);
}
