#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "net/fd.h"

// A daemon must open the programs and maps that an earlier one has left on the devices. Opening one by its
// number takes CAP_SYS_ADMIN. So if a BPF file system is mounted at /run/tidegate/bpf, each is also *pinned*
// there under its number, and opening that file takes no privilege.
//
// Root's daemon may have had no such file system. So root also writes each program's name under its number in
// /run/tidegate/programs. A later daemon that cannot open the program still knows it, and can remove it.
namespace tidegate::attach {

// The kernel's number for a program, or for a map.
[[nodiscard]] std::uint32_t id_of(const Fd& program);
[[nodiscard]] std::uint32_t map_id_of(const Fd& map);

// Fails unless this process can open tidegate's programs in one of the two ways.
[[nodiscard]] absl::Status check_can_open_programs();

[[nodiscard]] absl::Status pin_program(const Fd& program);
[[nodiscard]] absl::Status pin_map(const Fd& map);

// Removes the pins that this process has made.
void unpin_own();

// Removes all pins but those, and those of these programs and their maps.
void unpin_all_but(const std::vector<Fd>& programs);

struct OwnProgram {
  explicit operator bool() const { return !name.empty(); }

  std::string name;
  Fd code;  // None if this process may not open it.
};

// It has no name if that program is gone, or is not tidegate's.
[[nodiscard]] OwnProgram find_own_program(std::uint32_t id);

[[nodiscard]] Fd open_map(std::uint32_t id);

// The numbers of the maps in an array of maps, up to the first gap.
[[nodiscard]] std::vector<std::uint32_t> inner_maps_of(const Fd& map);

// Of a program of tidegate's. It leaves out the ones that it cannot open.
[[nodiscard]] std::vector<Fd> open_maps_of(const Fd& program);

}  // namespace tidegate::attach
