#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "net/fd.h"

namespace tidegate::attach {

// What drivers say that they can do at XDP. Linux tells that from 6.3 on.
class XdpFeatures {
 public:
  XdpFeatures();

  // A socket that is readable after each change, or none.
  [[nodiscard]] Fd subscribe() const;

  // Fails if one of those devices is known to refuse the frames that XDP sends. It would not count them.
  [[nodiscard]] absl::Status check_take_frames(const std::vector<std::string>& devices) const;

 private:
  std::uint16_t family_ = 0;  // These two are generic netlink's numbers. 0 is none.
  int group_ = 0;
};

}  // namespace tidegate::attach
