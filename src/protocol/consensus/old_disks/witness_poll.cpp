#include "consensus/old_disks/witness_poll.h"

#include <algorithm>
#include <set>

#include "consensus/old_disks/witness_quorum.h"
#include "wire/config.pb.h"

namespace tidegate::consensus {
namespace {

// A proof lasts a second, so several polls in a row may be lost.
constexpr Duration kPollEvery = 150ms;

// Each leader has one report in flight. A replica that replays its log has thousands, too many to parse.
constexpr Index kMostReportsSkipped = 8;

// A report for the log of events changes nothing that a server obeys, so one in flight must stop no traffic.
bool only_reports(const std::string& entry) {
  wire::CommandBatch batch;
  return batch.ParseFromString(entry) && std::ranges::all_of(batch.items(), [](const auto& item) {
           wire::Command command;
           return command.ParseFromString(item.command()) && command.has_observations();
         });
}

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
  witnessed_ = std::max(witnessed_, position_of(testimony.position()));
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
  const bool follows_log = witnessed_.index <= applied || log_.holds(witnessed_);
  const Index witnessed = follows_log ? last_command(applied, witnessed_.index) : witnessed_.index;
  // Unless the witnesses know of an acknowledged change, every voter has been told that it is stable.
  const Index told =
      current ? log_.stable() : std::max(log_.stable(), log_.acknowledgeable_without_witnesses(held));
  return {answered_as_of(), std::max(last_command(applied, held), witnessed),
          std::max(last_command(applied, told), witnessed)};
}

Index WitnessPoll::shown_stable() const {
  if (witnessed_.index <= log_.stable() || !log_.holds(witnessed_)) return 0;
  const wire::ListEntry& list = log_.witnesses_entry(witnessed_.index);
  const auto knows = [&](NodeIndex server) {
    const auto found = testimonies_.find(server);
    return found != testimonies_.end() && found->second.position == witnessed_ &&
           found->second.list == position_of(list.position());
  };
  return half_of(witness_set_of(list), knows) ? witnessed_.index : 0;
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

Index WitnessPoll::last_command(Index after, Index up_to) const {
  for (Index index = up_to; index > after; --index) {
    if (log_.at(index).kind != EntryKind::kCommands) continue;
    if (up_to - index >= kMostReportsSkipped || !only_reports(*log_.at(index).data)) return index;
  }
  return 0;
}

}  // namespace tidegate::consensus
