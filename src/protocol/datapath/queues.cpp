#include "datapath/queues.h"

#include <algorithm>
#include <map>
#include <set>

namespace tidegate {
namespace {

// The rest are for what arrives before the caller has heard of the drops that make room.
constexpr std::size_t kCrowdedTickets = kMaxHeldPackets - kMaxHeldPackets / 16;

// Finding the surplus takes a look at every packet. Among many caps, one's would not be worth that.
constexpr std::size_t kLeastCutBytes = tuning::kMostHeldBytes / 4;

// Only TCP's queue is long enough to be worth passing.
[[nodiscard]] FlowOrder::Name name_flow(const Queue& queue, const Packet& packet) {
  const auto carries_tcp = [](const Gate* gate) { return gate->tcp.is_mostly_tcp(); };
  if (packet.tcp_flow == kUnknownFlow || std::ranges::none_of(queue.path, carries_tcp)) return 0;
  constexpr std::uint64_t kGolden = 0x9e37'79b9'7f4a'7c15;
  return ((packet.keys[0] * kGolden + packet.keys[1]) * kGolden + packet.tcp_flow) << 1U | 1U;
}

}  // namespace

Queue* Queues::find(QueueKey key) {
  const auto found = queues_.find(key);
  return found == queues_.end() ? nullptr : &found->second;
}

Queue& Queues::open(QueueKey key, const Path& path) {
  Queue& queue = queues_[key];
  queue.key = key;
  queue.path = path;
  return queue;
}

void Queues::close_if_empty(const Queue& queue) {
  if (queue.first == kNoTicket) queues_.erase(QueueKey{queue.key});
}

void Queues::for_each(absl::FunctionRef<void(Queue&)> visit) {
  std::map<QueueKey, Queue*> in_order;  // The table's own order differs from run to run.
  for (auto& [key, queue] : queues_) in_order.emplace(key, &queue);
  for (const auto& [key, queue] : in_order) visit(*queue);
}

Ticket Queues::push(Queue& queue, const Packet& packet) {
  if (free_.empty()) {
    free_.push_back(static_cast<Ticket>(packets_.size()));
    packets_.emplace_back();
  }
  const Ticket ticket = free_.back();
  free_.pop_back();
  HeldPacket& held = packets_[ticket] = {packet, &queue};
  held.due_since = packet.arrived;
  held.flow = name_flow(queue, packet);
  held.previous = find_predecessor(queue, ticket);
  held.next = std::exchange(held.previous == kNoTicket ? queue.first : packets_[held.previous].next, ticket);
  (held.next == kNoTicket ? queue.last : packets_[held.next].previous) = ticket;
  if (held.next != kNoTicket) held.places = {};  // Its turn has come at every slice.
  if (held.flow == 0) {
    ++queue.strangers;
  } else {
    flows_.add(held.flow, ticket);
  }
  if (packet.unplaced != 0) ++queue.unplaced;
  for (std::size_t i = 0; i < queue.path.size; ++i) {
    if (!has(packet.unplaced, i)) continue;
    Ticket& next = queue.next_to_ask_of(queue.path[i].shard);
    if (next == kNoTicket) next = ticket;
  }
  bytes_ += packet.length;
  for (Gate* const gate : queue.path) gate->held_bytes += packet.length;
  return ticket;
}

// A short packet passes as far as its flow allows. So does a long one, if its flow has had none for as long
// as the queue has stood. One that needs a token would hold up those that it passed.
Ticket Queues::find_predecessor(Queue& queue, Ticket ticket) {
  const HeldPacket& packet = packets_[ticket];
  if (packet.flow == 0) return queue.last;
  const bool is_short = packet.length <= kLongestShortPacket;
  const Instant had_long_at = is_short ? kLongAgo : flows_.note_long_packet(packet.flow, packet.arrived);
  if (queue.first == kNoTicket || queue.strangers > 0 || packet.unplaced != 0) return queue.last;
  if (const FlowOrder::Flow* const flow = flows_.find(packet.flow))
    return is_short && flow->knows_last && packets_[flow->last].queue == &queue ? flow->last : queue.last;
  if (had_long_at + tuning::kTcpQueue > packet.arrived) return queue.last;
  return std::exchange(queue.last_sparse, ticket);
}

void Queues::remove(Ticket ticket) {
  HeldPacket& packet = packets_[ticket];
  Queue& queue = *std::exchange(packet.queue, nullptr);
  (packet.previous == kNoTicket ? queue.first : packets_[packet.previous].next) = packet.next;
  (packet.next == kNoTicket ? queue.last : packets_[packet.next].previous) = packet.previous;
  if (queue.last_sparse == ticket) queue.last_sparse = packet.previous;
  if (packet.flow == 0) {
    --queue.strangers;
  } else {
    flows_.remove(packet.flow, ticket);
  }
  forget_payment(queue, packet);
  std::ranges::replace(queue.next_to_ask, ticket, packet.next);
  if (packet.unplaced != 0) --queue.unplaced;
  bytes_ -= packet.length;
  for (Gate* const gate : queue.path) gate->held_bytes -= packet.length;
  removed_.push_back(ticket);
}

void Queues::forget_payment(Queue& queue, const HeldPacket& packet) {
  const auto is_it = [&](Ticket ticket) { return ticket != kNoTicket && &packets_[ticket] == &packet; };
  if (is_it(queue.last_paid)) queue.last_paid = kNoTicket;
  if (!is_it(queue.paid)) return;
  queue.paid = queue.last_paid;
  queue.paid_at = queue.last_paid_at;
}

void Queues::recycle() {
  free_.insert(free_.end(), removed_.begin(), removed_.end());
  removed_.clear();
}

bool Queues::is_crowded() const {
  return bytes_ > tuning::kMostHeldBytes ||
         packets_.size() - free_.size() - removed_.size() > kCrowdedTickets;
}

std::vector<Ticket> Queues::surplus() {
  // A packet takes a ticket however small it is.
  constexpr std::size_t kTicketBytes = tuning::kMostHeldBytes / kMaxHeldPackets;
  std::map<CapId, std::size_t> room_taken;
  for (const HeldPacket& packet : packets_) {
    if (packet.queue == nullptr) continue;
    for (const Gate* const gate : packet.queue->path)
      room_taken[gate->cap] += std::max<std::size_t>(packet.length, kTicketBytes);
  }
  std::vector<std::pair<CapId, std::size_t>> caps(room_taken.begin(), room_taken.end());
  std::ranges::stable_sort(caps, std::greater{}, [](const auto& cap) { return cap.second; });
  std::set<CapId> longest;
  std::size_t sum = 0;
  for (const auto& [cap, room] : caps) {
    longest.insert(cap);
    if (sum += room; sum >= kLeastCutBytes) break;
  }
  const auto is_longest = [&](const Gate* gate) { return longest.contains(gate->cap); };
  std::vector<Ticket> tickets;
  for (Ticket ticket = 0; ticket < packets_.size(); ++ticket) {
    const Queue* const queue = packets_[ticket].queue;
    if (queue != nullptr && std::ranges::any_of(queue->path, is_longest)) tickets.push_back(ticket);
  }
  std::ranges::stable_sort(tickets, std::greater{}, [&](Ticket ticket) { return packets_[ticket].arrived; });
  tickets.resize((tickets.size() + 3) / 4);
  return tickets;
}

}  // namespace tidegate
