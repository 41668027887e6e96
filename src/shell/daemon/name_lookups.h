#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "net/endpoint.h"

namespace tidegate {

// Resolves HOST:PORT names on threads of its own, and tries each again until it has an address. Nothing here
// waits for the resolver, not even the destructor.
class NameLookups {
 public:
  struct Answer {
    std::size_t index;  // Among the names.
    absl::StatusOr<Endpoint> address;
  };

  // The first `urgent` names get a thread each, so that no other name's time-out delays them.
  NameLookups(const std::vector<std::string>& names, std::size_t urgent);

  // What is new since the last call: addresses, and failures that differ from the name's last.
  [[nodiscard]] std::vector<Answer> take();

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
};

inline constexpr Duration kResolverPoll = 5ms;

// For the names without which a node cannot work. While the resolver is unavailable for any of them, it calls
// `wait`, which should sleep for kResolverPoll, and return false to give up. Returns the names with those
// that have an address replaced by it, or nothing if it gave up. A name that does not exist is left for its
// user to report.
[[nodiscard]] std::optional<std::vector<std::string>> wait_for_resolver(std::vector<std::string> names,
                                                                        const std::function<bool()>& wait);

}  // namespace tidegate
