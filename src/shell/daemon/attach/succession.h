#pragma once

#include <filesystem>

#include "absl/functional/function_ref.h"
#include "daemon/attach/service.h"
#include "daemon/process.h"
#include "daemon/server_host.h"

// A server that is started while it already runs takes over from that process. The two talk through a socket
// in the server's directory. The old one goes on forwarding, and passes the feed on, until the new one has
// loaded its programs and its table. Only then, and only if its key and its ports will do, is the old one
// asked to stop.
namespace tidegate::attach {

// The new process's end.
class Predecessor final : public Outbox {
 public:
  explicit Predecessor(const std::filesystem::path& directory);

  // Whether the server was running when this was made.
  [[nodiscard]] bool exists() const { return static_cast<bool>(socket_); }

  // As it does at once if it has a successor already.
  [[nodiscard]] bool has_hung_up() const;

  // Asks the old process to stop, once the table is loaded and `is_ready` holds. Returns when that has let go
  // of the server's ports and files. Returns false, and leaves it running, if this process is stopped first.
  [[nodiscard]] absl::StatusOr<bool> replace(const RegionFile& file, const RegionFile::Server& entry,
                                             ServerHost& host, Process& process, const Service& service,
                                             absl::FunctionRef<bool()> is_ready);

  void send(NodeId to, const wire::Envelope& message) override;

 private:
  Fd socket_;
};

// The old process's end.
class SuccessorPort {
 public:
  // `successor` is its connection. Close that only after the host has ended.
  SuccessorPort(const RegionFile::Server& entry, ServerHost& host, Fd& successor);
  SuccessorPort(const SuccessorPort&) = delete;
  SuccessorPort& operator=(const SuccessorPort&) = delete;
  ~SuccessorPort();

  [[nodiscard]] absl::Status open(const std::filesystem::path& directory);

  // Call it in every turn. A successor is kept waiting while this process forwards without a lease, unless
  // systemd `is_restarting` the server, which then ends in any case.
  void turn(bool is_restarting);

  [[nodiscard]] bool is_asked_to_stop() const { return is_asked_to_stop_; }

 private:
  void accept();
  void read();
  void pass_on(NodeId from, const wire::Envelope& message);

  const RegionFile::Server& entry_;
  ServerHost& host_;
  Fd listener_;
  Fd& successor_;
  bool is_asked_to_stop_ = false;
  bool holds_off_ = false;  // As the successor has been told.
};

}  // namespace tidegate::attach
