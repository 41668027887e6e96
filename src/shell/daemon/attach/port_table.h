#pragma once

#include <string>
#include <vector>

#include "daemon/attach/layout.h"

// What can be a port. docs/attaching.md has the same table.
namespace tidegate::attach {

// A way round a port, or a way to pay twice. A server does not start with one.
struct Flaw {
  std::string text;  // Says what to name instead.

  // If it appears later, these devices pass only the machine's own packets. If that would not help, or would
  // stop a sound port, there are none, and the bills have a gap instead.
  DeviceSet closed;
};

[[nodiscard]] std::vector<Flaw> find_flaws(const Layout& layout);

// For a device that is no port, at which the programs have seen a member's packet get round the ports.
[[nodiscard]] Flaw flaw_of_stray(const Layout& layout, int index);

}  // namespace tidegate::attach
