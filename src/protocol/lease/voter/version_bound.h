#pragma once

#include <cstdint>

#include "lease/timing.h"
#include "wire/lease.pb.h"

namespace tidegate::lease {

// No change that was acknowledged before `as_of` has a version above `version`. The owner learns this from a
// majority's replies, and passes it through the replicas to the servers. With it, one replica that reaches
// the owner can tell a server how current it is, when the others in its reach have restarted and cannot.
struct VersionBound {
  std::uint64_t version = 0;
  Instant as_of = kLongAgo;

  // From a message that was sent no earlier than `sent_after`.
  [[nodiscard]] static VersionBound read(Instant sent_after, const wire::VersionBound& bound) {
    if (bound.version() == 0) return {};
    return {bound.version(), sent_after - at_least(micros(bound.age_us()))};
  }

  void write(Instant now, wire::VersionBound& bound) const {
    bound.set_age_us(to_wire(now - as_of));
    // An age that does not fit would pass for a shorter one.
    bound.set_version(bound.age_us() == UINT32_MAX ? 0 : version);
  }
};

}  // namespace tidegate::lease
