#include "session/lenders.h"

#include <algorithm>

namespace tidegate {

void Lenders::end_session() {
  owner_ = {.channel = owner_.channel + 1};
  errands_.clear();
  answers_.clear();
  last_errand_ = 0;
  for (const auto& host : hosts_) {
    if (!host) continue;
    for (auto& [ask, errand] : host->unanswered) errand = 0;
  }
}

void Lenders::ask(Instant now, const Ask& ask) {
  ++last_errand_;
  Errand& errand = errands_[last_errand_] = {ask, {.ask = last_errand_, .fit = Fit::kRoom, .until = kNever}};
  for (std::size_t i = 0; i < ask.parts.size(); ++i) {
    const Gate& gate = *policer_.gates().find(ask.parts[i].cap);
    const Host host = reach(now, gate.host);
    auto* leg = std::ranges::find(errand.legs, host, &Leg::lender);
    if (leg == errand.legs.end()) leg = &errand.legs.emplace_back(Leg{host});
    leg->parts |= 1U << i;
    leg->is_full |= gate.fairness.full;
    if (host == kAtOwner) continue;
    Ask::Part& part = errand.ask.parts[i];
    part.has_slice = gate.allowance.slice() > 0;
    part.is_reported =
        (gate.has_own_slice && part.has_slice) || gate.told.arrivals() >= tuning::kDenseArrivals;
  }
  advance(now, last_errand_);
}

void Lenders::send_receipts(Instant now, Duration owner_gap) {
  const std::uint32_t age_us = micros_since(now, policer_.tokens().last_use());
  policer_.tokens().take_receipts([&](const Receipt& receipt) {
    const auto errand = errands_.find(receipt.ask);
    if (errand == errands_.end()) return;
    for (const Leg& leg : errand->second.legs) hand_back(now, leg, receipt.used, age_us, owner_gap);
    errands_.erase(errand);
  });
}

void Lenders::take_from_owner(Instant now, const wire::SliceBatch& batch) {
  usual_round_trip_ = owner_.link->round_trip();
  owner_.tokens.read_answers(now, batch, [&](const Answer& answer) { take(now, kAtOwner, answer); });
  deliver(now);
}

void Lenders::receive(Instant now, NodeId from, const wire::SliceMessage& message) {
  const wire::HostRoute& route = message.to_host();
  const bool direct = from.role == Role::kServer;
  if (message.server() != self_.index || route.host() >= hosts_.size() ||
      (direct && from.index != route.host()))
    return;
  const auto host = static_cast<Host>(route.host());
  if (!hosts_[host] || hosts_[host]->link == nullptr || hosts_[host]->channel != message.channel()) return;
  Remote& remote = *hosts_[host];
  // Answers of two of the host's sessions must never mix: they are numbered by the steps between them.
  if (route.host_session() == 0 ||
      (remote.host_session != 0 && remote.host_session != route.host_session())) {
    give_up(now, host);
    return deliver(now);
  }
  remote.host_session = route.host_session();
  remote.gap =
      std::min(std::max(micros(route.gap_us()), remote.link->round_trip() / tuning::kFramesPerRoundTrip),
               tuning::kLongestHold);
  if (direct && route.heard_directly()) remote.relayed = false;
  remote.link->receive(now, message.frame(), [&](const wire::SliceBatch& batch, bool) {
    for (const wire::SliceAdvice& entry : batch.advice()) {
      const Gate* const gate = is_cap(entry.cap()) ? policer_.gates().find(entry.cap()) : nullptr;
      if (gate == nullptr || gate->host != host) continue;
      Advice advice = read(entry);
      advice.slice_is_all = gate->slice_is_all;
      policer_.gates().advise(now, advice);
    }
    remote.tokens.read_answers(now, batch, [&](Answer answer) {
      answer.debt = {};  // The host tells a new owner itself.
      take(now, host, answer);
    });
  });
  policer_.set_hosts_answer_time(remote.link->slow_round_trip() +
                                 std::max(remote.gap, tuning::kHostedAskGap));
  timers_.wake(host, remote, remote.link->next_deadline());
  deliver(now);
}

void Lenders::tick(Instant now) {
  timers_.run(
      now, [&](Host host) { return hosts_[host].get(); }, [&](Host host, Remote&) { attend(now, host); });
  deliver(now);
}

// The owner is asked in place of a host that has not answered, and says where the pool is now.
Host Lenders::reach(Instant now, Host host) {
  if (host == kAtOwner) return host;
  hosts_.resize(std::max<std::size_t>(hosts_.size(), host + 1));
  if (!hosts_[host]) hosts_[host] = std::make_unique<Remote>();
  Remote& remote = *hosts_[host];
  if (remote.link != nullptr) return host;
  if (now < remote.shunned_until && owner_.link != nullptr) return kAtOwner;
  remote.link = &remote.own_link.emplace(std::max(remote.round_trip, usual_round_trip_));
  remote.channel = ++channels_;
  return host;
}

void Lenders::advance(Instant now, AskId id) {
  Errand& errand = errands_.at(id);
  const auto any = [&](const auto& is) { return std::ranges::any_of(errand.legs, is); };
  if (!any([](const Leg& leg) { return leg.state != Leg::State::kGranted; }))
    return answers_.push_back(errand.answer);
  const bool awaits_full =
      any([](const Leg& leg) { return leg.is_full && leg.state != Leg::State::kGranted; });
  for (Leg& leg : errand.legs) {
    if (leg.state != Leg::State::kUnsent || (awaits_full && !leg.is_full)) continue;
    Lender& to = lender(leg.lender);
    if (to.link == nullptr) return refuse(now, id, {.ask_again = true});
    Ask ask = errand.ask;
    ask.parts.clear();
    for (std::size_t i = 0; i < errand.ask.parts.size(); ++i) {
      if (has(leg.parts, i)) ask.parts.push_back(errand.ask.parts[i]);
    }
    TokenCodec::write(ask, *to.link, to.next_frame);
    leg.state = Leg::State::kAsked;
    leg.channel = to.channel;
    leg.id = ++to.last_ask;
    to.unanswered.emplace_hint(to.unanswered.end(), leg.id, id);
    if (leg.lender != kAtOwner)
      timers_.wake(leg.lender, *hosts_[leg.lender], std::max(now, to.link->next_departure()));
  }
}

void Lenders::take(Instant now, Host from, const Answer& answer) {
  Lender& source = lender(from);
  const auto asked = source.unanswered.extract(answer.ask);
  if (!asked) return;
  const auto errand = errands_.find(asked.mapped());
  if (errand == errands_.end()) {
    if (answer.fit == Fit::kNoRoom) return;
    return hand_back(now, {from, Leg::State::kGranted, false, 0, source.channel, answer.ask}, false, 0, {});
  }
  Leg& leg = *std::ranges::find(errand->second.legs, from, &Leg::lender);
  if (answer.fit == Fit::kNoRoom) {
    Answer refusal{.ask_again = answer.ask_again};
    for (std::uint8_t i = 0, part = 0; i < kMostCaps; ++i) {
      if (has(leg.parts, i) && part++ <= answer.refuser) refusal.refuser = i;
    }
    return refuse(now, errand->first, refusal);
  }
  leg.state = Leg::State::kGranted;
  Answer& whole = errand->second.answer;
  whole.fit = std::min(whole.fit, answer.fit);
  whole.until = std::min(whole.until, answer.until);
  whole.debt = std::max(whole.debt, answer.debt);
  advance(now, errand->first);
}

void Lenders::refuse(Instant now, AskId id, Answer answer) {
  const auto errand = errands_.extract(id);
  if (!errand) return;
  for (const Leg& leg : errand.mapped().legs) hand_back(now, leg, false, 0, {});
  answer.ask = id;
  answers_.push_back(answer);
}

void Lenders::hand_back(Instant now, const Leg& leg, bool used, std::uint32_t age_us, Duration owner_gap) {
  Lender& to = lender(leg.lender);
  if (leg.state != Leg::State::kGranted || to.link == nullptr || to.channel != leg.channel) return;
  const Instant due =
      std::max(to.next_frame, now + (leg.lender == kAtOwner ? owner_gap : tuning::kReceiptDelay));
  to.tokens.write(Receipt{leg.id, used}, age_us, *to.link, due);
  if (leg.lender != kAtOwner) timers_.wake(leg.lender, *hosts_[leg.lender], due);
}

void Lenders::deliver(Instant now) {
  for (const Answer& answer : answers_) policer_.take(now, answer);
  answers_.clear();
}

void Lenders::attend(Instant now, Host host) {
  Remote& remote = *hosts_[host];
  if (remote.link == nullptr) return;
  Link& link = *remote.link;
  if (now >= link.overdue_at() + tuning::kHostPatience) {
    remote.round_trip = std::min<Duration>(link.round_trip() * 2 + 1ms, tuning::kFarRoundTrip);
    remote.shunned_until = now + tuning::kHostShunned;
    return give_up(now, host);
  }
  // A frame that needs repeating goes both ways.
  link.flush(now, [&](wire::SliceFrame& frame) {
    if (!frame.batch().asks().empty()) remote.next_frame = now + remote.gap;
    remote.relayed |= frame.repeated();
    wire::SliceMessage& message = *outgoing_.mutable_slice();
    message.set_channel(remote.channel);
    message.set_server(self_.index);
    wire::HostRoute& route = *message.mutable_to_host();
    route.set_host(host);
    route.set_host_session(remote.host_session);
    route.set_round_trip_us(
        remote.host_session == 0 ? static_cast<std::uint32_t>(to_micros(link.round_trip())) : 0);
    message.mutable_frame()->Swap(&frame);
    outbox_.send(server_id(host), outgoing_);
    if (remote.relayed && relay_) outbox_.send(*relay_, outgoing_);
    message.mutable_frame()->Swap(&frame);
  });
  timers_.wake(host, remote, link.next_deadline());
}

void Lenders::give_up(Instant now, Host host) {
  Remote& remote = *hosts_[host];
  const std::map<AskId, AskId> unanswered = std::move(remote.unanswered);
  static_cast<Lender&>(remote) = {};
  remote.own_link.reset();
  remote.host_session = 0;
  for (const auto& [ask, errand] : unanswered) refuse(now, errand, {.ask_again = true});
}

}  // namespace tidegate
