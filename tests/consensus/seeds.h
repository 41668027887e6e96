#pragma once

#include <cstdint>
#include <cstdlib>
#include <ranges>
#include <string>
#include <utility>

#include "absl/strings/str_split.h"

namespace tidegate::consensus {

// The seeds that TIDEGATE_SEEDS=FIRST-LAST names, or else those of `usual`, in the same form.
inline std::ranges::iota_view<std::uint64_t, std::uint64_t> seeds_to_play(const char* usual) {
  const char* range = std::getenv("TIDEGATE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::pair<std::string, std::string> ends = absl::StrSplit(range != nullptr ? range : usual, '-');
  return {std::stoull(ends.first), std::stoull(ends.second) + 1};
}

}  // namespace tidegate::consensus
