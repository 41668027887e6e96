#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "config/group.h"

// Replicas compare digests of their configurations, to find out if they differ at one version. So what goes
// into a digest may change only with a new level.
namespace tidegate {

// Of all but the group's version. Zero for null.
[[nodiscard]] std::uint64_t digest_of(const GroupPtr& group);

// Those of the last versions, for a peer that is a little behind.
class RecentDigests {
 public:
  void add(ConfigVersion version, std::uint64_t digest);
  [[nodiscard]] std::optional<std::uint64_t> at(ConfigVersion version) const;

 private:
  std::deque<std::pair<ConfigVersion, std::uint64_t>> digests_;
};

}  // namespace tidegate
