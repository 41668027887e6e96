#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "net/socket_bell.h"
#include "net/transport.h"
#include "net/wall_clock_watch.h"
#include "node/server_node.h"

namespace tidegate {

// The forwarding threads' view of a server's reminders, which may show that its clock has stood still.
// Nothing may leave while one is unread. They also come when only the control thread has stalled, but nobody
// can tell that without reading them. A wall clock that has jumped ahead counts as one, until the node has
// found out why.
class Reminders {
 public:
  // Unless `threaded`, the one forwarding thread is the node's own, and reads them instead of waiting.
  Reminders(Transport& transport, ServerNode& node, bool threaded)
      : transport_(transport), node_(node), bell_(transport.reminder_sockets()), threaded_(threaded) {}

  // On the node's thread, in every turn.
  void answer();

  // After each message, while it still counts as unread.
  void follow_node() {
    if (node_.doubts_clock()) in_doubt_ = true;
  }

  // For an attached server, whose kernel watches the socket itself. On the node's thread, it looks at the
  // wall clock, reads the reminders if some have come, and returns whether no sign of a pause is left.
  [[nodiscard]] bool rule_out_pause(bool has_reminders);
  [[nodiscard]] std::vector<int> sockets() const { return transport_.reminder_sockets(); }

  // Returns whether the wall clock's jump is still unexplained. Packets had better stay unread meanwhile.
  [[nodiscard]] bool nap_if_in_doubt() const;

  // These are each a Worker::Heed. The second makes no system call if the bell works, and waits for each ring
  // only once, and briefly. `waited_for` is its own to keep, for one thread.
  [[nodiscard]] bool sleep_until_read(Instant until);
  [[nodiscard]] bool spin_until_read(Instant until, std::uint64_t& waited_for);

 private:
  [[nodiscard]] bool wait(Instant until, std::optional<std::uint64_t> rings, Duration nap);
  [[nodiscard]] bool is_in_doubt() const { return wall_clock_.has_jumped() || in_doubt_; }
  void follow_wall_clock();

  Transport& transport_;
  ServerNode& node_;
  SocketBell bell_;
  WallClockWatch wall_clock_;
  std::atomic<bool> in_doubt_ = false;
  bool threaded_;
  std::uint64_t waited_for_ = 0;  // By the node's own thread.
};

}  // namespace tidegate
