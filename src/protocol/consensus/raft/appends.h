#pragma once

#include <cstdint>
#include <map>

#include "consensus/raft/libraft.h"
#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

// What an append may hold: the checks of one that arrives, and the entries of one that leaves.
namespace tidegate::consensus {

// A leader steps down after this long without a majority, and a follower forgets a leader.
inline constexpr Duration kContactTimeout = 200ms;

// No term or index in a message is higher.
inline constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

// libraft asserts all this rather than checking it.
[[nodiscard]] bool is_well_formed(const wire::RaftAppend& append);

[[nodiscard]] bool contradicts_stable_entry(const Log& log, const wire::RaftAppend& append);

// Puts entries into a leader's appends. libraft counts entries, not bytes, and repeats them to a follower
// that is slow or dead.
class AppendFiller {
 public:
  explicit AppendFiller(const Log& log) : log_(log) {}

  void hear(Instant now, NodeIndex follower) { followers_[follower].heard_at = now; }
  void hear_serial(NodeIndex follower, std::uint64_t serial) { followers_[follower].arrived = serial; }

  void fill(Instant now, RaftOutput::Send& send);

 private:
  struct Follower {
    Instant heard_at = kLongAgo;
    std::uint64_t serial = 0;
    std::uint64_t arrived = 0;
    Index sent_through = 0;

    std::uint64_t large_append_serial = 0;
    Index large_append_after = 0;
    Instant large_append_at = kLongAgo;  // When it was last on its way.
  };

  [[nodiscard]] bool is_sendable(Index index) const;

  const Log& log_;
  std::map<NodeIndex, Follower> followers_;
};

}  // namespace tidegate::consensus
