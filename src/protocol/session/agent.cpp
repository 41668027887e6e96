#include "session/agent.h"

#include <algorithm>

#include "ledger/shares.h"

namespace tidegate {
namespace {

constexpr Duration kConfirmationPoll = 100us;

}  // namespace

void Agent::set_region(Instant now, const Region& region) {
  roster_version_ = region.roster_version;
  default_slice_ = default_slice(region);
  frame_gap_ = frame_gap_of(region);
  servers_ = std::max<std::size_t>(1, region.servers.size());
  ladder_.even = even_share(region);
  ladder_.grace_share = std::min(ladder_.grace_share, ladder_.even);
  ladder_.alone = alone_share(region);
  ladder_.min_cap = region.min_cap;
  // A lower default is safe at once. A higher one must come from the owner.
  GateTable& gates = policer_.gates();
  if (gates.default_slice() > default_slice_) gates.set_default_slice(now, default_slice_, now);
  update_ladder(now);
}

void Agent::set_lease_terms(Instant now, const LeaseTerms& terms) {
  if (terms.lease != terms_.lease || terms.ballot != terms_.ballot) end_session(now);
  // The owner answers along the route that it last heard from.
  if (session_ && terms.via != terms_.via) session_->stream.batch(0);
  if (session_ && terms.short_lease != terms_.short_lease)
    session_->stream.batch(kEntryBytes).set_short_lease(terms.short_lease);
  terms_ = terms;
  update_ladder(now);
}

void Agent::receive(Instant now, const wire::SliceMessage& message) {
  if (message.server() != self_.index || now >= terms_.lease_until) return;
  if (message.has_invite() && message.channel() == terms_.ballot) accept(now, message.invite());
  if (!session_ || !message.has_frame() || message.channel() != channel_of(terms_.ballot, session_->number))
    return;
  if (message.frame().acknowledged() >= session_->greeting) session_->greeting = 0;
  session_->stream.receive(now, message.frame(),
                           [&](const wire::SliceBatch& batch, Instant) { apply(now, batch); });
  session_->brake.set_terms(servers_, terms_.round_trip);
  session_->brake.acknowledge(now, session_->stream.acknowledged());
  session_->stream.set_backlog(session_->brake.backlog());
  session_->braked = session_->brake.room(now) == 0;
}

void Agent::tick(Instant now) {
  if (now >= terms_.lease_until) {
    end_session(now);
    next_knock_ = kNever;
  }
  if (session_) {
    if (now >= session_->confirm_at) confirm(now);
    if (now >= news_due()) add_news(now);
    flush(now);
  } else if (now >= next_knock_) {
    first_knock_ = std::min(first_knock_, now);
    next_knock_ = now + std::max(tuning::kKnockGap, frame_gap_);
    outgoing_.mutable_slice()->set_channel(terms_.ballot);
    outgoing_.mutable_slice()->mutable_knock()->set_lease(terms_.lease);
    send();
  }
}

Instant Agent::next_deadline() const {
  return session_ ? std::min({news_due(), session_->confirm_at, session_->stream.next_deadline()})
                  : next_knock_;
}

bool Agent::ready(Instant now) const {
  const LeaseState state = policer_.gates().ladder().state(now);
  return state == LeaseState::kHeadless || (welcomed_ && state != LeaseState::kAlone);
}

void Agent::leave(Instant now) {
  if (std::exchange(leaving_, true)) return;
  policer_.gates().forfeit(now);
  welcomed_ = false;
  update_ladder(now);
  next_knock_ = kNever;
  if (!session_) return;
  session_->welcomed = false;
  session_->unconfirmed_cuts.clear();
  session_->farewell_due = true;
  confirm(now);
  flush(now);
}

void Agent::rejoin(Instant now) {
  if (std::exchange(leaving_, false)) end_session(now);
}

bool Agent::has_left() const {
  return leaving_ && (!session_ || (!session_->farewell_due && session_->stream.drained()));
}

void Agent::update_ladder(Instant now) {
  if (terms_.lease == held_lease_) {
    ladder_.lease_until = terms_.lease_until;
    ladder_.grace_until = terms_.lease_until + kGraceLength;
  }
  if (terms_.short_lease == held_short_lease_) ladder_.short_lease_until = terms_.short_lease_until;
  ladder_.vouched_until = terms_.vouched_until;
  ladder_.headless_until = terms_.headless_until;
  policer_.gates().set_ladder(now, leaving_ ? Ladder{} : ladder_);
}

void Agent::end_session(Instant now) {
  if (session_) policer_.tokens().reset();
  session_.reset();
  first_knock_ = kNever;
  next_knock_ = leaving_ ? kNever : now;
}

void Agent::accept(Instant now, const wire::Invite& invite) {
  if (session_ || leaving_ || invite.lease() != terms_.lease || invite.roster_version() != roster_version_)
    return;
  if (held_lease_ != terms_.lease) {
    // The owner may have taken back anything of the old lease by the time that it reads the greeting.
    policer_.gates().forfeit(now);
    held_lease_ = terms_.lease;
    welcomed_ = false;
  }
  // An earlier owner may have given that part to others, and this one would confirm it.
  policer_.gates().forfeit_lapsed(now);
  ladder_.grace_share = ladder_.even;
  update_ladder(now);
  if (!policer_.is_settled()) return;  // The next knock brings another invitation.
  policer_.gates().set_pool_far(never_holds_);
  session_.emplace(invite.session(),
                   OrderedStream{std::clamp<Duration>(now - first_knock_, 0s, tuning::kOverdue), frame_gap_});
  next_knock_ = kNever;
  greet(now);
}

void Agent::greet(Instant now) {
  for (const Holding& holding : policer_.gates().holdings(now)) {
    write(now, holding, *session_->stream.batch(kEntryBytes).add_holdings());
    ++stats_.demand_entries;
  }
  wire::SliceBatch& batch = session_->stream.batch(kEntryBytes);
  batch.set_short_lease(terms_.short_lease);
  wire::Greeting& greeting = *batch.mutable_greeting();
  greeting.set_default_slice(policer_.gates().default_slice());
  greeting.set_farewell(leaving_);
  greeting.set_takes_no_tokens(never_holds_);
  session_->greeting = session_->stream.last_sequence();
}

void Agent::apply(Instant now, const wire::SliceBatch& batch) {
  if (leaving_) return;
  GateTable& gates = policer_.gates();
  for (const wire::SliceGrant& grant : batch.grants()) apply(now, grant);
  if (batch.has_welcome()) {
    // This server may know of a larger roster than the owner does.
    const Share slice = std::min(granted_share(batch.welcome().default_slice()), default_slice_);
    gates.set_default_slice(now, slice, now - micros(batch.welcome().age_us()));
    welcomed_ = session_->welcomed = true;
  }
  for (const wire::SliceAdvice& advice : batch.advice()) {
    if (is_cap(advice.cap())) gates.advise(now, read(advice));
  }
  if (batch.has_short_lease() && batch.short_lease() == terms_.short_lease) {
    held_short_lease_ = terms_.short_lease;
    update_ladder(now);
  }
  if (batch.has_too_far()) gates.set_pool_far(batch.too_far());
  session_->tokens.read_answers(now, batch, [&](const Answer& answer) { policer_.take(now, answer); });
}

void Agent::apply(Instant now, const wire::SliceGrant& grant) {
  if (!is_cap(grant.cap())) return;
  GateTable& gates = policer_.gates();
  const Instant free_from = gates.grant(now, grant.cap(), granted_share(grant.slice()),
                                        now - micros(grant.age_us()), grant.is_default());
  if (!grant.is_cut()) return;
  if (gates.find(grant.cap())->allowance.is_cutting()) {
    session_->unconfirmed_cuts.push_back(grant.cap());
    session_->confirm_at = std::min(session_->confirm_at, now + kConfirmationPoll);
  } else {
    add(gates.report(now, grant.cap())).set_released_in_us(micros_until(now, free_from));
  }
}

void Agent::confirm(Instant now) {
  GateTable& gates = policer_.gates();
  std::erase_if(session_->unconfirmed_cuts, [&](CapId cap) {
    const Allowance& allowance = gates.open(now, cap).allowance;
    if (allowance.is_cutting()) return false;
    add(gates.report(now, cap)).set_released_in_us(micros_until(now, allowance.owed_until()));
    return true;
  });
  if (session_->farewell_due && policer_.is_settled()) {
    session_->farewell_due = false;
    session_->stream.close_batch();
    greet(now);
  }
  const bool waits = session_->farewell_due || !session_->unconfirmed_cuts.empty();
  session_->confirm_at = waits ? now + kConfirmationPoll : kNever;
}

// Before the welcome brings the default slice, every cap with traffic looks short.
Instant Agent::news_due() const {
  if (!session_->welcomed || session_->stream.congested()) return kNever;
  const TokenClient& tokens = policer_.tokens();
  Instant due = kNever;
  // Until its receipt comes, a token keeps its pool from being cut. Most find a frame of asks to ride on.
  if (tokens.has_receipts()) due = tokens.receipts_since() + frame_gap();
  if (!session_->braked && (tokens.has_asks() || policer_.gates().has_reports()))
    due = std::min(due, next_news_);
  // News rides on any frame that is leaving.
  return due == kNever ? kNever : std::min(due, session_->stream.next_departure());
}

Duration Agent::frame_gap() const {
  return std::max(frame_gap_, session_->brake.backlog() / tuning::kFramesPerBacklog);
}

void Agent::add_news(Instant now) {
  OrderedStream& stream = session_->stream;
  TokenClient& tokens = policer_.tokens();
  GateTable& gates = policer_.gates();
  const Duration gap = std::max(frame_gap(), stream.round_trip() / tuning::kFramesPerRoundTrip);
  const Instant used_by = std::max(tokens.last_use(), now - kWindow);
  tokens.take_receipts([&](const Receipt& receipt) { session_->tokens.write(receipt, used_by, stream); });
  const std::size_t room = session_->brake.room(now);
  std::size_t asks = 0;
  std::size_t reports = 0;
  const auto work = [&] { return asks + tuning::kAsksForReport * reports; };
  while (!stream.congested() && work() < room && (gates.has_reports() || tokens.has_asks())) {
    if (gates.has_reports()) {
      if (const std::optional<Report> report = gates.next_report(now)) {
        add(*report);
        ++reports;
      }
    }
    if (!tokens.has_asks()) continue;
    const std::vector<Ticket> late = tokens.ask(now, gap, room, [&](const Ask& ask) {
      TokenCodec::write(ask, stream);
      ++asks;
    });
    for (const Ticket ticket : late) policer_.evict(now, ticket);
  }
  stats_.token_requests += asks;
  session_->brake.count(now, stream.last_sequence(), work());
  session_->braked = work() >= room;

  if (stream.next_departure() <= now) next_news_ = now + gap;
  policer_.set_answer_time(stream.slow_round_trip() + gap);
}

wire::SliceReport& Agent::add(const Report& report) {
  wire::SliceReport& entry = *session_->stream.batch(kEntryBytes).add_reports();
  write(report, entry);
  ++stats_.demand_entries;
  return entry;
}

void Agent::flush(Instant now) {
  session_->stream.set_path(terms_.round_trip);
  session_->stream.flush(now, [&](wire::SliceFrame& frame) {
    wire::SliceMessage& message = *outgoing_.mutable_slice();
    message.set_channel(channel_of(terms_.ballot, session_->number));
    greeted() ? frame.clear_session() : frame.set_session(session_->number);
    message.mutable_frame()->Swap(&frame);
    send();
    message.mutable_frame()->Swap(&frame);
  });
}

void Agent::send() {
  outgoing_.mutable_slice()->set_server(self_.index);
  if (terms_.ballot != 0) outbox_.send(terms_.via.value_or(owner_of(terms_.ballot)), outgoing_);
}

}  // namespace tidegate
