#pragma once

#include <fcntl.h>
#include <sched.h>

#include <cstdlib>
#include <string>

#include "net/fd.h"

namespace tidegate {

// Puts this thread, and what it starts, in an empty network namespace for as long as this exists.
class OwnNetwork {
 public:
  static constexpr const char* kNeeds = "it takes root and network namespaces";

  OwnNetwork() : entered_(outer_ && unshare(CLONE_NEWNET) == 0) {}
  OwnNetwork(const OwnNetwork&) = delete;
  OwnNetwork& operator=(const OwnNetwork&) = delete;
  ~OwnNetwork() {
    if (entered_) setns(outer_.get(), CLONE_NEWNET);
  }

  explicit operator bool() const { return entered_; }

  // Runs `ip`, but never in the machine's own network.
  [[nodiscard]] bool ip(const std::string& arguments) const {
    return entered_ && std::system(("ip " + arguments).c_str()) == 0;
  }

 private:
  Fd outer_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  bool entered_;
};

}  // namespace tidegate
