#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "consensus/raft/log.h"
#include "consensus/routing/messenger.h"

// NOLINTBEGIN(readability-identifier-naming)
struct raft;
struct raft_event;
// NOLINTEND(readability-identifier-naming)

namespace tidegate::consensus {

// What one step of libraft asks of its caller, apart from the changes that it has made to the log.
struct RaftOutput {
  struct Send {
    NodeIndex to = 0;
    Message message;  // An append comes without its entries and stable index.
    std::size_t entry_count = 0;
  };
  std::vector<Send> sends;
};

// One run of libraft's core over a Log, in C++ types. It hides the C interface and its rules of ownership,
// and leaves it to RaftAdapter to decide what libraft sees.
class LibRaft {
 public:
  enum class State : std::uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

  // Starts as a follower. Takes every entry of `log` as stored, and writes new entries, terms and votes to
  // it.
  LibRaft(Instant now, NodeIndex self, std::uint32_t seed, Duration resend_after, Log& log);
  ~LibRaft();
  LibRaft(const LibRaft&) = delete;
  LibRaft& operator=(const LibRaft&) = delete;

  // The value of Log::voted_for() that names a replica.
  [[nodiscard]] static std::uint64_t raft_id_of(NodeIndex replica) { return std::uint64_t{replica} + 1; }

  void receive(Instant now, NodeIndex from, const Message& message);
  void time_out(Instant now);
  void submit(Instant now, Entry entry);
  void persisted(Instant now, Index index);
  void snapshot_taken(Instant now);
  [[nodiscard]] RaftOutput take_output() { return std::exchange(output_, {}); }

  // Receives a vote request as a voter would, whatever this replica's own log says that it is.
  void receive_as_voter(Instant now, NodeIndex from, const Message& message);

  void set_election_timeout(Duration timeout);
  void set_follower_timeout(Duration timeout);
  void restart_election_timer(Instant now);
  void return_to_pre_vote();
  void lower_commit_index(Index at_most);

  [[nodiscard]] State state() const;
  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] Index commit_index() const;
  [[nodiscard]] Index stored_index() const;
  [[nodiscard]] Index match_index(NodeIndex replica) const;

 private:
  void start(Instant now);

  // `offered` are the entries that the event carries, and `offered_from` is the index of the first.
  // Returns whether libraft took any of them.
  bool step(Instant now, raft_event& event, std::span<const Entry> offered = {}, Index offered_from = 0);
  void receive_append(Instant now, raft_event& event, const wire::RaftAppend& append);
  void confirm_members(Instant now);
  [[nodiscard]] std::uint64_t millis(Instant now) const;

  Log& log_;
  Instant origin_;
  std::unique_ptr<raft> raft_;
  RaftOutput output_;
};

}  // namespace tidegate::consensus
