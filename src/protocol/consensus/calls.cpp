#include "consensus/calls.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace tidegate::consensus {
namespace {

constexpr std::size_t kMaxWaitingCalls = 50'000;
constexpr std::size_t kMaxWaitingBytes = std::size_t{64} << 20;
constexpr std::size_t kForwardBytes = std::size_t{256} << 10;

// Large commands wait longer to be sent again, as they take longer to arrive.
constexpr Duration kResendAfter = 100ms;
constexpr Duration kResendPerByte = 200ns;

}  // namespace

Calls::Calls(std::uint64_t session, Duration timeout, Messenger& messenger,
             std::function<std::string()> explain)
    : session_(session), timeout_(timeout), messenger_(messenger), explain_(std::move(explain)) {}

void Calls::submit(Instant now, std::string command, Replica::Result done) {
  if (command.size() > kMaxCommandBytes) {
    refuse(absl::InvalidArgumentError(absl::StrCat("the change takes ", command.size(),
                                                   " bytes, and the limit is ", kMaxCommandBytes)),
           std::move(done));
  } else if (commands_.size() >= kMaxWaitingCalls || command_bytes_ + command.size() > kMaxWaitingBytes) {
    refuse(absl::ResourceExhaustedError("too many changes are waiting; try again later"), std::move(done));
  } else {
    command_bytes_ += command.size();
    commands_.emplace(++sequence_, Command{std::move(command), std::move(done), now + timeout_});
    deadline_ = kLongAgo;
  }
}

void Calls::read(Instant now, Replica::Done done, Reading reading) {
  if (reads_.size() >= kMaxWaitingCalls) {
    refuse(absl::ResourceExhaustedError("too many reads are waiting; try again later"),
           [done = std::move(done)](Instant at, const absl::StatusOr<std::string>& result) {
             done(at, result.status());
           });
    return;
  }
  reads_.push_back({++sequence_, std::move(done), now + timeout_, reading});
  deadline_ = kLongAgo;
}

bool Calls::has_reads_of_changes() const {
  return std::ranges::find(reads_, Reading::kChanges, &Read::reading) != reads_.end();
}

void Calls::finish_reads_of_changes(Instant now, Instant as_of) {
  std::vector<Replica::Done> finished;
  for (Read& read : std::exchange(reads_, {})) {
    if (read.reading == Reading::kChanges && read.expires_at - timeout_ <= as_of) {
      finished.push_back(std::move(read.done));
    } else {
      reads_.push_back(std::move(read));
    }
  }
  for (const Replica::Done& done : finished) done(now, absl::OkStatus());
}

void Calls::refuse(absl::Status status, Replica::Result done) {
  refused_.emplace_back(std::move(status), std::move(done));
  deadline_ = kLongAgo;
}

// An answer serves every read that was made before its question. Any such answer is right, so the lowest
// wins.
void Calls::on_read_answer(const wire::ReadAnswer& answer) {
  if (answer.ask().session() != session_) return;
  for (Read& read : reads_) {
    if (read.sequence > answer.ask().sequence()) break;
    read.index = std::min(read.index.value_or(answer.index()), answer.index());
  }
  deadline_ = kLongAgo;
}

void Calls::on_entry(Term term) {
  if (term <= applied_term_) return;
  applied_term_ = term;
  for (auto& [sequence, command] : commands_) {
    if (command.sent_in >= term || command.may_be_in_snapshot) continue;
    command.sent_in = 0;
    command.resend_at = rescan_at_ = kLongAgo;
  }
}

void Calls::on_applied(Index index, const wire::CommandBatch::Item& item, std::string result) {
  if (item.session() != session_) return;
  const auto found = commands_.find(item.sequence());
  if (found == commands_.end()) return;
  Command command = take(found);
  answers_.push_back({index, std::move(result), std::move(command.done), command.expires_at});
}

void Calls::on_snapshot(Term term) {
  for (auto& [sequence, command] : commands_)
    command.may_be_in_snapshot |= command.sent_in != 0 && command.sent_in <= term;
}

Calls::Command Calls::take(std::map<std::uint64_t, Command>::iterator command) {
  command_bytes_ -= command->second.bytes.size();
  return std::move(commands_.extract(command).mapped());
}

absl::Status Calls::undecided() const {
  return absl::DeadlineExceededError(
      absl::StrCat("the change is not saved yet, and may still be made: ", explain_()));
}

void Calls::give_answers(Instant now) {
  while (!answers_.empty() && (answers_.front().index <= settled_ || now >= answers_.front().expires_at)) {
    Answer answer = std::move(answers_.front());
    answers_.pop_front();
    if (answer.index <= settled_) {
      answer.done(now, std::move(answer.result));
    } else {
      answer.done(now, undecided());
    }
  }
}

void Calls::tick(Instant now, std::optional<Leader> leader, std::optional<Index> applied) {
  for (auto& [status, done] : std::exchange(refused_, {})) done(now, std::move(status));
  give_answers(now);
  finish_reads(now, applied);
  expire(now);

  deadline_ = refused_.empty() ? kNever : kLongAgo;
  if (leader) {
    if (std::exchange(leader_term_, leader->term) != leader->term) ask_again_at_ = rescan_at_ = kLongAgo;
    forward(now, *leader);
    ask_for_reads(now, *leader);
    deadline_ = std::min({deadline_, rescan_at_, reads_.empty() ? kNever : ask_again_at_});
  }
  if (!commands_.empty()) deadline_ = std::min(deadline_, commands_.begin()->second.expires_at);
  if (!answers_.empty()) deadline_ = std::min(deadline_, answers_.front().expires_at);
  if (!reads_.empty()) deadline_ = std::min(deadline_, reads_.front().expires_at);
}

void Calls::finish_reads(Instant now, std::optional<Index> applied) {
  while (!reads_.empty()) {
    Read& read = reads_.front();
    const bool ready = read.index && *read.index <= applied;
    if (!ready && now < read.expires_at) return;
    const Replica::Done done = std::move(read.done);
    reads_.pop_front();
    done(now,
         ready ? absl::OkStatus()
               : absl::UnavailableError(absl::StrCat("cannot read the newest configuration: ", explain_())));
  }
}

void Calls::expire(Instant now) {
  while (!commands_.empty() && now >= commands_.begin()->second.expires_at) {
    const Command command = take(commands_.begin());
    command.done(now, command.sent_in == 0
                          ? absl::UnavailableError(absl::StrCat("the change was not made: ", explain_()))
                          : undecided());
  }
}

void Calls::forward(Instant now, Leader leader) {
  const bool rescan = now >= rescan_at_;
  if (rescan) rescan_at_ = kNever;
  Message message;
  std::size_t bytes = 0;
  const auto send = [&] {
    message.mutable_forward()->set_term(leader.term);
    message.mutable_forward()->set_oldest_waiting(commands_.begin()->first);
    messenger_.to_replica(leader.replica, std::exchange(message, {}));
    bytes = 0;
  };
  for (auto it = commands_.upper_bound(rescan ? 0 : forwarded_through_); it != commands_.end(); ++it) {
    auto& [sequence, command] = *it;
    if (command.sent_in != 0 && command.sent_in != leader.term) continue;
    if (now >= command.resend_at) {
      command.sent_in = leader.term;
      command.resend_at = now + kResendAfter + kResendPerByte * static_cast<std::int64_t>(command_bytes_);
      auto* item = message.mutable_forward()->mutable_batch()->add_items();
      item->set_session(session_);
      item->set_sequence(sequence);
      item->set_command(command.bytes);
      bytes += command.bytes.size();
      if (bytes >= kForwardBytes) send();
    }
    rescan_at_ = std::min(rescan_at_, std::max(command.resend_at, now + kResendAfter / 2));
  }
  if (message.has_forward()) send();
  forwarded_through_ = sequence_;
}

void Calls::ask_for_reads(Instant now, Leader leader) {
  if (reads_.empty() || (reads_.back().sequence <= asked_through_ && now < ask_again_at_)) return;
  asked_through_ = sequence_;
  ask_again_at_ = now + kResendAfter;
  Message message;
  message.mutable_read_ask()->set_session(session_);
  message.mutable_read_ask()->set_sequence(sequence_);
  messenger_.to_replica(leader.replica, std::move(message));
}

}  // namespace tidegate::consensus
