#pragma once

#include <sys/types.h>

#include "base/time.h"
#include "daemon/process.h"
#include "daemon/server_host.h"
#include "net/fd.h"

namespace tidegate::attach {

// Makes `systemctl restart` as quick as a takeover. systemd starts the new process only once the old *main*
// process has ended. So under systemd the main process is a mere parent, which passes signals on to the
// server. At the signal of a restart it ends alone, and the server forwards on until it is replaced.
class Service {
 public:
  // Under systemd it forks, and returns only in the child. It must come before any thread or descriptor.
  Service();

  // Has the loop take the signal of a restart. This must outlive the loop.
  void watch(EventLoop& loop);

  // Call it in every turn, with the connection of a successor if there is one. It stops the server if a
  // restart has brought none, and stops a successor together with the server.
  void turn(ServerHost& host, const Process& process, const Fd& successor) const;

  // Tells systemd of the service's new main process. It would otherwise take the end of the old server for
  // the end of the service.
  void become_main() const;

 private:
  Fd signals_;
  pid_t parent_ = 0;  // 0 without systemd.
  Instant abandoned_at_ = kNever;
};

}  // namespace tidegate::attach
