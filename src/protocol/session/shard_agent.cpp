#include "session/shard_agent.h"

#include <algorithm>
#include <utility>

#include "ledger/shares.h"

namespace tidegate {
namespace {

constexpr Duration kConfirmationPoll = 100us;

[[nodiscard]] std::optional<AddressList> take_list(Instant now, Gate& gate) {
  if (!std::exchange(gate.list_due, false) || gate.addresses == nullptr) return std::nullopt;
  return gate.addresses->list(now);
}

}  // namespace

ShardAgent::ShardAgent(Shard shard, const AgentParts& parts)
    : shard_(shard),
      never_holds_(parts.never_holds),
      policer_(parts.policer),
      ladder_(parts.ladder),
      terms_(parts.ladder.terms()),
      links_(parts.links),
      stats_(parts.stats),
      knocker_(parts.knocker) {}

void ShardAgent::set_region(const Region& region) {
  roster_version_ = region.roster_version;
  default_slice_ = default_slice(region);
  frame_gap_ = frame_gap_of(region);
  servers_ = std::max<std::size_t>(1, region.servers.size());
}

void ShardAgent::follow_owners_roster(Instant now) {
  if (session_ && session_->owners_roster == roster_version_) ladder_.agree_on_roster(now, shard_.id);
}

void ShardAgent::prepare_for(Instant now, const LeaseTerms& terms) {
  const OwnerRoute last = std::exchange(owner_, terms.owner(shard_.id));
  const bool resumes = !session_ && now >= terms_.lease_until && now < terms.lease_until;
  if (terms.lease != terms_.lease || owner_.ballot != last.ballot || resumes) end_session(now);
  if (!session_) return;
  follow_route();
  // The owner answers along the route that it last heard from.
  if (owner_.via != last.via) session_->stream.batch(0);
  if (terms.short_lease == terms_.short_lease) {
    policer_.tokens().prolong(now, shard_.id, terms.short_lease_until);
  } else {
    session_->stream.batch(kEntryBytes).set_short_lease(terms.short_lease);
  }
}

void ShardAgent::receive(Instant now, const wire::SliceBundle& bundle, const wire::SliceMessage& message) {
  if (message.has_invite() && message.channel() == owner_.ballot) accept(now, message.invite());
  if (!session_ || !message.has_frame() || message.channel() != session_->stream.channel()) return;
  OrderedStream& stream = session_->stream;
  if (message.frame().acknowledged() >= session_->greeting) {
    session_->greeting = 0;
    stream.name_session(std::nullopt);
  }
  stream.receive(now, bundle, message.frame(),
                 [&](const wire::SliceBatch& batch, Instant) { apply(now, batch); });
  // An allocator's shards may share one thread's time.
  session_->window.set_terms(servers_ * std::max<std::size_t>(1, stream.link().busy_streams()),
                             owner_.round_trip, frame_gap_);
  stream.set_backlog(backlog());
  session_->window.acknowledge(now, stream.acknowledged());
  session_->window_is_full = session_->window.room(now) == 0;
}

void ShardAgent::tick(Instant now) {
  if (now >= terms_.lease_until) {
    end_session(now);
    knocker_.forget(shard_.id);
  }
  if (session_ && now >= session_->confirm_at) confirm(now);
  offer_news(now);
}

void ShardAgent::offer_news(Instant now) {
  if (session_ && now >= news_due()) add_news(now);
}

Instant ShardAgent::next_deadline() const {
  return session_ ? std::min(news_due(), session_->confirm_at) : kNever;
}

void ShardAgent::add_holdings(Instant now, wire::Knock& knock) {
  if (!most_held_ && policer_.is_settled(shard_.id)) most_held_ = policer_.gates().most_held(now, shard_.id);
  if (!most_held_) return;
  knock.set_most_held(most_held_->share);
  knock.set_tokens_paid_in_us(std::max(0, micros_until(now, most_held_->tokens_paid_by)));
}

void ShardAgent::say_farewell(Instant now) {
  knocker_.forget(shard_.id);
  if (!session_) return;
  session_->welcomed = false;
  session_->unconfirmed_cuts.clear();
  session_->farewell_due = true;
  confirm(now);
}

bool ShardAgent::has_said_farewell() const {
  return !session_ || (!session_->farewell_due && session_->stream.drained());
}

void ShardAgent::end_session(Instant now) {
  if (session_) policer_.tokens().reset(shard_.id);
  session_.reset();
  most_held_.reset();
  if (!ladder_.is_leaving()) knocker_.want(now, shard_.id);
}

void ShardAgent::accept(Instant now, const wire::Invite& invite) {
  if (session_ || ladder_.is_leaving() || invite.lease() != terms_.lease ||
      invite.roster_version() != roster_version_)
    return;
  // An owner that divides the caps otherwise would not be told of all that this server holds of its caps.
  if (invite.last_shard() + 1 != shard_.map.count) return;
  ladder_.meet_owner(now, shard_.id);
  if (!policer_.is_settled(shard_.id)) return;  // The next knock brings another invitation.
  policer_.gates().set_pool_far(shard_.id, never_holds_);
  const Duration round_trip =
      std::clamp<Duration>(knocker_.note_session(now, shard_.id), 0s, tuning::kOverdue);
  Link& link = links_.open(owner_of(owner_.ballot), round_trip, frame_gap_);
  session_.emplace(link, shard_.id, channel_of(owner_.ballot, invite.session()));
  session_->stream.name_session(invite.session());
  follow_route();
  greet(now);
}

void ShardAgent::follow_route() {
  Link& link = session_->stream.link();
  link.set_route(owner_.via.value_or(owner_of(owner_.ballot)));
  link.path().set_clear_round_trip(owner_.round_trip);
}

void ShardAgent::greet(Instant now) {
  for (const Holding& holding : policer_.gates().holdings(now, shard_.id)) {
    write(now, holding, *session_->stream.batch(kEntryBytes).add_holdings());
    ++stats_.demand_entries;
  }
  wire::SliceBatch& batch = session_->stream.batch(kEntryBytes);
  batch.set_short_lease(terms_.short_lease);
  wire::Greeting& greeting = *batch.mutable_greeting();
  greeting.set_default_slice(policer_.gates().default_slice(shard_.id));
  greeting.set_farewell(ladder_.is_leaving());
  greeting.set_takes_no_tokens(never_holds_);
  greeting.set_process(policer_.gates().queued().process());
  session_->greeting = session_->stream.last_sequence();
}

void ShardAgent::apply(Instant now, const wire::SliceBatch& batch) {
  if (ladder_.is_leaving()) return;
  GateTable& gates = policer_.gates();
  for (const wire::SliceGrant& grant : batch.grants()) apply(now, grant);
  if (batch.has_welcome()) {
    // This server may know of a larger roster than the owner does.
    const Share slice = std::min(granted_share(batch.welcome().default_slice()), default_slice_);
    gates.set_default_slice(now, shard_.id, slice, now - micros(batch.welcome().age_us()));
    ladder_.note_welcome(shard_.id);
    session_->welcomed = true;
  }
  for (const wire::SliceAdvice& advice : batch.advice()) {
    if (shard_.has(advice.cap())) gates.advise(now, read(advice));
  }
  for (const wire::AddressRates& piece : batch.addresses()) {
    if (shard_.has(piece.cap())) gates.take_answer(now, read(piece));
  }
  if (batch.has_short_lease()) ladder_.confirm_short_lease(now, shard_.id, batch.short_lease());
  if (batch.roster_version() != 0) {
    session_->owners_roster = batch.roster_version();
    follow_owners_roster(now);
  }
  if (batch.has_too_far()) gates.set_pool_far(shard_.id, batch.too_far());
  session_->tokens.read_answers(now, batch, [&](const Answer& answer) {
    // A new owner that cannot hear this server reuses the pools once the short lease is over.
    policer_.take(now, shard_.id, answer, terms_.short_lease_until);
  });
}

void ShardAgent::apply(Instant now, const wire::SliceGrant& grant) {
  if (!shard_.has(grant.cap())) return;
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

void ShardAgent::confirm(Instant now) {
  GateTable& gates = policer_.gates();
  std::erase_if(session_->unconfirmed_cuts, [&](CapId cap) {
    const Allowance& allowance = gates.open(now, cap).allowance;
    if (allowance.is_cutting()) return false;
    add(gates.report(now, cap)).set_released_in_us(micros_until(now, allowance.owed_until()));
    return true;
  });
  if (session_->farewell_due && policer_.is_settled(shard_.id)) {
    session_->farewell_due = false;
    session_->stream.close_batch();
    greet(now);
  }
  const bool waits = session_->farewell_due || !session_->unconfirmed_cuts.empty();
  session_->confirm_at = waits ? now + kConfirmationPoll : kNever;
}

// Before the welcome brings the default slice, every cap with traffic looks short.
Instant ShardAgent::news_due() const {
  if (!session_->welcomed || session_->stream.congested()) return kNever;
  const TokenClient& tokens = policer_.tokens();
  Instant due = kNever;
  // Until its receipt comes, a token keeps its pool from being cut. Most find a frame of asks to ride on.
  if (const Instant since = tokens.receipts_since(shard_.id); since != kNever) due = since + frame_gap();
  if (!session_->window_is_full && (tokens.has_asks(shard_.id) || policer_.gates().has_reports(shard_.id)))
    due = std::min(due, session_->stream.link().next_news);
  // News rides on any frame that is leaving.
  return due == kNever ? kNever : std::min(due, session_->stream.link().next_departure());
}

// How much longer a frame takes than a heartbeat, which no slice message holds up.
Duration ShardAgent::backlog() const {
  return std::max<Duration>(0s, session_->stream.round_trip() - owner_.round_trip);
}

Duration ShardAgent::frame_gap() const {
  return std::max(session_->stream.link().frame_gap(), backlog() / tuning::kFramesPerBacklog);
}

void ShardAgent::add_news(Instant now) {
  OrderedStream& stream = session_->stream;
  TokenClient& tokens = policer_.tokens();
  GateTable& gates = policer_.gates();
  const Duration gap = std::max(frame_gap(), stream.round_trip() / tuning::kFramesPerRoundTrip);
  const Instant used_by = std::max(tokens.last_use(shard_.id), now - kWindow);
  tokens.take_receipts(shard_.id,
                       [&](const Receipt& receipt) { session_->tokens.write(receipt, used_by, stream); });
  const std::size_t room = session_->window.room(now);
  std::size_t asks = 0;
  std::size_t reports = 0;
  const auto work = [&] { return asks + reports; };
  while (!stream.congested() && work() < room &&
         (gates.has_reports(shard_.id) || tokens.has_asks(shard_.id))) {
    if (gates.has_reports(shard_.id)) {
      const GateTable::News news = gates.next_report(now, shard_.id);
      if (news.report) add(*news.report);
      if (news.addresses) add(*news.addresses);
      reports += (news.report ? 1 : 0) + (news.addresses ? 1 : 0);
    }
    if (!tokens.has_asks(shard_.id)) continue;
    const std::vector<Ticket> late = tokens.ask(now, shard_.id, gap, room, [&](const Ask& ask) {
      TokenCodec::write(ask, stream);
      for (const Ask::Part& part : ask.parts) {
        if (const std::optional<AddressList> list = take_list(now, *gates.find(part.cap))) add(*list);
      }
      ++asks;
    });
    for (const Ticket ticket : late) policer_.evict(now, ticket);
  }
  stats_.token_requests += asks;
  session_->window.count(stream.last_sequence(), work());
  session_->window_is_full = work() >= room;

  if (stream.link().next_departure() <= now) stream.link().next_news = now + gap;
  policer_.set_answer_time(shard_.id, stream.slow_round_trip() + gap);
}

wire::SliceReport& ShardAgent::add(const Report& report) {
  wire::SliceReport& entry = *session_->stream.batch(kEntryBytes).add_reports();
  write(report, entry);
  ++stats_.demand_entries;
  return entry;
}

void ShardAgent::add(const AddressList& list) {
  write(list, [&](std::size_t bytes) -> auto& { return session_->stream.batch(bytes); });
  ++stats_.demand_entries;
}

}  // namespace tidegate
