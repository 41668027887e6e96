#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "daemon/attach/exits.h"
#include "daemon/attach/traits.h"

namespace tidegate::attach {

// Finds the Role of each device, and tells the programs.
class Roles {
 public:
  explicit Roles(const Program& program) : program_(program) {}

  void find(const std::vector<Device>& devices, const std::vector<std::string>& attached);
  void add_fellow(int device, std::uint64_t link_address);

  // Whether the device's Role takes a program on its incoming side. Without one, call give_up().
  [[nodiscard]] bool needs_incoming_program(int device);
  void give_up(int device) { found_[device].is_asked_for = false; }

  // As of the last publish().
  [[nodiscard]] bool are_shortcuts_open() const { return published_open_; }

  [[nodiscard]] absl::Status publish();

 private:
  void add_shortcuts(const std::vector<Device>& devices, const std::vector<std::string>& attached);

  const Program& program_;
  Fd filter_changes_;
  std::set<int> asked_for_;
  std::set<int> in_flowtables_;
  bool found_open_ = false;
  bool published_open_ = false;
  std::map<std::uint64_t, Role> found_;
  std::map<std::uint64_t, Role> published_;
};

}  // namespace tidegate::attach
