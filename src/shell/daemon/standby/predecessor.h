#pragma once

#include <filesystem>
#include <optional>
#include <thread>
#include <utility>

#include "daemon/process.h"
#include "daemon/server_host.h"
#include "daemon/standby/data_plane.h"
#include "daemon/standby/line.h"
#include "daemon/standby/service.h"
#include "daemon/standby/shared_estate.h"
#include "daemon/standby/vigil.h"

// A server that is started while it already runs is that process's *successor*. The old one goes on
// forwarding, and passes the feed on, while the new one loads its table. The successor takes over if the old
// one dies or stands still. Unless it is a standby, it also asks that to end, if its key and its ports will
// do.
namespace tidegate::standby {

// The successor's end of the line. SuccessorPort is the other.
class Predecessor final : public Outbox {
 public:
  Predecessor(const std::filesystem::path& directory, const Service& service);

  // Whether the server was running when this was made.
  [[nodiscard]] bool exists() const { return static_cast<bool>(line_); }

  // As it does at once if it has a successor already.
  [[nodiscard]] bool has_hung_up() const;

  // Returns once the old process runs no more. Returns false, and leaves it running, if this process is
  // stopped or dismissed first.
  [[nodiscard]] absl::StatusOr<bool> outlast(const RegionFile& file, const RegionFile::Server& entry,
                                             ServerHost& host, Process& process, DataPlane& plane);

  // Starts the host, on the last process's sockets if that has left them. It need not have been running.
  [[nodiscard]] absl::Status start(const RegionFile& file, ServerHost& host, const Faults* faults);

  // Call it just before this process forwards, since what the last one has paid for flows until then. The
  // result waits for its disk and its last usage, and must end before the host and the plane.
  [[nodiscard]] std::jthread inherit(ServerHost& host, DataPlane& plane);

  // For this process's own estate.
  [[nodiscard]] unsigned stalls() const { return stalls_; }

  void send(NodeId to, const wire::Envelope& message) override;

 private:
  struct Addresses {
    Endpoint control;
    Endpoint health;
  };

  void take(Message& message, const RegionFile& file, const RegionFile::Server& entry, ServerHost& host);
  [[nodiscard]] absl::Status ask_to_stop(const RegionFile& file, const RegionFile::Server& entry,
                                         const Region& region);
  [[nodiscard]] absl::Status check_ports(const RegionFile::Server& entry, const Region& region) const;
  [[nodiscard]] bool is_cut_short(Instant now);
  [[nodiscard]] ThreadState read_state() const;
  [[nodiscard]] Instant its_now() const;  // By the old process's clock.
  [[nodiscard]] Will read_will_from(DataPlane& plane) const;
  [[nodiscard]] bool kill() const;
  void await_disk(const std::stop_token& stop) const;

  const Service& service_;
  std::filesystem::path directory_;
  Fd line_;
  absl::Status refusal_;
  std::optional<Addresses> addresses_;
  Instant gives_up_at_ = kNever;  // While it must hold on.
  bool is_there_ = true;
  bool is_fed_ = false;
  bool has_asked_ = false;  // To stop.
  bool was_ready_ = false;  // When it was asked.
  Fd health_;               // The port of one that has then stopped in order.
  std::optional<std::pair<std::uint64_t, std::uint32_t>> last_request_;

  SharedEstate estate_;  // Empty unless this process can take over at any moment.
  std::vector<Fd> belongings_;
  std::optional<Endpoint> second_control_;  // This process's, which may differ from the old one's.
  Vigil vigil_;
  Instant next_look_ = kLongAgo;
  unsigned stalls_ = 0;
};

}  // namespace tidegate::standby
