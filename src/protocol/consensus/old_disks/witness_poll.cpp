#include "consensus/old_disks/witness_poll.h"

#include <algorithm>
#include <set>

#include "consensus/old_disks/saved_changes.h"
#include "consensus/old_disks/witness_quorum.h"

namespace tidegate::consensus {
namespace {

// A proof lasts a second, so several polls in a row may be lost.
constexpr Duration kPollEvery = 150ms;

// Each leader has one report in flight. A replica that replays its log has thousands, too many to parse.
constexpr Index kMostReportsSkipped = 8;

}  // namespace

void WitnessPoll::ask(Instant now) {
  if (now < ask_at_) return;
  ask_at_ = now + kPollEvery;
  learn_witnesses(log_.witnesses_entry(log_.last_index()));
  Message message;
  message.mutable_gate_ask()->set_nonce(first_nonce_ +
                                        static_cast<std::uint64_t>((now - started_at_).count()));
  message.mutable_gate_ask()->set_asker(messenger_.self());
  for (const NodeIndex server : members_of(witnesses_)) messenger_.to_server(server, message);
}

void WitnessPoll::on_testimony(Instant now, NodeIndex server, const wire::Testimony& testimony) {
  const std::uint64_t since_start = testimony.ask().nonce() - first_nonce_;
  const bool informed = testimony.uninformed() == 0;
  if (since_start > static_cast<std::uint64_t>((now - started_at_).count()) ||
      (!informed && !testimony.restored()))
    return;
  const Instant asked = started_at_ + Duration{static_cast<std::int64_t>(since_start)};
  Evidence& evidence = testimonies_[server];
  evidence.testified = std::max(evidence.testified, asked);
  if (informed) evidence.informed = std::max(evidence.informed, asked);
  if (informed && position_of(testimony.position()) > evidence.position) {
    evidence.position = position_of(testimony.position());
    evidence.list = position_of(testimony.witnesses().position());
  }
  const Position change =
      position_of(testimony.has_last_change() ? testimony.last_change() : testimony.position());
  if (position_of(testimony.position()) > witnessed_) {
    witnessed_ = position_of(testimony.position());
    witnessed_change_ = change;
  }
  if (position_of(testimony.stable().position()) > position_of(saved_.position()))
    saved_ = testimony.stable();
  learn_witnesses(testimony.witnesses());
}

void WitnessPoll::learn_witnesses(const wire::ListEntry& entry) {
  if (position_of(entry.position()) <= witnesses_position_) return;
  witnesses_position_ = position_of(entry.position());
  witnesses_ = witness_set_of(entry);
}

Horizon WitnessPoll::horizon(Index applied, Term led, bool current) const {
  if (applied < log_.snapshot().index) return {};
  // A leader knows which of its own entries it made stable. No later one can have done so without witnesses,
  // or it would have put an entry of its own in this log.
  Index held = log_.last_index();
  while (held > log_.stable() && log_.last().term == led && log_.at(held).term == led) --held;
  const Position newest = newest_that_counts();
  const bool follows_log = newest.index <= applied || log_.holds(newest);
  const Index witnessed = follows_log ? last_command(applied, newest.index) : newest.index;
  // Unless the witnesses know of an acknowledged change, every voter has been told that it is stable.
  const Index told =
      current ? log_.stable() : std::max(log_.stable(), log_.acknowledgeable_without_witnesses(held));
  return {answered_as_of(), std::max(last_command(applied, held), witnessed),
          std::max(last_command(applied, told), witnessed)};
}

// A log that has missed only reports of events has all that matters to servers.
Position WitnessPoll::newest_that_counts() const {
  return log_.holds(witnessed_) ? witnessed_ : witnessed_change_;
}

Index WitnessPoll::shown_stable() const {
  const Position saved = position_of(saved_.position());
  const bool holds_saved =
      log_.holds(saved) && saved_.digest() != 0 && digest_of(log_, saved.index) == saved_.digest();
  return std::max(holds_saved ? saved.index : 0, known_to_half());
}

Index WitnessPoll::known_to_half() const {
  const Position newest = newest_that_counts();
  if (newest.index <= log_.stable() || !log_.holds(newest)) return 0;
  const wire::ListEntry& list =
      log_.witnesses_entry(log_.holds(witnessed_) ? newest.index : log_.last_index());
  const auto knows = [&](NodeIndex server) {
    const auto found = testimonies_.find(server);
    return found != testimonies_.end() && found->second.position == witnessed_ &&
           found->second.list == position_of(list.position());
  };
  return half_of(witness_set_of(list), knows) ? newest.index : 0;
}

Instant WitnessPoll::answered_as_of() const {
  std::set<Instant, std::greater<>> polls;
  for (const auto& [server, evidence] : testimonies_) polls.insert(evidence.testified);
  for (const Instant asked : polls) {
    const auto since = [&](Instant Evidence::* answer) {
      return [this, answer, asked](NodeIndex server) {
        const auto found = testimonies_.find(server);
        return found != testimonies_.end() && found->second.*answer >= asked;
      };
    };
    if (most_of(witnesses_, since(&Evidence::testified), since(&Evidence::informed))) return asked;
  }
  return kLongAgo;
}

std::optional<std::uint64_t> WitnessPoll::versions_between(Index applied, Index up_to) const {
  if (up_to > std::min(applied + kMostReportsSkipped, log_.last_index()) || !log_.holds(newest_that_counts()))
    return std::nullopt;
  std::uint64_t versions = 0;
  for (Index index = applied + 1; index <= up_to; ++index) {
    const std::optional<std::uint64_t> more = most_versions_of(log_, index);
    if (!more) return std::nullopt;
    versions += *more;
  }
  return versions;
}

Instant WitnessPoll::all_answered_as_of() const {
  Instant as_of = answered_as_of();
  for (const NodeIndex server : members_of(witnesses_)) {
    const auto found = testimonies_.find(server);
    as_of = std::min(as_of, found == testimonies_.end() ? kLongAgo : found->second.testified);
  }
  return as_of;
}

Index WitnessPoll::last_command(Index after, Index up_to) const {
  for (Index index = up_to; index > after; --index) {
    if (log_.at(index).kind != EntryKind::kCommands) continue;
    if (up_to - index >= kMostReportsSkipped || is_change(log_, index)) return index;
  }
  return 0;
}

}  // namespace tidegate::consensus
