#include "client/cap_words.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "base/units.h"

namespace tidegate {

std::string cap_in_words(const Json& cap) {
  return cap.is_string() ? cap.get<std::string>() : format_rate(cap.get<double>());
}

std::string caps_in_words(const Json& caps) {
  constexpr std::ptrdiff_t kAtEachEnd = 3;
  std::vector<std::string> words;
  for (const Json& entry : caps) words.push_back(cap_in_words(entry.at("cap")));
  if (const std::ptrdiff_t between = std::ssize(words) - 2 * kAtEachEnd; between > 1) {
    const auto gap = words.erase(words.begin() + kAtEachEnd, words.end() - kAtEachEnd);
    words.insert(gap, fmt::format("{} others", between));
  }
  return fmt::format("{}", fmt::join(words, ", then "));
}

}  // namespace tidegate
