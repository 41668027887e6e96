#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace tidegate {

// An attached server's `attach` or `uplinks`. An entry is a device's name, or a pattern: the start of a name
// and then `*`.
struct PortList {
  [[nodiscard]] static bool is_pattern(std::string_view entry) { return entry.ends_with('*'); }

  [[nodiscard]] bool names(std::string_view device) const { return std::ranges::count(entries, device) > 0; }
  [[nodiscard]] bool matches(std::string_view device) const {
    return std::ranges::any_of(entries, [&](std::string_view entry) {
      return is_pattern(entry) ? device.starts_with(entry.substr(0, entry.size() - 1)) : device == entry;
    });
  }
  [[nodiscard]] const char* setting() const { return are_uplinks ? "uplinks" : "attach"; }

  bool operator==(const PortList&) const = default;

  std::vector<std::string> entries;
  bool are_uplinks = false;       // Otherwise they face the members.
  bool is_beside_attach = false;  // They are uplinks, and another server of the region has `attach`.
};

}  // namespace tidegate
