#include "datapath/token_client.h"

#include <algorithm>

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

[[nodiscard]] double longest_run(const Path& path, bool is_behind) {
  const double part = is_behind ? tuning::kLongestBrakedRun : tuning::kLongestRun;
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

[[nodiscard]] Ask describe(const Path& path, const Packet& first, std::uint32_t bytes, Duration age,
                           bool is_demand) {
  Ask ask{.bytes = bytes,
          .precedence = first.precedence,
          .after_stall = first.after_stall,
          .age = age,
          .in_train = first.in_train};
  for (std::size_t i = 0; i < path.size; ++i) {
    Gate& gate = path[i];
    // A light flow's slice stands still behind its ask, too.
    const bool holds_slice =
        !has(first.unplaced, i) || (first.precedence.priority == Priority::kLight && gate.shaper.rate() > 0);
    // Trains gain nothing by passing each other, and would leave the pool in larger bursts.
    ask.holds_slice |= holds_slice && gate.fairness.full && !is_lumpy(gate);
    if (!has(first.unplaced, i)) continue;
    // Asks count for their own bytes. Those that were dropped unasked wait for an address with the same
    // chance, or a quiet one would be taken for a part of the flood beside it.
    if (!is_demand) gate.unasked_demand = 0;  // As old as the backlog, and would look like a flood.
    double demand = is_demand ? bytes * first.weights[i] : 0;
    if (gate.fairness.chance(first.key_at(gate)) == gate.fairness.chance(gate.unasked_key))
      demand = std::min(demand + std::exchange(gate.unasked_demand, 0), kMostRunBytes);
    ask.parts.push_back(
        {gate.cap, static_cast<std::uint32_t>(demand), gate.fairness_version, first.key_at(gate)});
  }
  return ask;
}

}  // namespace

void TokenClient::want(Queue& queue) {
  if (!std::exchange(queue.ask_due, true)) order_.add(queue.asker, queue.key);
}

std::vector<Ticket> TokenClient::ask(Instant now, Duration gap, std::size_t room,
                                     absl::FunctionRef<void(const Ask&)> send) {
  const AskOrder::Turn turn = order_.next(now);
  Queue* const queue = queues_.find(turn.queue);
  if (queue == nullptr || !queue->ask_due) return {};

  std::vector<Ticket> late;
  const std::size_t first_new = asks_.size();
  const std::size_t most_asks = std::clamp(room / kTurnsForRoom, kFewestAsksPerTurn, kMostAsksPerTurn);
  const double most = longest_run(queue->path, turn.behind_since < now);
  Ticket& next = queue->next_to_ask;
  for (; next != kNoTicket; next = queues_[next].next) {
    HeldPacket& packet = queues_[next];
    if (packet.unplaced == 0 || packet.ask != 0) continue;
    if (now > std::max(packet.arrived, turn.behind_since) + tuning::kLongestAskWait) {
      count_unasked(queue->path, packet);
      late.push_back(next);
      continue;
    }
    const auto is_alike = [&](const OpenAsk& run) {
      const HeldPacket& first = queues_[run.packets.front()];
      return first.unplaced == packet.unplaced && first.precedence == packet.precedence;
    };
    const auto newest = asks_.rend() - static_cast<std::ptrdiff_t>(first_new);
    auto run = std::find_if(asks_.rbegin(), newest, is_alike);
    if (run == newest || run->token.bytes + packet.length > most) {
      if (asks_.size() == first_new + most_asks) break;
      asks_.emplace_back().token.pays = packet.unplaced;
      run = asks_.rbegin();
    }
    run->packets.push_back(next);
    queues_[run->packets.front()].in_train &= packet.in_train;  // Or two trains would look like one.
    ++run->waiting;
    run->token.bytes += packet.length;
    packet.ask = first_ask_ + static_cast<AskId>(asks_.rend() - run - 1);
  }
  for (std::size_t i = first_new; i < asks_.size(); ++i) {
    const HeldPacket& first = queues_[asks_[i].packets.front()];
    const Duration age = now > first.arrived + gap + tuning::kOverdue ? now - first.arrived : 0s;
    send(describe(queue->path, first, asks_[i].token.bytes, age,
                  age == 0s || first.arrived > turn.behind_since));
  }
  queue->ask_due = next != kNoTicket;
  if (queue->ask_due) order_.again(turn);
  return late;
}

absl::InlinedVector<Ticket, 2> TokenClient::take(const Answer& answer) {
  OpenAsk* const ask = find(answer.ask);
  if (ask == nullptr || std::exchange(ask->answered, true)) return {};
  ask->fit = answer.fit;
  if (answer.fit != Fit::kNoRoom) {
    ask->token.until = answer.until;
    ask->debt = answer.debt;
    granted_.push_back(answer.ask);
  }
  absl::InlinedVector<Ticket, 2> tickets = waiting_for(answer.ask);
  close_if_done(answer.ask);
  return tickets;
}

void TokenClient::note_use(OpenAsk& ask, const Path& path) {
  ask.used = true;
  for (std::size_t i = 0; i < path.size; ++i) {
    if (has(ask.token.pays, i)) debts_.emplace_back(path.gates[i], ask.debt);
  }
}

void TokenClient::detach(HeldPacket& packet) {
  const AskId id = std::exchange(packet.ask, 0);
  if (id == 0) return;
  --find(id)->waiting;
  close_if_done(id);
}

void TokenClient::expire(Instant now, absl::FunctionRef<void(Ticket)> missed) {
  for (; !granted_.empty(); granted_.pop_front()) {
    const OpenAsk* const ask = find(granted_.front());
    if (ask == nullptr || ask->waiting == 0) continue;
    if (now < ask->token.until) return;
    for (const Ticket ticket : waiting_for(granted_.front())) missed(ticket);
  }
}

void TokenClient::take_spent(Spent& spent) {
  std::swap(flying_, spent.receipts);
  std::swap(debts_, spent.debts);
  spent.session = resets_;
  debts_in_flight_ += spent.debts.size();
}

void TokenClient::land(Spent& spent, Instant time) {
  for (const auto& [gate, debt] : spent.debts) {
    gate->tokens_paid_by = std::max(gate->tokens_paid_by, time + debt);
    last_use_ = std::max(last_use_, time);
  }
  debts_in_flight_ -= spent.debts.size();
  spent.debts.clear();
  if (spent.session == resets_ && !spent.receipts.empty()) {
    receipts_.insert(receipts_.end(), spent.receipts.begin(), spent.receipts.end());
    receipts_since_ = std::min(receipts_since_, time);
  }
  spent.receipts.clear();
}

void TokenClient::reset() {
  for (AskId id = first_ask_; !asks_.empty() && id < first_ask_ + asks_.size();
       id = std::max(id + 1, first_ask_)) {
    for (const Ticket ticket : waiting_for(id)) ask_again(queues_[ticket]);
  }
  asks_.clear();
  first_ask_ = 1;
  ++resets_;
  granted_.clear();
  flying_.clear();
  take_receipts([](const Receipt&) {});
}

void TokenClient::take_receipts(absl::FunctionRef<void(const Receipt&)> send) {
  for (const Receipt& receipt : receipts_) send(receipt);
  receipts_.clear();
  receipts_since_ = kNever;
}

TokenClient::OpenAsk* TokenClient::find(AskId id) {
  return id >= first_ask_ && id - first_ask_ < asks_.size() ? &asks_[id - first_ask_] : nullptr;
}

absl::InlinedVector<Ticket, 2> TokenClient::waiting_for(AskId id) {
  absl::InlinedVector<Ticket, 2> tickets;
  for (const Ticket ticket : find(id)->packets) {
    if (queues_[ticket].ask == id) tickets.push_back(ticket);
  }
  return tickets;
}

void TokenClient::ask_again(HeldPacket& packet) {
  detach(packet);
  packet.queue->next_to_ask = packet.queue->first;
  want(*packet.queue);
}

void TokenClient::close_if_done(AskId id) {
  const OpenAsk& ask = *find(id);
  if (!ask.answered || ask.waiting > 0) return;
  if (ask.fit != Fit::kNoRoom) flying_.push_back({id, ask.used});
  for (; !asks_.empty() && asks_.front().answered && asks_.front().waiting == 0; ++first_ask_)
    asks_.pop_front();
}

}  // namespace tidegate
