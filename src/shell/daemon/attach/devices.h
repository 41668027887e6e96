#pragma once

#include <atomic>
#include <functional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "daemon/attach/barrier.h"
#include "daemon/attach/exits.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/leftover_usage.h"
#include "daemon/attach/own_addresses.h"
#include "daemon/attach/program.h"
#include "daemon/attach/xdp_ports.h"

// The devices that face the members.
namespace tidegate::attach {

using DeviceNames = std::vector<std::string>;

// Fails unless each is an Ethernet device of this machine, or has gone since a daemon attached it. It
// replaces alternative names by main ones, which are all that the firewall and the kernel's settings go by.
[[nodiscard]] absl::Status resolve_devices(DeviceNames& names);

[[nodiscard]] bool is_any_up_without_programs(const DeviceNames& names);

// A machine has room for one attached server, which puts a program on each of its devices.
[[nodiscard]] absl::Status check_no_server_runs();

// Removes tidegate's programs from every device of this network namespace. Returns whether there were any.
[[nodiscard]] absl::StatusOr<bool> detach_from_all_devices();

// Frees the programs and maps of earlier daemons, as far as no device has them any more.
void unpin_unused();

// Attaches the programs to those devices and to all exits, keeps them there and in front of other programs,
// and opens the barrier for the devices that have them. It also tells them the machine's own addresses. The
// programs stay when it ends.
class Attachment {
 public:
  Attachment(const Program& program, DeviceNames names, DeviceNames xdp_names);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;

  // Does all that can fail, and changes nothing for packets. So an earlier daemon may still be running.
  [[nodiscard]] absl::Status prepare();

  // Fails if some other device would be closed to members, as it takes no exit program.
  [[nodiscard]] absl::Status try_out_exits() const;

  // From now on it keeps trying whatever fails.
  void start() { thread_ = std::jthread(std::bind_front(&Attachment::follow_changes, this)); }
  void stop() { thread_ = {}; }

  // For a daemon that has stopped, and has no successor. A device that came back with its old index and no
  // program would otherwise pass the barrier.
  [[nodiscard]] absl::Status shut();

  // Whether it has tried every device once. Any thread may ask these two.
  [[nodiscard]] bool has_begun() const { return has_begun_; }

  // Whether the programs are on every device, and an attached one has a link.
  [[nodiscard]] bool can_forward() const { return can_forward_; }

 private:
  [[nodiscard]] absl::Status keep_first(const Hook& hook, const Fd& code, const std::string& name);
  [[nodiscard]] absl::Status attach_to(const std::string& name);
  [[nodiscard]] absl::Status watch_incoming(const Device& device);
  [[nodiscard]] absl::Status keep_closed(const Device& device);
  [[nodiscard]] absl::Status attach_to_exits();
  [[nodiscard]] absl::Status attach_all();
  [[nodiscard]] absl::Status publish_own_addresses();
  void find_roles(const std::vector<Device>& devices);
  [[nodiscard]] bool is_first_on_attached_devices() const;
  [[nodiscard]] bool is_first_on_next_exit();
  void wait_for_change(const std::stop_token& stop);
  void follow_changes(const std::stop_token& stop);

  const Program& program_;
  DeviceNames names_;
  XdpPorts xdp_;
  EarlierMemory earlier_;
  Barrier wanted_;
  BarrierKeeper barrier_;
  std::vector<DeviceAddress> device_addresses_;
  std::set<Prefix> own_addresses_;
  int checked_exit_ = 0;
  bool is_whole_ = false;  // The programs are on every device.
  std::atomic<bool> has_begun_ = false;
  std::atomic<bool> can_forward_ = false;
  Fd changes_;         // Readable when a device or an address has changed.
  Fd filter_changes_;  // Only at clsact.
  Fd firewall_changes_;
  std::jthread thread_;  // Attaching waits for the kernel's locks, which the control thread must not.
};

}  // namespace tidegate::attach
