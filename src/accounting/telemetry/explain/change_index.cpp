#include "telemetry/explain/change_index.h"

#include <functional>

#include "config/state/members.h"

namespace tidegate::telemetry {
namespace {

std::uint32_t hash_of(std::string_view name) {
  return static_cast<std::uint32_t>(std::hash<std::string_view>{}(name));
}

}  // namespace

void ChangeIndex::add(Serial serial, std::string_view name, std::string_view departed,
                      std::string_view arrived) {
  serials_.add(serial, serial);
  name_hashes_.add(hash_of(name), hash_of(name));
  for (std::string_view packed : {departed, arrived}) {
    while (const std::optional<Prefix> member = take_member(packed)) {
      member->base.family == Family::kIpv4 ? ipv4_.add(member->base.low, member->last().low)
                                           : ipv6_.add(member->base.value(), member->last().value());
    }
  }
}

void ChangeIndex::seal() {
  serials_.seal();
  name_hashes_.seal();
  ipv4_.seal();
  ipv6_.seal();
}

bool ChangeIndex::may_have(std::string_view name) const {
  return name_hashes_.overlaps(hash_of(name), hash_of(name));
}

bool ChangeIndex::may_have(const Prefix& prefix) const {
  return prefix.base.family == Family::kIpv4 ? ipv4_.overlaps(prefix.base.low, prefix.last().low)
                                             : ipv6_.overlaps(prefix.base.value(), prefix.last().value());
}

}  // namespace tidegate::telemetry
