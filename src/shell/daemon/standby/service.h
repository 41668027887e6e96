#pragma once

#include <sys/types.h>

#include <optional>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "net/event_loop.h"
#include "net/fd.h"

namespace tidegate::standby {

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

// The process that was started is a mere *parent*. It forks the server and each of its standbys, passes
// signals on to them, and ends with the last. So whoever supervises it sees no takeover, and a standby needs
// neither the program's file nor the region's. The children outlive a parent that is killed.
//
// That also makes `systemctl restart` a takeover. systemd starts the new process only once the old *main*
// process has ended. At the signal of a restart the parent ends alone, and the server forwards on.
class Service {
 public:
  // It returns only in the children. Without standbys or systemd, it does not fork. It must come before any
  // thread or socket.
  explicit Service(bool has_standbys);

  // Whether this process was forked as one. It stays so after a takeover.
  [[nodiscard]] bool is_standby() const { return is_standby_; }

  // Call it when this process begins to serve. The loop then takes the signal of a restart. This must outlive
  // the loop.
  void serve(EventLoop& loop);

  // Any thread may call it.
  void start_standby() const;

  [[nodiscard]] bool is_restarting() const { return abandoned_at_ != kNever; }
  [[nodiscard]] bool is_abandoned() const;  // A restart should have brought a successor by now.

  // systemd stops only its main process, and a reload's is not that yet.
  void pass_stop_to(pid_t successor) const;

  // Tells systemd of the service's new main process. It would otherwise take the end of the old server for
  // the end of the service.
  void become_main() const;

 private:
  void tell_parent(int signal) const;

  Fd signals_;
  pid_t parent_ = 0;  // 0 if it has not forked.
  bool is_standby_ = false;
  Instant abandoned_at_ = kNever;
};

}  // namespace tidegate::standby
