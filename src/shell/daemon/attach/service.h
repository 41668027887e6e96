#pragma once

#include <sys/types.h>

#include <optional>

#include "base/time.h"
#include "daemon/process.h"
#include "daemon/server_host.h"
#include "net/fd.h"

namespace tidegate::attach {

// A process that has started the server in the background, and waits to learn whether it has taken over.
class Caller {
 public:
  Caller() = default;  // Nobody waits.

  // Forks, and returns the caller in the new process. In the caller it returns nothing once the new process
  // has told of success, and fails if that ends first. It must come before any thread.
  [[nodiscard]] static absl::StatusOr<std::optional<Caller>> leave_waiting();

  void tell_of_success();

 private:
  explicit Caller(Fd line) : line_(std::move(line)) {}

  Fd line_;
};

// Makes `systemctl restart` as quick as a takeover. systemd starts the new process only once the old *main*
// process has ended. So under systemd the main process is a mere parent, which passes signals on to the
// server. At the signal of a restart it ends alone, and the server forwards on until it is replaced.
class Service {
 public:
  // Under systemd it forks, and returns only in the child. It must come before any thread or socket.
  Service();

  // Has the loop take the signal of a restart. This must outlive the loop.
  void watch(EventLoop& loop);

  // Call it in every turn, with the connection of a successor if there is one. It stops the server if a
  // restart has brought none, and stops a successor together with the server.
  void turn(ServerHost& host, const Process& process, const Fd& successor) const;

  [[nodiscard]] bool is_restarting() const { return abandoned_at_ != kNever; }

  // Tells systemd of the service's new main process. It would otherwise take the end of the old server for
  // the end of the service.
  void become_main() const;

 private:
  Fd signals_;
  pid_t parent_ = 0;  // 0 without systemd.
  Instant abandoned_at_ = kNever;
};

}  // namespace tidegate::attach
