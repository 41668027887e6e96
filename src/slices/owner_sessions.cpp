#include <algorithm>

#include "slices/codec.h"
#include "slices/owner.h"

namespace tidegate {
namespace {

// A server that was this late to answer, had a longer path than the floor is promised on, or lost its lease,
// is shaky for a while.
constexpr Duration kLongOverdue = 120ms;
constexpr Duration kLongestOwedRoundTrip = 50ms;
constexpr Duration kShakyLife = 1500ms;

}  // namespace

void Owner::receive(Instant now, NodeId from, const wire::SliceMessage& message) {
  if (!peers_.knows(message.server())) return;
  const auto server = static_cast<std::uint16_t>(message.server());
  if (message.has_knock() && message.ballot() == ballot_) invite(now, from, message);
  if (read_frame(message, ballot_, peers_[server].session, incoming_))
    receive_frame(now, from, server, incoming_, message.has_frame() ? Spelling::kPlain : Spelling::kPacked);
}

// An invitation changes nothing here. Only a server that holds the named lease now takes it up, so an old or
// replayed knock does no harm.
void Owner::invite(Instant now, NodeId from, const wire::SliceMessage& knock) {
  wire::Envelope envelope;
  wire::Invite& invite = *envelope.mutable_slice()->mutable_invite();
  invite.set_lease(knock.knock().lease());
  invite.set_session(to_micros(now));
  invite.set_roster_version(roster_version_);
  invite.set_packed(knock.knock().reads_packed());
  envelope.mutable_slice()->set_ballot(ballot_);
  envelope.mutable_slice()->set_server(knock.server());
  outbox_.send(from, envelope);
}

void Owner::receive_frame(Instant now, NodeId from, std::uint16_t server, const SliceFrame& frame,
                          Spelling spelling) {
  Peer& peer = peers_[server];
  const Instant offered_at = decode_instant(frame.session);
  if (offered_at > now || (peer.link && frame.session < peer.session)) return;
  if (!peer.link || frame.session > peer.session) {
    if (offered_at <= peer.void_through) return;
    catch_up();
    peer.state = Peer::State::kGreeting;
    peer.session = frame.session;
    peer.link.emplace(std::min<Duration>(now - offered_at, 50ms), spelling);
    peer.greeting.clear();
    peer.welcomed = false;
    peer.clock_seen = kLongAgo;
    peer.clock_seen_at = now;
    plan_opening(now);
  }
  peer.route = from;
  if (frame.server_clock > peer.no_later_than(now)) {
    peer.clock_seen = frame.server_clock;
    peer.clock_seen_at = now;
  }
  peer.link->receive(now, frame, [&](const SliceBatch& batch) { take_batch(now, server, batch); });
  const bool answers_again =
      (peer.overdue && peer.link->overdue_at() > now) || (!peer.prompt() && peer.link->drained());
  wake_peer(server, answers_again ? now : peer.link->next_deadline());
}

void Owner::take_batch(Instant now, std::uint16_t server, const SliceBatch& batch) {
  Peer& peer = peers_[server];
  if (peer.state == Peer::State::kGone) return;
  for (const auto& [holding, owed_for] : batch.holdings) {
    if (is_cap(holding.cap) && peer.greeting.size() < 4 * std::size_t{kMaxGroups})
      peer.greeting.emplace_back(holding).owed_until = now + owed_for;
  }
  if (batch.greeting) take_greeting(now, server, *batch.greeting);
  if (peer.state != Peer::State::kLive) return;
  for (const ReportEntry& entry : batch.reports) {
    if (is_cap(entry.report.cap)) take_report(now, server, entry);
  }
}

void Owner::take_report(Instant now, std::uint16_t server, const ReportEntry& entry) {
  const CapId cap = entry.report.cap;
  const Ask& ask = entry.report.ask;
  if (ask.with == 0) return shard(cap).queue(now, server, entry);
  catch_up();
  shard(cap).open_joint(now, cap);
  shard(cap).queue(now, server, entry);
  catch_up();
  if (ask.lengths.empty()) return;
  Shard& other = shard(ask.with);
  other.open_joint(now, ask.with).expect_handed(now, ask, cap, other.rate_of(ask.with));
  other.schedule(ask.with);
}

void Owner::take_greeting(Instant now, std::uint16_t server, const Greeting& greeting) {
  catch_up();
  Peer& peer = peers_[server];
  if (peer.greeted_at != kLongAgo || open_) {
    for_each_account_held_by(server, [&](Account& books) { books.forget_holding(now, server); });
  }
  for (const Holding& holding : std::exchange(peer.greeting, {})) {
    Account& books = shard(holding.cap).open(now, holding.cap);
    books.adopt(now, server, holding);
    insert(adopted_, books.number());
    shard(holding.cap).schedule(holding.cap);
  }
  peers_.post();
  peer.state = Peer::State::kLive;
  peer.greeted_at = now;
  peer.default_slice = std::min(peers_.default_slice, greeting.default_slice);
  if (greeting.farewell) {
    // It holds nothing, so it needs no grace. Its link stays, to acknowledge this.
    peer.state = Peer::State::kGone;
    peer.lease_ended_by = now - at_least(kGraceLength);
    peer.link->acknowledge_soon(now);
  } else if (open_) {
    welcome(now, server);
  }
  plan_opening(now);
}

void Owner::welcome(Instant now, std::uint16_t server) {
  const Instant since = std::max(now - kWindow, peers_.known_since);
  peers_[server].welcomed = true;
  if (peers_[server].default_slice < peers_.default_slice) {
    AccountSet accounts = adopted_;
    merge(accounts, peers_[server].may_hold);
    for_each_account_in(accounts, [&](Account& books) {
      books.welcome(now, server, since);
      if (books.number() < adopted_.size() && books.fits_since(since)) adopted_.reset(books.number());
    });
  }
  peers_.batch(server).welcome = {peers_.default_slice, age_of(now, since)};
  // A server applies a batch's grants before its welcome, so later grants must go in a later batch.
  peers_[server].link->close_batch();
}

void Owner::take_silence(Instant now, const Silence& silence) {
  if (!peers_.knows(silence.server)) return;
  Peer& peer = peers_[silence.server];
  // A session offered after the proof belongs to a newer lease.
  if (silence.proved_at <= peer.void_through ||
      (peer.link && instant_at_micros(peer.session) > silence.proved_at))
    return;
  catch_up();
  peer.void_through = silence.proved_at;
  peer.link.reset();
  peer.greeting.clear();
  if (peer.state == Peer::State::kGone) return;
  peer.state = Peer::State::kGone;
  peer.overdue = false;
  peer.shaky_until = now + kShakyLife;
  peer.lease_ended_by = silence.lease_ended_by;
  for_each_account_held_by(silence.server, [&](Account& books) { books.reclaim(now, silence.server); });
  plan_opening(now);
}

void Owner::attend(Instant now, std::uint16_t server) {
  Peer& peer = peers_[server];
  if (!peer.link) return;
  // Only traffic shows that a slow path has recovered.
  if (!peer.prompt() && peer.link->drained()) peer.link->batch(0);
  peer.link->flush(now, [&](SliceFrame& frame) {
    frame.session = peer.session;
    write_frame(frame, peer.link->spelling(), ballot_, *outgoing_.mutable_slice());
    outgoing_.mutable_slice()->set_server(server);
    outbox_.send(peer.route, outgoing_);
  });
  if (!peer.prompt() || peer.link->round_trip() > kLongestOwedRoundTrip) peer.shaky_until = now + kShakyLife;
  const Instant overdue_at = peer.link->overdue_at();
  if (const bool overdue = now >= overdue_at; std::exchange(peer.overdue, overdue) != overdue) {
    if (overdue) peer.overdue_since = now;
    if (now - peer.overdue_since > kLongOverdue) peer.shaky_until = now + kShakyLife;
    reconsider_soon(now, server);
  }
  wake_peer(server, std::min(peer.link->next_deadline(), peer.overdue ? kNever : overdue_at));
}

void Owner::wake_peer(std::uint16_t server, Instant at) { peer_timers_.wake(server, peers_[server], at); }

// A server that never greeted may have held anything until its lease ended, and the even share through its
// grace. Waiting for that is simpler than charging for it, and costs time only when a server and an owner
// fail together.
void Owner::plan_opening(Instant now) {
  static_assert(kGraceLength >= kLongestTokenDebt, "the wait must cover an earlier owner's tokens too");
  if (open_) return;
  open_at_ = now;
  for (const std::uint16_t server : peers_.roster()) {
    const Peer& peer = peers_[server];
    if (peer.greeted_at != kLongAgo) continue;
    open_at_ = std::max(
        open_at_, peer.state == Peer::State::kGone ? peer.lease_ended_by + at_least(kGraceLength) : kNever);
  }
}

}  // namespace tidegate
