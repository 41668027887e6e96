#include <algorithm>

#include "slices/codec.h"
#include "slices/owner.h"

namespace tidegate {
namespace {

// A server that was this late to answer, or lost its lease, is shaky for a while.
constexpr Duration kLongOverdue = 120ms;
constexpr Duration kShakyLife = 1500ms;

}  // namespace

void Owner::receive(Instant now, NodeId from, const wire::SliceMessage& message) {
  if (!peers_.knows(message.server())) return;
  if (message.has_knock()) invite(now, from, message);
  if (message.has_frame())
    receive_frame(now, from, static_cast<std::uint16_t>(message.server()), message.frame());
}

// An invitation changes nothing here. Only a server that holds the named lease now takes it up, so an old or
// replayed knock does no harm.
void Owner::invite(Instant now, NodeId from, const wire::SliceMessage& knock) {
  wire::Envelope envelope;
  wire::Invite& invite = *envelope.mutable_slice()->mutable_invite();
  invite.set_lease(knock.knock().lease());
  invite.set_session(to_micros(now));
  invite.set_roster_version(roster_version_);
  send(from, static_cast<std::uint16_t>(knock.server()), envelope);
}

void Owner::receive_frame(Instant now, NodeId from, std::uint16_t server, const wire::SliceFrame& frame) {
  Peer& peer = peers_[server];
  const Instant offered_at = decode_instant(frame.session());
  const Instant server_clock = decode_instant(frame.server_clock_us());
  if (offered_at > now || (peer.link && frame.session() < peer.session)) return;
  if (!peer.link || frame.session() > peer.session) {
    if (offered_at <= peer.void_through) return;
    peer.state = Peer::State::kGreeting;
    peer.session = frame.session();
    peer.link.emplace(std::min<Duration>(now - offered_at, 50ms));
    peer.greeting.clear();
    peer.welcomed = false;
    peer.clock_seen = kLongAgo;
    peer.clock_seen_at = now;
    plan_opening(now);
  }
  peer.route = from;
  if (server_clock > peer.no_later_than(now)) {
    peer.clock_seen = server_clock;
    peer.clock_seen_at = now;
  }
  peer.link->receive(now, frame, [&](const wire::SliceBatch& batch) { take_batch(now, server, batch); });
  const bool answers_again =
      (peer.overdue && peer.link->overdue_at() > now) || (!peer.prompt() && peer.link->drained());
  wake_peer(server, answers_again ? now : peer.link->next_deadline());
}

void Owner::take_batch(Instant now, std::uint16_t server, const wire::SliceBatch& batch) {
  Peer& peer = peers_[server];
  if (peer.state == Peer::State::kGone) return;
  for (const wire::SliceHolding& holding : batch.holdings()) {
    if (is_cap(holding.cap()) && peer.greeting.size() < 4 * std::size_t{kMaxGroups})
      peer.greeting.push_back(decode(now, holding));
  }
  if (batch.has_greeting()) take_greeting(now, server, batch.greeting());
  if (peer.state != Peer::State::kLive) return;
  for (const wire::SliceReport& report : batch.reports()) {
    const CapId cap = report.cap();
    if (!is_cap(cap)) continue;
    Account& books = account(cap);
    if (report.has_released_in_us())
      books.confirm_cut(now, server, now + micros(report.released_in_us()),
                        limits(cap).cap(direction_of(cap)));
    const Report decoded = decode(report);
    books.take_report(now, server, decoded, limits(cap).cap(direction_of(cap)));
    schedule(cap);
    if (const CapId other = decoded.ask.with; other != 0 && !decoded.ask.lengths.empty()) {
      account(other).expect_handed(now, decoded.ask, cap, limits(other).cap(direction_of(other)));
      schedule(other);
    }
  }
}

void Owner::take_greeting(Instant now, std::uint16_t server, const wire::Greeting& greeting) {
  Peer& peer = peers_[server];
  if (peer.greeted_at != kLongAgo || open_) {
    for_each_account_held_by(server, [&](Account& books) { books.forget_holding(now, server); });
  }
  for (const Holding& holding : std::exchange(peer.greeting, {})) {
    account(holding.cap).adopt(now, server, holding);
    insert(adopted_, holding.cap);
    schedule(holding.cap);
  }
  peer.state = Peer::State::kLive;
  peer.greeted_at = now;
  peer.default_slice = std::min(peers_.default_slice, decode_share(greeting.default_slice()));
  if (greeting.farewell()) {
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
    CapSet caps = adopted_;
    merge(caps, peers_[server].may_hold);
    for_each_account_in(caps, [&](CapId cap, Account& books) {
      books.welcome(now, server, since);
      if (cap < adopted_.size() && books.fits_since(since)) adopted_.reset(cap);
    });
  }
  wire::Welcome& welcome = *peers_.batch(server).mutable_welcome();
  welcome.set_default_slice(peers_.default_slice);
  welcome.set_age_us(encode_age(now, since));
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
  peer.link->flush(now, [&](wire::Envelope& envelope) {
    envelope.mutable_slice()->mutable_frame()->set_session(peer.session);
    send(peer.route, server, envelope);
  });
  const Instant overdue_at = peer.link->overdue_at();
  if (const bool overdue = now >= overdue_at; std::exchange(peer.overdue, overdue) != overdue) {
    if (overdue) peer.overdue_since = now;
    if (now - peer.overdue_since > kLongOverdue) peer.shaky_until = now + kShakyLife;
    reconsider_soon(now, server);
  }
  wake_peer(server, std::min(peer.link->next_deadline(), peer.overdue ? kNever : overdue_at));
}

void Owner::wake_peer(std::uint16_t server, Instant at) {
  if (at >= peers_[server].wake_at) return;
  peers_[server].wake_at = at;
  peer_timers_.emplace(at, server);
}

void Owner::send(NodeId route, std::uint16_t server, wire::Envelope& envelope) {
  envelope.mutable_slice()->set_ballot(ballot_);
  envelope.mutable_slice()->set_server(server);
  outbox_.send(route, envelope);
}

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
