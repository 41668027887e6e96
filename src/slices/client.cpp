#include "slices/client.h"

#include <algorithm>

#include "slices/codec.h"
#include "slices/shares.h"

namespace tidegate {
namespace {

constexpr Duration kKnockGap = 15ms;

// Requests for tokens: at most this many a second from a region of up to 96 servers, and as many for each
// server in a larger one. A server may get ahead of its part by kAskBurst.
constexpr std::int64_t kAsksPerSecond = 16'000;
constexpr std::int64_t kAskingServers = 96;
constexpr Duration kAskBurst = 100ms;

// Rather than let packets be dropped, an ask that has waited this long goes beyond that rate, up to 40
// times it. What protects a slow owner then is the link's limit on work in flight.
constexpr Duration kUrgentAsk = 35ms;
constexpr int kUrgentAskFactor = 40;

// A change between tokens and slices wastes some of both, so a passing delay is sat out.
constexpr Duration kFarProof = 1s;

constexpr std::size_t kEntryBytes = 64;

}  // namespace

void SliceClient::set_region(Instant now, const Region& region) {
  roster_version_ = region.roster_version;
  default_slice_ = default_slice(region);
  ask_gap_ =
      Duration{1s} * std::min<std::int64_t>(std::ssize(region.servers), kAskingServers) / kAsksPerSecond;
  tenure_.even = even_share(region);
  tenure_.grace_share = std::min(tenure_.grace_share, tenure_.even);
  tenure_.alone = alone_share(region);
  tenure_.min_cap = region.min_cap;
  // A lower default is safe at once. A higher one must come from the owner.
  if (policer_.default_slice() > default_slice_) policer_.set_default_slice(now, default_slice_, now);
  update_tenure(now);
}

void SliceClient::set_standing(Instant now, const Standing& standing) {
  if (standing.lease != standing_.lease || standing.ballot != standing_.ballot) end_session(now);
  // The owner answers along the route that it last heard from.
  if (session_ && standing.via != standing_.via) session_->link.batch(0);
  standing_ = standing;
  update_tenure(now);
}

void SliceClient::receive(Instant now, const wire::SliceMessage& message) {
  if (message.server() != self_.index || now >= standing_.lease_until) return;
  if (message.has_invite() && message.ballot() == standing_.ballot) accept(now, message.invite());
  if (!session_ || !read_frame(message, standing_.ballot, session_->number, incoming_) ||
      incoming_.session != session_->number)
    return;
  if (incoming_.acknowledged >= session_->greeting) session_->greeting = 0;
  session_->link.receive(now, incoming_, [&](const SliceBatch& batch) { apply(now, batch); });
}

void SliceClient::tick(Instant now) {
  if (now >= standing_.lease_until) {
    session_.reset();
    next_knock_ = kNever;
  }
  if (session_) {
    add_reports(now);
    flush(now);
  } else if (now >= next_knock_) {
    first_knock_ = std::min(first_knock_, now);
    next_knock_ = now + kKnockGap;
    knock();
  }
}

Instant SliceClient::next_deadline() const {
  if (!session_) return next_knock_;
  Instant news = kNever;
  if (may_report()) {
    news = policer_.has_reports() ? kLongAgo : next_ask_at();
  }
  return std::min(news, session_->link.next_deadline());
}

bool SliceClient::ready(Instant now) const {
  const Rung rung = policer_.rung(now);
  return rung == Rung::kHeadless || (welcomed_ && rung != Rung::kAlone);
}

void SliceClient::leave(Instant now) {
  if (std::exchange(leaving_, true)) return;
  policer_.forfeit(now);
  welcomed_ = false;
  update_tenure(now);
  next_knock_ = kNever;
  if (!session_) return;
  session_->link.close_batch();
  greet(now);
  flush(now);
}

void SliceClient::rejoin(Instant now) {
  if (std::exchange(leaving_, false)) end_session(now);
}

bool SliceClient::has_left() const { return leaving_ && (!session_ || session_->link.drained()); }

void SliceClient::update_tenure(Instant now) {
  if (standing_.lease == held_lease_) {
    tenure_.lease_until = standing_.lease_until;
    tenure_.grace_until = standing_.lease_until + kGraceLength;
  }
  tenure_.vouched_until = standing_.vouched_until;
  tenure_.headless_until = standing_.headless_until;
  tenure_.pledged_until = standing_.pledged_until;
  policer_.set_tenure(now, leaving_ ? Tenure{} : tenure_);
}

void SliceClient::end_session(Instant now) {
  session_.reset();
  first_knock_ = kNever;
  next_knock_ = leaving_ ? kNever : now;
}

void SliceClient::accept(Instant now, const wire::Invite& invite) {
  if (session_ || leaving_ || invite.lease() != standing_.lease || invite.roster_version() != roster_version_)
    return;
  if (held_lease_ != standing_.lease) {
    // The owner may have taken back anything of the old lease by the time that it reads the greeting.
    policer_.forfeit(now);
    held_lease_ = standing_.lease;
    welcomed_ = false;
  }
  tenure_.grace_share = tenure_.even;
  update_tenure(now);
  session_.emplace(invite.session(), Link{std::clamp<Duration>(now - first_knock_, 0s, 50ms),
                                          invite.packed() ? Spelling::kPacked : Spelling::kPlain});
  next_knock_ = kNever;
  greet(now);
}

void SliceClient::greet(Instant now) {
  for (const Holding& holding : policer_.meet_owner(now)) {
    const Duration owed_for = std::max<Duration>(0s, wait_for(now, holding.owed_until));
    session_->link.batch(kEntryBytes).holdings.push_back({holding, owed_for});
    ++stats_.demand_entries;
  }
  session_->link.batch(kEntryBytes).greeting = {policer_.default_slice(), leaving_};
  session_->greeting = session_->link.last_sequence();
}

void SliceClient::apply(Instant now, const SliceBatch& batch) {
  if (leaving_) return;
  for (const GrantEntry& grant : batch.grants) apply(now, grant);
  if (batch.welcome) {
    // This server may know of a larger roster than the owner does.
    const Share slice = std::min(batch.welcome->default_slice, default_slice_);
    policer_.set_default_slice(now, slice, now - batch.welcome->age);
    welcomed_ = true;
  }
  for (const TokensEntry& entry : batch.tokens) {
    if (is_cap(entry.cap)) policer_.add_tokens(now, entry.cap, entry.tokens);
  }
}

void SliceClient::apply(Instant now, const GrantEntry& grant) {
  if (!is_cap(grant.cap)) return;
  Terms terms = grant.terms;
  if (terms.regime == Regime::kQuiet) terms.slice = std::min(terms.slice, policer_.default_slice());
  if (policer_.limits(group_of(grant.cap)).mode != Mode::kLoose) terms.overdraft = 0;
  const double before = policer_.usable_fraction(now, grant.cap);
  const Instant free_from = policer_.set_terms(now, grant.cap, terms, now - grant.age);
  if (grant.reply == Reply::kIfSilent) policer_.suspect_move(now, grant.cap);
  if (grant.reply != Reply::kRelease) return;
  const Rate cap = policer_.limits(group_of(grant.cap)).cap(direction_of(grant.cap));
  const double released = (before - to_fraction(terms.slice)) * static_cast<double>(cap.bits_per_second) / 8;
  add_report(policer_.report(now, grant.cap), news_due(now, released, terms.regime >= Regime::kFull))
      .released_in = wait_for(now, free_from);
}

// Before the welcome brings the default slice, every cap with traffic looks short.
bool SliceClient::may_report() const { return welcomed_ && !session_->link.congested(); }

void SliceClient::add_reports(Instant now) {
  while (may_report()) {
    if (now >= next_ask_at() && (!policer_.has_reports() || policer_.asks_come_first())) {
      add_ask(now);
    } else if (policer_.has_reports()) {
      add_news(now);
    } else {
      return;
    }
  }
}

void SliceClient::add_news(Instant now) {
  const Report report = policer_.next_report(now);
  if (report.cap == 0) return;
  // Without a slice of its own, a server does not hear when the cap fills.
  const Terms& terms = policer_.terms(report.cap);
  const bool full = terms.slice == 0 || terms.regime == Regime::kQuiet || terms.regime >= Regime::kFull;
  add_report(report, report.late_bytes > 0 ? now : news_due(now, report.change, full));
}

void SliceClient::add_ask(Instant now) {
  const Report report = policer_.next_ask(now, asks_paid_until_ > now + kAskBurst / 4);
  if (report.cap == 0) return;
  asks_paid_until_ = std::clamp(asks_paid_until_ + ask_gap_, now + ask_gap_, now + 2 * kAskBurst);
  urgent_asks_paid_until_ = std::max(urgent_asks_paid_until_, now) + ask_gap_ / kUrgentAskFactor;
  add_report(report, now);
}

ReportEntry& SliceClient::add_report(const Report& report, Instant due) {
  ++(report.ask.lengths.empty() ? stats_.demand_entries : stats_.token_requests);
  return session_->link.batch(kEntryBytes + 3 * (report.ask.lengths.size() + report.ask.places.size()), due)
      .reports.emplace_back(report);
}

void SliceClient::flush(Instant now) {
  if (session_->link.slow_round_trip() < kLongestTokenRoundTrip) owner_near_at_ = now;
  policer_.set_owner_far(now > owner_near_at_ + kFarProof);
  session_->link.set_tardiness(policer_.tardiness());
  session_->link.flush(now, [&](SliceFrame& frame) {
    frame.session = session_->number;
    frame.names_session = !greeted();
    frame.server_clock = now;
    write_frame(frame, session_->link.spelling(), standing_.ballot, *outgoing_.mutable_slice());
    send();
  });
}

void SliceClient::knock() {
  wire::SliceMessage& message = *outgoing_.mutable_slice();
  message.set_ballot(standing_.ballot);
  message.mutable_knock()->set_lease(standing_.lease);
  message.mutable_knock()->set_reads_packed(true);
  send();
}

void SliceClient::send() {
  outgoing_.mutable_slice()->set_server(self_.index);
  if (standing_.ballot != 0) outbox_.send(standing_.via.value_or(owner_of(standing_.ballot)), outgoing_);
}

// An ask is made as late as it can leave, so that it covers as many packets as possible.
Instant SliceClient::next_ask_at() const {
  const Instant since = policer_.asking_since();
  if (since == kNever) return kNever;
  const Instant allowed = std::min(asks_paid_until_ - kAskBurst,
                                   std::max(since + kUrgentAsk, urgent_asks_paid_until_ - kAskBurst));
  return std::max(allowed, session_->link.next_departure());
}

}  // namespace tidegate
