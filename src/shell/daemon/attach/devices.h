#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "daemon/port_list.h"

// What a command does to the machine's devices before a server starts, or after it has ended.
namespace tidegate::attach {

inline constexpr const char* kIdleName = "tidegate_idle";  // Of the program that a detach may have left.

// Replaces alternative names by main ones, which are all that the firewall and the kernel's settings go by.
void resolve_names(std::vector<std::string>& names);

[[nodiscard]] bool is_any_up_without_programs(const PortList& ports);

// A machine has room for one attached server, which puts a program on each of its devices.
[[nodiscard]] absl::Status check_no_server_runs();

// Removes the barrier, and tidegate's programs from every device of this network namespace. Returns whether
// there were any.
[[nodiscard]] absl::StatusOr<bool> detach_from_all_devices();

// Frees the programs and maps of earlier daemons, as far as no device has them any more.
void unpin_unused();

}  // namespace tidegate::attach
