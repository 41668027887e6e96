#pragma once

#include <future>
#include <set>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "net/fd.h"

namespace tidegate::attach {

// Where the firewall sends copies of packets, by nftables' `dup` or iptables' `TEE`.
struct Collectors {
  std::set<Address> neighbours;  // The barrier marks their copies for the programs.
  std::set<int> devices;         // They get whole frames, as from a tc filter.
};

class CollectorWatch {
 public:
  // A large rule set takes seconds to read. It then returns the last answer meanwhile.
  [[nodiscard]] const Collectors& find();

 private:
  [[nodiscard]] bool may_have_changed();

  Fd changes_;
  std::future<absl::StatusOr<Collectors>> listing_;
  Collectors found_;
};

}  // namespace tidegate::attach
