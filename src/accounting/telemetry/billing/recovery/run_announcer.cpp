#include "telemetry/billing/recovery/run_announcer.h"

#include <algorithm>
#include <utility>

#include "telemetry/gatherer.h"

namespace tidegate::telemetry {
namespace {

constexpr Duration kFirstGap = 200ms;
constexpr Duration kLongestGap = 30s;
constexpr std::size_t kPeersToldAtOnce = 16;

// Ends just before a server can have a lease. The last process may have stated the present second as idle.
constexpr Duration kSilentStart = 950ms;

wire::Answer word_of_run(Second second) {
  wire::Answer answer;
  answer.set_running_since(second);
  return answer;
}

}  // namespace

Duration next_urging_gap(Duration last) { return std::clamp(2 * last, kFirstGap, kLongestGap); }

wire::Answer word_of_unbilled_second() {
  wire::Answer answer;
  answer.mutable_statements()->add_statements()->set_partial(true);
  return answer;
}

bool is_word_of_unbilled_second(const wire::Answer& answer) {
  const auto& statements = answer.statements().statements();
  return statements.size() == 1 && statements[0].partial() && statements[0].until() == kThisSecond;
}

void RunAnnouncer::set_region(const Region& region) {
  peers_.clear();
  replicas_.clear();
  for (const RosterEntry& server : region.servers) {
    if (server.id != self_) peers_.push_back(server.id);
  }
  for (const ReplicaEntry& replica : region.replicas) replicas_.push_back(replica.id);
}

void RunAnnouncer::tell_peers(Second running_since) {
  for (std::size_t told = 0; told < std::min(kPeersToldAtOnce, peers_.size()); ++told)
    send_answer(outbox_, peers_[(self_.index + peers_told_++) % peers_.size()], 0,
                word_of_run(running_since));
}

void RunAnnouncer::note_booked(Second running_since) {
  if (!replicas_.empty() && !std::exchange(is_booked_, true)) tell_peers(running_since);
}

// A greeting looks like word of a start, so two servers must not go on answering each other.
void RunAnnouncer::greet(Instant now, NodeId peer, Second recorded) {
  if (!is_booked_ || (greeted_.contains(peer) && now < greeted_.at(peer) + kLongestGap)) return;
  greeted_[peer] = now;
  send_answer(outbox_, peer, 0, word_of_run(recorded));
}

Instant RunAnnouncer::keep_telling(Instant now) {
  if (next_telling_ == kNever) next_telling_ = now + kSilentStart;
  if (now < next_telling_) return next_telling_;
  tell_peers(kThisSecond);
  for (const NodeId replica : replicas_) send_answer(outbox_, replica, 0, word_of_run(kThisSecond));
  gap_ = next_urging_gap(replicas_.empty() ? Duration{} : gap_);
  return next_telling_ = now + gap_;
}

}  // namespace tidegate::telemetry
