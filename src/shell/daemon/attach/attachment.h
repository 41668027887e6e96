#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "daemon/attach/barrier.h"
#include "daemon/attach/fault_report.h"
#include "daemon/attach/hook.h"
#include "daemon/attach/layout_watch.h"
#include "daemon/attach/leftover_usage.h"
#include "daemon/attach/program.h"
#include "daemon/attach/traits.h"
#include "daemon/attach/xdp_ports.h"

namespace tidegate::attach {

// Puts the programs on the machine's devices, keeps them there and in front of other programs, and opens the
// barrier for the devices that have them. It closes or reports any way round a port. The programs stay when
// it ends.
class Attachment {
 public:
  Attachment(const Program& program, const PortList& ports, const std::vector<std::string>& xdp_names);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;

  // Does all that can fail, and changes nothing for packets. So an earlier daemon may still be running.
  [[nodiscard]] absl::Status prepare(bool has_predecessor);

  // After that: whether packets may have got round a port while no daemon ran.
  [[nodiscard]] bool has_been_open() const;

  // From now on it follows the devices, so that start() need not read them before it places the programs.
  void stand_by() { thread_ = std::jthread(std::bind_front(&Attachment::follow_changes, this)); }

  // From now on it keeps trying whatever fails.
  void start();
  void stop() { thread_ = {}; }

  // For a daemon that has stopped, and has no successor. A port that came back with its old index and no
  // program would otherwise pass the barrier, and so would a tunnel over any port that came back.
  [[nodiscard]] absl::Status shut();

  // Whether it has tried every device once. Any thread may call these four.
  [[nodiscard]] bool has_begun() const { return has_begun_; }

  // Whether the programs are on the devices, and a port has a link or may yet come.
  [[nodiscard]] bool can_forward() const { return can_forward_; }

  // How far back a gap reaches that it has only now found. Mostly zero.
  [[nodiscard]] Duration take_unmarked_past() { return unmarked_past_.exchange(0s); }

  [[nodiscard]] FaultReport& faults() { return faults_; }

 private:
  // Which programs a device has. The barrier lies behind a port's incoming hook, and would drop what that has
  // billed. So a new port has a stand-in there until the barrier has opened.
  enum class Duty : std::uint8_t { kPort, kNewPort, kSide, kClosed };
  using Faults = std::vector<std::string>;

  [[nodiscard]] absl::Status read_layout();
  [[nodiscard]] absl::Status check_names(const EarlierBarrier& earlier, bool has_predecessor) const;
  [[nodiscard]] absl::Status try_out_hooks(bool of_ports_only) const;
  void mark_gap();
  void keep_former_ports_closed();
  [[nodiscard]] DeviceSet find_ways_round(Faults& faults);
  [[nodiscard]] absl::Status publish_facts();
  [[nodiscard]] Duty duty_of(int device, const DeviceSet& closed) const;
  [[nodiscard]] const Fd& code_for(Duty duty, Hook::Side side) const;
  [[nodiscard]] absl::Status keep_first(const Hook& hook, Duty duty);
  [[nodiscard]] absl::Status place_programs(const DeviceSet& closed, Faults& faults);
  [[nodiscard]] absl::Status open_barrier();
  [[nodiscard]] absl::Status catch_up();
  [[nodiscard]] absl::Status attach_all(Faults& faults);
  [[nodiscard]] bool is_first_on(int device) const;
  [[nodiscard]] bool is_still_first();
  [[nodiscard]] bool has_new_stray();
  void wait_for_change(const std::stop_token& stop);
  void await_start(const std::stop_token& stop);
  void follow_changes(const std::stop_token& stop);

  const Program& program_;
  const PortList list_;
  XdpPorts xdp_;
  OwnAddresses own_addresses_{program_};
  LayoutWatch watch_{list_};
  EarlierMemory earlier_;
  BarrierKeeper barrier_;
  FaultReport faults_;

  Layout layout_{{}};
  Barrier wanted_{{list_}};
  std::map<Place, DeviceFacts> published_;
  std::map<int, Duty> placed_;
  DeviceSet former_ports_;
  std::map<int, Instant> strays_;     // The devices that are no ports, and when a member last used them.
  std::vector<std::string> awaited_;  // The names that no device has had since the start.
  Instant looked_at_ = kLongAgo;
  Instant marks_until_ = kLongAgo;
  std::atomic<Duration> unmarked_past_{};
  int checked_device_ = 0;
  bool is_whole_ = false;  // The programs are on every device.
  bool leaks_ = false;     // A way round a port is open.
  std::atomic<bool> has_begun_ = false;
  std::atomic<bool> can_forward_ = false;
  Fd changes_;         // Readable when a device or an address has changed.
  Fd filter_changes_;  // Only at clsact.
  Fd firewall_changes_;
  Fd started_;           // An eventfd, until the thread has seen it.
  std::jthread thread_;  // Attaching waits for the kernel's locks, which the control thread must not.
};

}  // namespace tidegate::attach
