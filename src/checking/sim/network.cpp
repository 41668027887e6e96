#include "sim/network.h"

#include <algorithm>

#include "audit/terms.h"

namespace tidegate::sim {
namespace {

constexpr std::int64_t kBytesPerNanosecond = 1;
constexpr int kQueuedMessages = 500;  // As at a tunnel's device in Linux.
constexpr double kSoonestRepeatSeconds = 10e-6;
constexpr double kLatestRepeatSeconds = 3;

}  // namespace

Network::Network(World& world, std::size_t servers, std::size_t allocators)
    : world_(world),
      servers_(servers),
      degradations_(servers + allocators),
      cuts_(degradations_.size() * degradations_.size()),
      blackouts_(degradations_.size()),
      queues_(allocators) {}

void Network::attach(Station& station) { stations_[station.identity().address] = &station; }

Station* Network::find(const std::string& address) const {
  const auto found = stations_.find(address);
  return found == stations_.end() ? nullptr : found->second;
}

void Network::send(const Station& from, Station& to, const std::string& bytes, std::size_t network) {
  const NodeId sender = from.identity().seat;
  const NodeId receiver = to.identity().seat;
  if (is_cut(sender, receiver)) return;
  const Conditions& usual = world_.conditions;
  Duration delay = Duration{std::ssize(bytes) / kBytesPerNanosecond};
  if (&from != &to) {
    if (world_.now() < std::max(blackout(sender, network).mute_until, blackout(receiver, network).deaf_until))
      return;
    if (network == 1) delay += usual.second_delay;
    if (usual.loss > 0 && world_.random.chance(usual.loss)) return;
    if (sender.role == Role::kAllocator && !enqueue(queues_[sender.index].out, delay)) return;
    if (receiver.role == Role::kAllocator && !enqueue(queues_[receiver.index].in, delay)) return;
    delay += usual.delay + world_.up_to(usual.jitter);
    for (const scenario::Degradation* link : {&degradation(sender), &degradation(receiver)}) {
      if (link->loss > 0 && world_.random.chance(link->loss)) return;
      delay += link->delay + (link->jitter > 0ns ? world_.up_to(link->jitter) : 0ns);
    }
  }
  carry(from, to, bytes, delay, network);
  if (usual.duplicates > 0 && world_.random.chance(usual.duplicates)) {
    const double later = world_.random.log_between(kSoonestRepeatSeconds, kLatestRepeatSeconds);
    carry(from, to, bytes, delay + from_seconds(later), network);
  }
}

// Adds a message's wait to its `delay`. Returns false if the queue has no room.
bool Network::enqueue(TrueTime& empty_at, Duration& delay) const {
  const std::uint32_t rate = world_.conditions.allocator_messages_per_second;
  if (rate == 0 || world_.now() < 0ns) return true;
  const Duration each = Duration{1s} / rate;
  const Duration wait = std::max(empty_at, world_.now()) - world_.now();
  if (wait >= kQueuedMessages * each) return false;
  empty_at = world_.now() + wait + each;
  delay += wait;
  return true;
}

void Network::carry(const Station& from, Station& to, const std::string& bytes, Duration delay,
                    std::size_t network) {
  const std::uint32_t slot = in_flight_.take();
  Message& message = in_flight_[slot];
  message.from = &from;
  message.to = &to;
  message.bytes = bytes;
  message.network = network;
  if (world_.conditions.damage && world_.now() >= 0ns) world_.conditions.damage(message.bytes);
  world_.events.wake_at(world_.now() + delay, *this, slot);
}

void Network::wake(std::uint32_t tag) {
  const Message& message = in_flight_[tag];
  const Identity& sender = message.from->identity();
  if (!is_cut(sender.seat, message.to->identity().seat)) {
    message.to->note_sender(sender, message.network);
    message.to->deliver(sender.name, message.bytes);
  }
  in_flight_.free(tag);
}

bool Network::is_prompt(NodeId one_seat, NodeId other_seat) const {
  if (one_seat == other_seat) return true;
  const scenario::Degradation& one = degradation(one_seat);
  const scenario::Degradation& other = degradation(other_seat);
  return !is_cut(one_seat, other_seat) && !is_cut(other_seat, one_seat) &&
         one.loss + other.loss < audit::kHeavyLoss &&
         2 * (one.delay + other.delay) + one.jitter + other.jitter < audit::kSlowRoundTrip;
}

void Network::cut(const std::vector<NodeId>& from, const std::vector<NodeId>& to) {
  for (const NodeId sender : from) {
    for (const NodeId receiver : to) cuts_[position(sender) * degradations_.size() + position(receiver)] = 1;
  }
}

void Network::apply(const scenario::ResolvedFault& fault) {
  using enum scenario::FaultAction;
  if (fault.action == kPartition || fault.action == kMute) cut(fault.target, fault.others);
  if (fault.action == kPartition) cut(fault.others, fault.target);
  if (fault.action == kDegrade) {
    for (const NodeId seat : fault.target) {
      scenario::Degradation& link = degradations_[position(seat)];
      link.delay += fault.degradation.delay;
      link.jitter += fault.degradation.jitter;
      link.loss = 1 - (1 - link.loss) * (1 - fault.degradation.loss);
    }
  }
  if (fault.action == kHeal) {
    std::ranges::fill(cuts_, 0);
    std::ranges::fill(degradations_, scenario::Degradation{});
  }
}

}  // namespace tidegate::sim
