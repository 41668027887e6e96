#pragma once

#include <string_view>

// See sd_notify(3).
namespace tidegate::systemd {

[[nodiscard]] bool is_supervising();

// It does nothing without systemd, and never waits.
void notify(std::string_view notice);

}  // namespace tidegate::systemd
