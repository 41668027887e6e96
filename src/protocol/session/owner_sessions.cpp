// The owner's end of its sessions.
#include <algorithm>
#include <cmath>

#include "session/owner.h"

namespace tidegate {

void Owner::receive(Instant now, NodeId from, const wire::SliceBundle& bundle,
                    const wire::SliceMessage& message) {
  if (!knows(bundle.server())) return;
  const auto server = static_cast<ServerIndex>(bundle.server());
  if (message.has_knock() && message.channel() == ballot_) {
    const wire::Knock& knock = message.knock();
    if (knock.has_most_held())
      opening_.note_most_held(server, held_share(knock.most_held()), now + micros(knock.tokens_paid_in_us()));
    invite(now, from, server, knock);
  }
  if (!message.has_frame()) return;
  const wire::SliceFrame& frame = message.frame();
  Peer& peer = peers_[server];
  const std::int64_t session = frame.has_session() ? frame.session() : peer.session;
  if (message.channel() != channel_of(ballot_, session)) return;
  if ((!peer.stream || session != peer.session) && !start_session(now, server, session)) return;
  peer.stream->link().set_route(from);
  peer.heard_at = now;
  const bool is_prompt = !peer.is_overdue(now);
  const std::uint64_t acknowledged = peer.stream->acknowledged();
  peer.stream->receive(now, bundle, frame, [&](const wire::SliceBatch& batch, Instant due) {
    take_batch(now, server, batch, due);
  });
  if (peer.stream->acknowledged() > acknowledged) {
    peer.was_prompt |= is_prompt;
    peer.answered_at = now;
  }
  judge_reach(now, server);
  timers_.wake(server, peer, now + tuning::kOverdue);
}

void Owner::move_to(Links& links) {
  links_ = &links;
  for (const Peer& peer : peers_) {
    if (peer.stream) peer.stream->move_to(links);
  }
}

// An invitation changes nothing here. Only a server that holds the named lease now takes it up, so an old or
// replayed knock does no harm.
void Owner::invite(Instant now, NodeId from, ServerIndex server, const wire::Knock& knock) {
  wire::SliceMessage& message = links_->post(server_id(server), from);
  message.set_channel(ballot_);
  message.set_shard(shard_.id);
  wire::Invite& invite = *message.mutable_invite();
  invite.set_lease(knock.lease());
  invite.set_session(to_micros(now));
  invite.set_roster_version(roster_version_);
  invite.set_last_shard(shard_.map.count - 1);
}

// Until the server has listed what it holds, it is charged as before.
bool Owner::start_session(Instant now, ServerIndex server, std::int64_t session) {
  Peer& peer = peers_[server];
  if (session > to_micros(now) || session <= to_micros(peer.void_through) ||
      (peer.stream && session < peer.session))
    return false;
  peer.live = peer.too_far = false;
  peer.session = session;
  peer.stream.reset();
  Link& link =
      links_->open(server_id(server), std::min<Duration>(now - instant_at_micros(session), tuning::kOverdue),
                   longest_frame_gap_);
  peer.stream = std::make_unique<OrderedStream>(link, shard_.id, channel_of(ballot_, session));
  peer.tokens = {};
  peer.greeting.clear();
  peer.was_overdue = false;
  peer.late_by = {};
  servers[server].gone = false;
  servers[server].session = ++sessions_;
  return true;
}

void Owner::take_batch(Instant now, ServerIndex server, const wire::SliceBatch& batch, Instant due) {
  Peer& peer = peers_[server];
  if (servers[server].gone) return;
  for (const wire::SliceHolding& holding : batch.holdings()) {
    if (shard_.has(holding.report().cap()) && peer.greeting.size() < 2 * std::size_t{kMaxGroups})
      peer.greeting.push_back(read(now, holding));
  }
  if (batch.has_short_lease()) confirm_short_lease(now, server, batch.short_lease());
  if (batch.has_greeting()) take_greeting(now, server, batch.greeting());
  if (!peer.live || !is_open()) return;
  judge_reach(now, server);
  for (const wire::SliceReport& entry : batch.reports()) {
    if (!shard_.has(entry.cap())) continue;
    accounts_.visit(now, entry.cap(), [&](Account& account) {
      account.report(now, server, read(entry));
      if (entry.has_released_in_us()) account.confirm(now, server, now + micros(entry.released_in_us()));
    });
  }
  for (const wire::AddressRates& piece : batch.addresses()) {
    if (!shard_.has(piece.cap())) continue;
    accounts_.visit(now, piece.cap(),
                    [&](Account& account) { account.count_addresses(now, server, read(piece)); });
  }
  take_receipts(now, server, batch);
  take_asks(now, server, batch, due);
  // The answers leave at once, with whatever else is waiting. Reports too fill the server's AskWindow.
  if (!batch.asks().empty() || !batch.reports().empty()) peer.stream->acknowledge_by(now);
}

void Owner::take_receipts(Instant now, ServerIndex server, const wire::SliceBatch& batch) {
  Peer& peer = peers_[server];
  const Instant used_by =
      batch.has_receipts_used_by() ? peer.stream->passed_by(batch.receipts_used_by()) : now;
  receipts_.clear();
  peer.tokens.read_receipts(batch, [&](const Receipt& receipt) { receipts_.push_back(receipt); });
  tokens_.take(now, server, receipts_, used_by);
}

void Owner::take_asks(Instant now, ServerIndex server, const wire::SliceBatch& batch, Instant due) {
  asks_.clear();
  peers_[server].tokens.read_asks(
      batch, [&](AskId id, const Ask& ask) { asks_.emplace_back(id, ask).second.due = due; });
  const auto is_ours = [&](const Ask::Part& part) { return shard_.has(part.cap); };
  for (const auto& [id, ask] : asks_) {
    if (ask.bytes > 0 && std::ranges::all_of(ask.parts, is_ours)) {
      tokens_.ask(now, server, id, ask);
    } else {
      send(now, server, Answer{.ask = id});
    }
  }
}

// An idle server shows that its path works only if it is asked.
void Owner::lay_blame(Instant now) {
  if (now < next_blame_at_) return;
  next_blame_at_ = now + kLeaseLength / 8;
  blame_ = {};
  const Instant long_ago = now - kLeaseLength - kGraceLength;
  std::vector<ServerIndex> overdue;
  std::ranges::copy_if(roster, std::back_inserter(overdue), [&](ServerIndex server) {
    if (peers_[server].live) return peers_[server].stream->overdue_at() < long_ago;
    return opening_.is_held_up_by(server) && began_ + backlog < long_ago;
  });
  if (overdue.empty()) return;
  std::size_t in_time = 0;
  std::size_t answering = 0;
  for (const ServerIndex server : roster) {
    const Peer& peer = peers_[server];
    if (!peer.live || now >= peer.stream->overdue_at()) continue;
    ++in_time;
    if (peer.answered_at > long_ago) {
      ++answering;
    } else if (peer.stream->drained()) {
      batch(server, now);
    }
  }
  blame_ = {.server = overdue[shard_.id % overdue.size()],
            .has_server = answering >= overdue.size(),
            .own_paths = in_time < overdue.size()};
}

void Owner::judge_reach(Instant now, ServerIndex server) {
  Peer& peer = peers_[server];
  OrderedStream& stream = *peer.stream;
  backlog = links_->backlog().peak(now);
  stream.set_backlog(backlog);
  const bool overdue = peer.is_overdue(now);
  if (peer.late_by > 2 * tuning::kSilence || stream.link().path().is_failing())
    peer.shaky_until = now + tuning::kShakyTime;
  if (!overdue && peer.was_overdue) {
    servers[server].answered_again_at = now;
    // A path that has grown longer makes every answer late until the stream has learnt it. That is one
    // silence at most, and no longer than any one frame has waited, less the round trip that a lost one
    // costs.
    if (std::exchange(peer.was_prompt, false))
      count_silence(now, server,
                    std::max<Duration>(0s, peer.late_by + tuning::kOverdue - stream.round_trip()));
  }
  peer.was_overdue = overdue;
  if (!overdue) peer.late_by = {};

  const bool serving = peer.live && is_open();
  const Duration far = tuning::kFarRoundTrip + backlog;
  const bool too_far =
      peer.takes_no_tokens || stream.round_trip() > far || stream.slow_round_trip() > 2 * far;
  if (serving && std::exchange(peer.too_far, too_far) != too_far) batch(server, now).set_too_far(too_far);

  Reach reach = now < peer.shaky_until ? Reach::kShaky : Reach::kNear;
  if (too_far) reach = Reach::kFar;
  if (overdue || !serving) reach = Reach::kSilent;
  constexpr int kLinksAveraged = 64;
  frame_gap += (stream.link().frame_gap() - frame_gap) / kLinksAveraged;
  spacing += (stream.link().spacing() - spacing) / kLinksAveraged;
  servers[server].lateness = stream.link().path().lateness(now);
  servers[server].usual_round_trip = stream.round_trip();
  servers[server].round_trip = stream.slow_round_trip();
  if (std::exchange(servers[server].reach, reach) != reach) accounts_.reach_changed(now, server);
}

// Two long silences make a server flap, or more brief ones.
void Owner::count_silence(Instant now, ServerIndex server, Duration length) {
  Peer& peer = peers_[server];
  const double weight = std::min(1.0, std::pow(to_seconds(length) / to_seconds(tuning::kSilence), 2));
  const Instant before = std::max(peer.flaps_remembered_until, now);
  const Duration memory = from_seconds(weight * to_seconds(tuning::kFlapMemory));
  peer.flaps_remembered_until = std::min(before + memory, now + 2 * tuning::kFlapMemory);
  if (peer.flaps_remembered_until > now + tuning::kFlapMemory)
    servers[server].flaps_until = now + tuning::kFlapMemory;
}

void Owner::attend(Instant now, ServerIndex server) {
  Peer& peer = peers_[server];
  if (!peer.stream) return;
  judge_reach(now, server);
  // Only traffic shows that a slow path has recovered.
  if (peer.too_far && peer.stream->drained()) peer.stream->batch(0, now + tuning::kLongestPlanGap);
  // A server that needs nothing could keep pausing unseen, each time within its lease.
  const Instant probe_at =
      peer.live && now < servers[server].watched_until ? peer.heard_at + tuning::kSilence : kNever;
  if (now >= probe_at && peer.stream->drained()) peer.stream->batch(0);
  Instant next = now < peer.shaky_until ? peer.shaky_until : kNever;
  // A batch that has not left yet cannot be overdue sooner.
  const Instant overdue_at = std::min(peer.stream->overdue_at(), now + tuning::kOverdue);
  if (!peer.stream->drained() && now < overdue_at) next = std::min(next, overdue_at);
  if (probe_at != kNever) next = std::min(next, now < probe_at ? probe_at : now + tuning::kSilence);
  if (peer.too_far) next = std::min(next, now + tuning::kLongestPlanGap);
  timers_.wake(server, peer, next);
}

// A batch is due within a frame gap, and may leave at once.
void Owner::watch_for_answer(ServerIndex server, Instant due) {
  timers_.wake(server, peers_[server], due + std::max<Duration>(0s, tuning::kOverdue - frame_gap));
}

wire::SliceBatch& Owner::batch(ServerIndex server, Instant due) {
  watch_for_answer(server, due);
  return peers_[server].stream->batch(kEntryBytes, due);
}

void Owner::send(Instant now, CapId cap, const Grant& grant) {
  // A large slice costs its cap more for each moment that it is on its way.
  const bool urgent = grant.is_cut || grant.slice > terms.even;
  wire::SliceGrant& entry = *batch(grant.server, urgent ? now : now + frame_gap).add_grants();
  entry.set_cap(cap);
  entry.set_slice(grant.slice);
  entry.set_age_us(micros_since(now, grant.since));
  entry.set_is_cut(grant.is_cut);
  entry.set_is_default(grant.is_default);
  ++stats_.slice_entries;
}

void Owner::send(Instant now, ServerIndex server, const Advice& advice) {
  write(advice, *batch(server, now + frame_gap).add_advice());
  ++stats_.slice_entries;
}

void Owner::send(Instant now, ServerIndex server, const AddressList& answer) {
  if (answer.entries.empty()) return;
  Peer& peer = peers_[server];
  watch_for_answer(server, now + frame_gap);
  write(answer, [&](std::size_t bytes) -> auto& { return peer.stream->batch(bytes, now + frame_gap); });
  ++stats_.slice_entries;
}

void Owner::send(Instant now, ServerIndex server, const Answer& answer) {
  Peer& peer = peers_[server];
  const Instant due = now + frame_gap / 2;
  watch_for_answer(server, due);
  peer.tokens.write(answer, *peer.stream, due);
  if (answer.is_urgent) peer.stream->acknowledge_by(now);
  ++stats_.token_entries;
}

}  // namespace tidegate
