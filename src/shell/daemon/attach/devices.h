#pragma once

#include <atomic>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "daemon/attach/barrier.h"
#include "daemon/attach/exits.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/program.h"
#include "daemon/attach/xdp_ports.h"

// The devices that face the members.
namespace tidegate::attach {

using DeviceNames = std::vector<std::string>;

// Fails unless each is an Ethernet device of this machine.
[[nodiscard]] absl::Status check_devices(const DeviceNames& names);

// Removes tidegate's programs from every device of this network namespace.
[[nodiscard]] absl::Status detach_from_all_devices();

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

  // If it fails, the devices that had no program of tidegate's have none afterwards.
  [[nodiscard]] absl::Status start();

  // Whether the programs are on every device. Any thread may ask.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

 private:
  [[nodiscard]] absl::Status keep_first(const Hook& hook, const Fd& code, const std::string& name);
  [[nodiscard]] absl::Status attach_to(const std::string& name);
  [[nodiscard]] absl::Status attach_to_exit(const Device& device, const Fd& code);
  [[nodiscard]] absl::Status attach_to_exits();
  [[nodiscard]] absl::Status update_barrier();
  [[nodiscard]] absl::Status attach_all();
  [[nodiscard]] absl::Status attach_all_or_none();
  [[nodiscard]] absl::Status publish_own_addresses();
  [[nodiscard]] bool is_first_on_attached_devices() const;
  void wait_for_change(const std::stop_token& stop);
  void follow_changes(const std::stop_token& stop);

  const Program& program_;
  DeviceNames names_;
  XdpPorts xdp_;
  Barrier wanted_;
  Barrier in_force_;  // Empty if there is none.
  std::set<OwnAddress> own_addresses_;
  std::atomic<bool> is_whole_ = false;
  Fd changes_;  // Readable when a device or an address has changed.
  Fd firewall_changes_;
  std::jthread thread_;  // Attaching waits for the kernel's locks, which the control thread must not.
};

}  // namespace tidegate::attach
