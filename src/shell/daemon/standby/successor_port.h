#pragma once

#include <filesystem>
#include <optional>

#include "daemon/process.h"
#include "daemon/server_host.h"
#include "daemon/standby/line.h"
#include "daemon/standby/service.h"
#include "daemon/standby/shared_estate.h"

namespace tidegate::standby {

// The running process's end of the line. It has one successor at a time: a standby, or a process that
// somebody has started in its place. See predecessor.h.
class SuccessorPort {
 public:
  // `successor` is its connection. Close that only after the host has ended.
  SuccessorPort(const RegionFile::Server& entry, ServerHost& host, const SharedEstate& estate, Fd& successor);
  SuccessorPort(const SuccessorPort&) = delete;
  SuccessorPort& operator=(const SuccessorPort&) = delete;
  ~SuccessorPort();

  // On the control thread.
  [[nodiscard]] absl::Status open(const std::filesystem::path& directory);

  // Call it in every turn. A successor is kept waiting while this process forwards without a lease, unless
  // systemd is restarting the server, which then ends in any case.
  void turn(const Process& process, const Service& service);

  // Whether a standby should be started now. Those that keep failing are started ever more seldom.
  [[nodiscard]] bool take_want_of_standby();

  [[nodiscard]] bool is_asked_to_stop() const { return is_asked_to_stop_; }

  // Call it in every turn once that is so, and nothing is left half done. It has the host leave.
  void make_way();

 private:
  void accept();
  void read();
  void take(const Message& message);
  void pass_on(NodeId from, const wire::Envelope& message);
  void hang_up();
  void stop_in_order();
  [[nodiscard]] bool health_port_hangs(Duration watched);

  const RegionFile::Server& entry_;
  ServerHost& host_;
  const SharedEstate& estate_;
  Fd listener_;
  Fd process_;
  Fd thread_stat_;
  Fd& successor_;
  bool is_standby_ = false;
  bool has_asked_for_estate_ = false;
  bool holds_off_ = false;  // As the successor has been told.
  bool is_asked_to_stop_ = false;
  Instant opened_at_;
  Instant turned_at_;
  Duration health_ports_silence_{};           // Since it was last pinged.
  std::optional<Duration> standbys_silence_;  // Once it has been ready.
  Instant next_standby_ = kNever;
  Duration standby_gap_{};
};

}  // namespace tidegate::standby
