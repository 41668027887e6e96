#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "net/fd.h"

// A daemon must open the programs and maps that an earlier one has left on the devices. Opening one by its
// number takes CAP_SYS_ADMIN. So if a BPF file system is mounted at /run/tidegate/bpf, each is also *pinned*
// there under its number, and opening that file takes no privilege.
namespace tidegate::attach {

// The kernel's number for a program, and its name.
[[nodiscard]] std::uint32_t id_of(const Fd& program);
[[nodiscard]] std::string program_name(const Fd& program);

// Fails unless this process can open tidegate's programs in one of the two ways.
[[nodiscard]] absl::Status check_can_open_programs();

// Each does nothing if there is no such file system.
[[nodiscard]] absl::Status pin_program(const Fd& program);
[[nodiscard]] absl::Status pin_map(const Fd& map);

// Removes all pins but those that this process has made, and those of these programs and their maps.
void unpin_all_but(const std::vector<Fd>& programs);

// No descriptor if that program is gone, or is not tidegate's.
[[nodiscard]] Fd open_own_program(std::uint32_t id);

[[nodiscard]] Fd open_map(std::uint32_t id);

// The numbers of the maps in an array of maps, up to the first gap.
[[nodiscard]] std::vector<std::uint32_t> inner_maps_of(const Fd& map);

// Of a program of tidegate's. It leaves out the ones that it cannot open.
[[nodiscard]] std::vector<Fd> open_maps_of(const Fd& program);

}  // namespace tidegate::attach
