#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <string>

#include "wire/envelope.pb.h"

namespace tidegate {

// Compresses the feed's deltas. A replica sends the same ones to hundreds of servers, and the kernel's work
// for their bytes would take most of the thread that renews leases. So each is compressed only once.
class DeltaPacker {
 public:
  // A frame's payload for the stamped message, good until the next call. Null if it should go as it is.
  [[nodiscard]] const std::string* pack(const wire::Envelope& message, const wire::Envelope& stamp);

 private:
  std::string plain_;
  absl::flat_hash_map<std::string, std::string> packed_;  // By the plain bytes.
  std::size_t kept_bytes_ = 0;
};

}  // namespace tidegate
