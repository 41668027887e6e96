#pragma once

#include <set>
#include <vector>

#include "absl/status/statusor.h"
#include "base/address.h"
#include "daemon/attach/program.h"

namespace tidegate::attach {

struct DeviceAddress {
  int device = 0;
  Address address;
  Prefix subnet;                 // Or its peer's.
  bool is_for_its_link = false;  // It is valid on that link alone.
};

[[nodiscard]] absl::StatusOr<std::vector<DeviceAddress>> list_device_addresses();

// Tells the programs which addresses are the machine's own: those of its devices, and all others that its
// `local` routing table delivers to it, such as broadcast addresses and whole prefixes. It also tells
// them the subnets of its devices.
class OwnAddresses {
 public:
  explicit OwnAddresses(const Program& program) : program_(program) {}

  [[nodiscard]] absl::Status publish(const std::vector<DeviceAddress>& of_devices);
  [[nodiscard]] const std::set<Prefix>& published() const { return published_; }

 private:
  [[nodiscard]] absl::Status update(std::set<Prefix>& known, const std::set<Prefix>& present,
                                    bool are_subnets);

  const Program& program_;
  std::set<Prefix> published_;
  std::set<Prefix> subnets_;
};

}  // namespace tidegate::attach
