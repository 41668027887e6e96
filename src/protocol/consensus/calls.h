#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/replica.h"
#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// The commands and reads that were made on this replica and wait for their answer.
//
// A command is sent to the leader of one term, again and again if need be, as that leader ignores repeats. It
// goes to a later leader only once an entry of a later term has been applied without it, for then it is in no
// log that can ever be applied.
//
// Its result is held back until its entry is settled: a majority knows that it is stable. A later leader may
// lack the witnesses to find that out again, and could then never send the change to its servers.
class Calls {
 public:
  struct Leader {
    NodeIndex replica = 0;
    Term term = 0;
  };

  // `explain` says why calls are not getting through.
  Calls(std::uint64_t session, Duration timeout, Messenger& messenger, std::function<std::string()> explain);

  void submit(Instant now, std::string command, Replica::Result done);
  void read(Instant now, Replica::Done done, Reading reading);

  // Ends those from before `as_of`, for a replica that has applied every change saved by then.
  [[nodiscard]] bool has_reads_of_changes() const;
  void finish_reads_of_changes(Instant now, Instant as_of);

  // Fails a call at the next tick.
  void refuse(absl::Status status, Replica::Result done);

  void on_read_answer(const wire::ReadAnswer& answer);

  // Call before applying an entry, after each of its commands, and after jumping to a snapshot.
  void on_entry(Term term);
  void on_applied(Index index, const wire::CommandBatch::Item& item, std::string result);
  void on_snapshot(Term term);

  void on_settled(Index index) { settled_ = std::max(settled_, index); }

  // Without `applied`, the state is not to be read.
  void tick(Instant now, std::optional<Leader> leader, std::optional<Index> applied);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

 private:
  struct Command {
    std::string bytes;
    Replica::Result done;
    Instant expires_at;
    Term sent_in = 0;  // The only term in which it may be in a log. Zero while it is in none.
    bool may_be_in_snapshot = false;
    Instant resend_at = kLongAgo;
  };
  struct Answer {
    Index index = 0;
    std::string result;
    Replica::Result done;
    Instant expires_at;
  };
  struct Read {
    std::uint64_t sequence = 0;
    Replica::Done done;
    Instant expires_at;
    Reading reading = Reading::kAll;
    std::optional<Index> index;
  };

  [[nodiscard]] Command take(std::map<std::uint64_t, Command>::iterator command);
  [[nodiscard]] absl::Status undecided() const;
  void give_answers(Instant now);
  void expire(Instant now);
  void finish_reads(Instant now, std::optional<Index> applied);
  void forward(Instant now, Leader leader);
  void ask_for_reads(Instant now, Leader leader);

  std::uint64_t session_;
  Duration timeout_;
  Messenger& messenger_;
  std::function<std::string()> explain_;

  std::uint64_t sequence_ = 0;
  std::map<std::uint64_t, Command> commands_;
  std::size_t command_bytes_ = 0;
  std::uint64_t forwarded_through_ = 0;
  Instant rescan_at_ = kNever;
  Term applied_term_ = 0;

  std::deque<Answer> answers_;
  Index settled_ = 0;

  std::deque<Read> reads_;
  std::uint64_t asked_through_ = 0;
  Instant ask_again_at_ = kLongAgo;

  std::vector<std::pair<absl::Status, Replica::Result>> refused_;
  Term leader_term_ = 0;
  Instant deadline_ = kNever;
};

}  // namespace tidegate::consensus
