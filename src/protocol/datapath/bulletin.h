#pragma once

#include <atomic>
#include <cstdint>

#include "base/outage_policy.h"
#include "base/published.h"
#include "base/time.h"

namespace tidegate {

// What the control thread tells all workers about the server.
struct alignas(64) Bulletin {
  static constexpr std::uint32_t kWholePart = 1U << 24U;

  Published<Instant> serves_until{
      kLongAgo};  // From then on every packet is dropped, unless the server is open.
  Published<Instant> uncapped_until{kLongAgo};  // These three are as in LeaseTerms.
  std::atomic<Instant> open_from{kLongAgo};
  std::atomic<Instant> open_until{kLongAgo};
  std::atomic<std::uint32_t> table_version = 1;  // Changes after the address table has. Never 0.
  Published<std::uint64_t> exempt_slots{0};      // The exempt_bit() of every exempt group.

  // What the kernel's programs are to follow without the daemon, and 1 / N in parts of kWholePart.
  Published<OutagePolicy> standing_policy{OutagePolicy::kStop};
  Published<std::uint32_t> even_part{0};

  [[nodiscard]] bool is_open(Instant now) const {
    return now < open_until.load() && now >= open_from.load() && now < open_until.load();
  }
};

}  // namespace tidegate
