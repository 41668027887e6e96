#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/level.h"
#include "net/peer_sessions.h"

namespace tidegate {

// Seals and opens all of a node's datagrams. It knows no addresses, so one may come by any way, or twice.
//
// Below level 3, a node that has the cluster key speaks in the clear (net/frame.h), as the last release does.
// It still answers a sealed peer in kind, since that one may have learnt of the level first.
//
// Any thread may seal and open. The rest is for the thread that made it.
class Sessions {
 public:
  Sessions(NodeId self, Keyring keys);

  // As in PeerSessions.
  [[nodiscard]] std::optional<std::string> seal(Instant now, NodeId to, std::string payload);
  [[nodiscard]] Opened open(Instant now, std::string_view bytes, std::string& room);

  void set_keys(Keyring keys);
  void set_serials(const KeySerials& serials);
  void set_level(Instant now, Level level);

  [[nodiscard]] const Credentials& credentials() const { return *own_; }
  [[nodiscard]] bool speaks_in_clear_to(NodeId peer);
  [[nodiscard]] bool takes_clear(Instant now) const { return now < takes_clear_until_.load(); }
  [[nodiscard]] Identity guess(NodeId peer);

  // Whether an allocator, or two servers, have said so of the present keys.
  [[nodiscard]] bool is_revoked() const { return is_revoked_; }

 private:
  struct Peer {
    std::mutex mutex;
    std::shared_ptr<const Credentials> own;
    std::unique_ptr<PeerSessions> sessions;  // From its first use.
    bool speaks_sealed = false;
  };

  [[nodiscard]] std::unique_lock<std::mutex> lock(NodeId node, Peer*& peer);
  [[nodiscard]] bool speaks_in_clear_to(const Peer& peer) const;
  [[nodiscard]] Opened open_clear(Instant now, Peer& peer, std::string_view bytes);
  void publish(Credentials credentials);

  std::mutex own_mutex_;  // To replace `own_`, or to read it on another thread.
  std::shared_ptr<const Credentials> own_;
  std::vector<Peer> peers_;  // By role and index.
  std::atomic<Level> level_ = kFirstLevel;
  std::atomic<Instant> takes_clear_until_;
  std::atomic<bool> has_taken_clear_ = false;
  std::atomic<bool> is_revoked_ = false;
  std::atomic<NodeId> revoked_by_;  // The last to say so, or else this node.
};

}  // namespace tidegate
