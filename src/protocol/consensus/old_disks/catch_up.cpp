#include "consensus/old_disks/catch_up.h"

#include <algorithm>
#include <utility>

namespace tidegate::consensus {
namespace {

constexpr std::size_t kAnswerBytes = std::size_t{1} << 20;
constexpr Index kAnswerEntries = 4096;
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kMostPatience = 5s;

// A change of source would start a snapshot afresh.
constexpr Duration kKeepSourceFor = 500ms;

// Far longer than an entry takes from the leader, and well within the time for which an owner may lag.
constexpr Duration kLeftBehindAfter = 300ms;
constexpr std::size_t kFewBytes = std::size_t{64} << 10;

}  // namespace

void CatchUp::on_fellow_follower(Instant now, NodeIndex peer, Index applied) {
  const Index last = log_.last().index;
  if (applied <= last) return;
  if (std::exchange(left_at_, last) != last) left_since_ = now;
  if (now - left_since_ >= kLeftBehindAfter && now >= waits_until_) ask(now, peer, true);
}

bool CatchUp::are_few_after(Index index) const {
  if (index + 1 < log_.first_index() || log_.stable() - index > kAnswerEntries) return false;
  std::size_t bytes = 0;
  while (++index <= log_.stable()) bytes += log_.at(index).data->size();
  return bytes <= kFewBytes;
}

void CatchUp::on_peer(Instant now, NodeIndex peer, Index applied) {
  if (applied <= log_.stable() || now < waits_until_) return;
  if (peer == source_ || now >= keeps_source_until_) ask(now, peer);
}

void CatchUp::ask(Instant now, NodeIndex peer, bool only_if_few) {
  source_ = peer;
  patience_ = std::clamp(2 * patience_, kLeastPatience, kMostPatience);
  waits_until_ = now + patience_;
  Message message;
  set_position(message.mutable_catch_up_ask()->mutable_stable(), log_.position_at(log_.stable()));
  message.mutable_catch_up_ask()->set_only_if_few(only_if_few);
  messenger_.to_replica(peer, std::move(message));
}

void CatchUp::on_ask(NodeIndex from, const wire::CatchUpAsk& ask) {
  const Position known = position_of(ask.stable());
  if (known.index >= log_.stable() || (ask.only_if_few() && !are_few_after(known.index))) return;
  Message message;
  if (known.index + 1 < log_.first_index() || log_.position_at(known.index) != known) {
    // If the entry is here and differs, a recovery has given one of the two up.
    if (known.index >= log_.first_index()) return;
    set_position(message.mutable_catch_up_answer()->mutable_snapshot(), log_.snapshot());
    return messenger_.to_replica(from, std::move(message));
  }
  wire::RaftAppend& append = *message.mutable_catch_up_answer()->mutable_append();
  append.set_term(log_.position_at(log_.stable()).term);
  append.set_stable(log_.stable());
  *append.mutable_previous() = ask.stable();
  const Index last = std::min(log_.stable(), known.index + kAnswerEntries);
  std::size_t bytes = 0;
  for (Index index = known.index + 1; index <= last && bytes < kAnswerBytes; ++index) {
    add_entry(append, log_.at(index));
    bytes += log_.at(index).data->size();
  }
  messenger_.to_replica(from, std::move(message));
}

bool CatchUp::on_answer(Instant now, NodeIndex from, const wire::CatchUpAnswer& answer) {
  if (from != source_) return false;
  const Index before = log_.stable();
  const Position snapshot = position_of(answer.snapshot());
  if (answer.has_append()) {
    raft_.take_stable(now, answer.append());
  } else if (log_.holds(snapshot)) {
    log_.advance_stable(snapshot.index);
  }
  const bool pulls = log_.last() < snapshot && !log_.holds(snapshot);
  if (log_.stable() == before && !pulls) return false;
  patience_ = {};
  waits_until_ = now;
  keeps_source_until_ = now + kKeepSourceFor;
  if (!pulls && log_.stable() != answer.append().stable()) ask(now, from);
  return pulls;
}

}  // namespace tidegate::consensus
