#include "datapath/token_client.h"

#include <algorithm>
#include <bit>

namespace tidegate {
namespace {

// So that one queue's flood does not keep the others' asks waiting.
constexpr std::size_t kMostAsksPerTurn = 64;
constexpr std::size_t kTurnsForRoom = 8;
constexpr std::size_t kFewestAsksPerTurn = 4;  // Runs of several kinds of packet fill side by side.

constexpr double kMostRunBytes = 1 << 28;

[[nodiscard]] bool is_lumpy(const Gate& gate) {
  return gate.demand.lump() >= tuning::kLumpy * bytes_per_second(kWholeCap, gate.allowance.cap());
}

[[nodiscard]] bool has_full(const Path& path, PathMask places) {
  for (std::size_t i = 0; i < path.size; ++i) {
    if (has(places, i) && path[i].fairness.full) return true;
  }
  return false;
}

[[nodiscard]] double longest_run(const Path& path, bool is_behind) {
  const double part = is_behind ? tuning::kLongestLateRun : tuning::kLongestRun;
  double bytes = kMostRunBytes;
  for (const Gate* const gate : path) {
    const double cap = bytes_per_second(kWholeCap, gate->allowance.cap());
    // A pool that takes large trains has room for large runs.
    const double of_train =
        is_lumpy(*gate) ? std::min(gate->demand.lump(), tuning::kHugeLump * cap) / tuning::kRunsPerTrain : 0;
    bytes = std::min(bytes, std::max(part * cap, of_train));
  }
  return bytes;
}

[[nodiscard]] Ask describe(const Path& path, const HeldPacket& first, const Token& wanted, Duration age,
                           bool is_demand) {
  const std::uint32_t bytes = wanted.bytes;
  Ask ask{.bytes = bytes,
          .precedence = first.precedence,
          .after_stall = first.after_stall,
          .age = age,
          .in_train = first.in_train};
  ask.is_partial = wanted.pays != first.unplaced;
  // An ask that renews a token has had its turn in the pool's queue already.
  ask.holds_slice = first.due_since > first.arrived || first.queue->key.goes_first;
  for (std::size_t i = 0; i < path.size; ++i) {
    Gate& gate = path[i];
    // A light flow's slice stands still behind its ask, too.
    const bool holds_slice =
        !has(first.unplaced, i) || (first.precedence.is_favoured() && gate.shaper.rate() > 0);
    // Trains gain nothing by passing each other, and would leave the pool in larger bursts.
    ask.holds_slice |= holds_slice && gate.fairness.full && !is_lumpy(gate);
    if (!has(wanted.pays, i)) continue;
    if (!is_demand) gate.unasked_demand = 0;  // As old as the backlog, and would look like a flood.
    const double demand =
        is_demand ? std::min(bytes * first.weights[i] + std::exchange(gate.unasked_demand, 0), kMostRunBytes)
                  : 0;
    ask.parts.push_back({gate.cap, static_cast<std::uint32_t>(demand), gate.fairness_version});
  }
  return ask;
}

}  // namespace

void TokenClient::want(Queue& queue, PathMask places) {
  for (std::size_t i = 0; i < queue.path.size; ++i) {
    const ShardId shard = queue.path[i].shard;
    if (!has(places, i) || queue.asks_due[shard]) continue;
    queue.asks_due[shard] = true;
    sessions_[shard].order.add(queue.asker, queue.key);
    stirred_[shard] = true;
  }
}

std::vector<Ticket> TokenClient::ask(Instant now, ShardId shard, Duration gap, std::size_t room,
                                     absl::FunctionRef<void(const Ask&)> send) {
  Session& session = sessions_[shard];
  std::deque<OpenAsk>& asks = session.asks;
  const AskOrder::Turn turn = session.order.next(now);
  Queue* const queue = queues_.find(turn.queue);
  if (queue == nullptr || !queue->asks_due[shard]) return {};
  queue->asks_due[shard] = false;
  const PathMask in_shard = queue->path.places_in(shard);
  if (in_shard == 0) return {};  // The queue has had another path since.

  std::vector<Ticket> late;
  const std::size_t first_new = asks.size();
  const std::size_t most_asks = std::clamp(room / kTurnsForRoom, kFewestAsksPerTurn, kMostAsksPerTurn);
  const double most = longest_run(queue->path, turn.behind_since < now);
  Ticket& next = queue->next_to_ask_of(shard);
  for (; next != kNoTicket; next = queues_[next].next) {
    HeldPacket& packet = queues_[next];
    const PathMask places = packet.unplaced & in_shard;
    if (places == 0 || packet.asks[std::countr_zero(places)] != 0) continue;
    // A full cap loses the time for which its token lies unused. So one that has run out is fetched again
    // only when the other shard's has come.
    if (packet.due_since > packet.arrived && packet.has_asked() && has_full(queue->path, places) &&
        (granted(packet).places | places) != packet.unplaced)
      continue;
    if (now > std::max(packet.due_since, turn.behind_since) + tuning::kLongestAskWait) {
      count_unasked(queue->path, packet, places);
      late.push_back(next);
      continue;
    }
    const auto is_alike = [&](const OpenAsk& run) {
      const HeldPacket& first = queues_[run.packets.front()];
      return first.unplaced == packet.unplaced && first.precedence == packet.precedence;
    };
    const auto newest = asks.rend() - static_cast<std::ptrdiff_t>(first_new);
    auto run = std::find_if(asks.rbegin(), newest, is_alike);
    if (run == newest || run->token.bytes + packet.length > most) {
      if (asks.size() == first_new + most_asks) break;
      asks.emplace_back().token.pays = places;
      asks.back().is_partial = places != packet.unplaced;
      run = asks.rbegin();
    }
    run->packets.push_back(next);
    queues_[run->packets.front()].in_train &= packet.in_train;  // Or two trains would look like one.
    ++run->waiting;
    run->token.bytes += packet.length;
    packet.set_ask(places, session.first_ask + static_cast<AskId>(asks.rend() - run - 1));
  }
  for (std::size_t i = first_new; i < asks.size(); ++i) {
    const HeldPacket& first = queues_[asks[i].packets.front()];
    const Duration age = now > first.due_since + gap + tuning::kOverdue ? now - first.arrived : 0s;
    send(describe(queue->path, first, asks[i].token, age, age == 0s || first.due_since > turn.behind_since));
  }
  if (next != kNoTicket) {
    queue->asks_due[shard] = true;
    session.order.again(turn);
  }
  return late;
}

TokenClient::Answered TokenClient::take(ShardId shard, const Answer& answer, Instant short_lease_until) {
  OpenAsk* const ask = find(shard, answer.ask);
  if (ask == nullptr || std::exchange(ask->answered, true)) return {};
  ask->fit = answer.fit;
  Answered answered{waiting_for(shard, answer.ask), ask->token.pays};
  if (answer.fit != Fit::kNoRoom) {
    ask->lent_until = answer.until + answer.extension;
    ask->end_by(short_lease_until);
    ask->debt = answer.debt;
    granted_.push_back({{shard, sessions_[shard].resets}, answer.ask});
  }
  close_if_done(shard, answer.ask);
  return answered;
}

void TokenClient::prolong(Instant now, ShardId shard, Instant short_lease_until) {
  for (OpenAsk& ask : sessions_[shard].asks) {
    if (now < ask.token.until) ask.end_by(short_lease_until);
  }
}

TokenClient::Granted TokenClient::granted(const HeldPacket& packet) {
  Granted granted;
  const Path& path = packet.queue->path;
  for (std::size_t i = 0; i < path.size; ++i) {
    OpenAsk* const ask = has(granted.places, i) ? nullptr : find(path[i].shard, packet.asks[i]);
    if (ask == nullptr || !ask->answered) continue;
    granted.tokens.push_back(&ask->token);
    granted.places |= ask->token.pays;
    granted.until = std::min(granted.until, ask->token.until);
    granted.marked |= ask->fit == Fit::kMarked;
  }
  return granted;
}

void TokenClient::note_use(const HeldPacket& packet) {
  const Path& path = packet.queue->path;
  for (std::size_t i = 0; i < path.size; ++i) {
    OpenAsk* const ask = find(path[i].shard, packet.asks[i]);
    if (ask == nullptr) continue;
    ask->used = true;
    path[i].token_use.add(path[i].asked_at, packet.length);
    spent_.debts.emplace_back(path.gates[i], ask->debt);
    if (DebtNote* const note = path[i].allowance.note())
      note->tokens_paid_by = std::max(note->tokens_paid_by.load(), ask->token.until + ask->debt);
  }
}

void TokenClient::detach(HeldPacket& packet, PathMask places) {
  const Path& path = packet.queue->path;
  for (std::size_t i = 0; i < path.size; ++i) {
    const AskId id = packet.asks[i];
    if (id == 0 || !has(places, i)) continue;
    OpenAsk& ask = *find(path[i].shard, id);
    packet.set_ask(ask.token.pays, 0);
    --ask.waiting;
    close_if_done(path[i].shard, id);
  }
}

void TokenClient::ask_again(HeldPacket& packet, PathMask places) {
  detach(packet, places);
  Queue& queue = *packet.queue;
  queues_.forget_payment(queue, packet);
  places &= packet.unplaced;
  for (std::size_t i = 0; i < queue.path.size; ++i) {
    if (has(places, i)) queue.next_to_ask_of(queue.path[i].shard) = queue.first;
  }
  want(queue, places);
}

void TokenClient::renew(Instant now, HeldPacket& packet, PathMask places) {
  ask_again(packet, places);
  packet.due_since = now;
  for (std::size_t i = 0; i < kMostCaps; ++i) {
    if (has(places, i)) packet.weights[i] = 0;  // Those pools have counted it as demand already.
  }
}

void TokenClient::expire(Instant now, absl::FunctionRef<void(Ticket, PathMask)> missed) {
  for (; !granted_.empty(); granted_.pop_front()) {
    const auto [session, id] = granted_.front();
    const OpenAsk* const ask = is_current(session) ? find(session.shard, id) : nullptr;
    if (ask == nullptr || ask->waiting == 0) continue;
    if (now < ask->token.until) return;
    const PathMask places = ask->token.pays;
    for (const Ticket ticket : waiting_for(session.shard, id)) missed(ticket, places);
  }
}

void TokenClient::reset(ShardId shard) {
  Session& session = sessions_[shard];
  for (AskId id = session.first_ask; id < session.first_ask + session.asks.size();
       id = std::max(id + 1, session.first_ask)) {
    const PathMask places = find(shard, id)->token.pays;
    for (const Ticket ticket : waiting_for(shard, id)) ask_again(queues_[ticket], places);
  }
  session.asks.clear();
  session.first_ask = 1;
  ++session.resets;
  take_receipts(shard, [](const Receipt&) {});
}

void TokenClient::take_spent(Spent& spent) {
  std::swap(spent_, spent);
  for (const auto& [gate, debt] : spent.debts) ++sessions_[gate->shard].debts_in_flight;
}

void TokenClient::land(Spent& spent, Instant time) {
  for (const auto& [gate, debt] : spent.debts) {
    gate->tokens_paid_by = std::max(gate->tokens_paid_by, time + debt);
    Session& session = sessions_[gate->shard];
    session.last_use = std::max(session.last_use, time);
    --session.debts_in_flight;
  }
  spent.debts.clear();
  for (const auto& [id, receipt] : spent.receipts) {
    if (!is_current(id)) continue;
    Session& session = sessions_[id.shard];
    session.receipts.push_back(receipt);
    stirred_[id.shard] = true;
    session.receipts_since = std::min(session.receipts_since, time);
  }
  spent.receipts.clear();
}

void TokenClient::take_receipts(ShardId shard, absl::FunctionRef<void(const Receipt&)> send) {
  Session& session = sessions_[shard];
  for (const Receipt& receipt : session.receipts) send(receipt);
  session.receipts.clear();
  session.receipts_since = kNever;
}

TokenClient::OpenAsk* TokenClient::find(ShardId shard, AskId id) {
  Session& session = sessions_[shard];
  const bool is_open = id >= session.first_ask && id - session.first_ask < session.asks.size();
  return is_open ? &session.asks[id - session.first_ask] : nullptr;
}

absl::InlinedVector<Ticket, 2> TokenClient::waiting_for(ShardId shard, AskId id) {
  const OpenAsk& ask = *find(shard, id);
  const int place = std::countr_zero(ask.token.pays);
  absl::InlinedVector<Ticket, 2> tickets;
  for (const Ticket ticket : ask.packets) {
    // The ticket may have passed to a packet that has an ask of the same number at another shard.
    const HeldPacket& packet = queues_[ticket];
    if (packet.asks[place] == id && packet.queue->path[place].shard == shard) tickets.push_back(ticket);
  }
  return tickets;
}

void TokenClient::close_if_done(ShardId shard, AskId id) {
  OpenAsk& ask = *find(shard, id);
  if (ask.waiting > 0 || (!ask.answered && !ask.is_partial)) return;
  Session& session = sessions_[shard];
  // A receipt that comes before the answer withdraws the ask. Any token that crosses it is ignored.
  const bool withdraws = !std::exchange(ask.answered, true);
  if (withdraws || ask.fit != Fit::kNoRoom)
    spent_.receipts.emplace_back(SessionId{shard, session.resets},
                                 Receipt{id, ask.used, ask.used ? ask.token.bytes : 0});
  for (; !session.asks.empty() && session.asks.front().answered && session.asks.front().waiting == 0;
       ++session.first_ask)
    session.asks.pop_front();
}

}  // namespace tidegate
