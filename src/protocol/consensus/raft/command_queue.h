#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "wire/consensus.pb.h"

namespace tidegate::consensus {

// The commands that one leader has accepted and not yet appended. It takes each at most once in its term,
// however often the command is forwarded. Calls does the rest, by never sending one to two terms at once.
class CommandQueue {
 public:
  // Past its limit the queue ignores commands, and their replicas send them again.
  void accept(const wire::ForwardedCommands& forwarded);

  [[nodiscard]] bool empty() const { return items_.empty(); }

  // The data of the next log entry, small enough to apply in a few milliseconds.
  [[nodiscard]] std::string take_batch();

 private:
  struct Session {
    std::uint64_t oldest_waiting = 0;
    std::set<std::uint64_t> accepted;  // None below oldest_waiting.
  };

  std::map<std::uint64_t, Session> sessions_;
  std::deque<wire::CommandBatch::Item> items_;
  std::size_t bytes_ = 0;
};

}  // namespace tidegate::consensus
