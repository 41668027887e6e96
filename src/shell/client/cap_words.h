#pragma once

#include <string>

#include "client/group_json.h"

// The caps in an `explain` answer, as its summaries and the command both write them.
namespace tidegate {

// Takes bits a second, or a word such as `unlimited`.
[[nodiscard]] std::string cap_in_words(const Json& cap);

// Takes a list of the caps in force: `10 Mbps, then 20 Mbps, then unlimited`. A long one is cut in the
// middle.
[[nodiscard]] std::string caps_in_words(const Json& caps);

}  // namespace tidegate
