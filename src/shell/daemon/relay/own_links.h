#pragma once

#include <string>
#include <utility>
#include <vector>

#include "daemon/relay/next_hop.h"
#include "net/local_address.h"

namespace tidegate {

// A socket on a link-local address is tied to its interface's index, which changes if that is made anew.
class OwnLinks {
 public:
  // Call it before the sockets are bound.
  explicit OwnLinks(const std::vector<std::string>& addresses) {
    for (const std::string& text : addresses) {
      if (text.find('%') == std::string::npos) continue;
      const auto address = Endpoint::resolve(text);
      scopes_.emplace_back(text, address.ok() ? address->scope() : 0);
    }
  }

  void follow(Instant now) {
    if (scopes_.empty() || now < next_check_) return;
    next_check_ = now + NextHop::kRouteCheckGap;
    bool has_moved = false;
    for (const auto& [text, scope] : scopes_) {
      const auto address = Endpoint::resolve(text);
      if (!address.ok() || has_lost_address(*address)) return;
      has_moved |= address->scope() != scope;
    }
    are_new_ |= has_moved;
  }

  // An interface has been made anew, and all the addresses are there again.
  [[nodiscard]] bool are_new() const { return are_new_; }

 private:
  std::vector<std::pair<std::string, std::uint32_t>> scopes_;
  Instant next_check_ = kLongAgo;
  bool are_new_ = false;
};

}  // namespace tidegate
