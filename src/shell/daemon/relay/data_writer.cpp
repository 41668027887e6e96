#include "daemon/relay/data_writer.h"

#include <utility>

namespace tidegate {
namespace {

[[nodiscard]] std::string_view view_of(const Datagram& datagram) {
  return {reinterpret_cast<const char*>(datagram.bytes.data()), datagram.bytes.size()};
}

[[nodiscard]] std::size_t queue_of(const Datagram& datagram) {
  return datagram.onward.hop * NextHop::kOutlets + datagram.onward.outlet;
}

// Threads share the flag, so it is written only when it changes.
void set_flag(std::atomic<bool>& flag) {
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
}

void note_taken(NextHop::Signs& signs, std::span<const Datagram> run) {
  for (const Datagram& each : run) {
    if (each.bytes.size() > signs.longest.load(std::memory_order_relaxed)) signs.longest = each.bytes.size();
  }
  const Datagram& datagram = run.front();
  if (signs.taken.load(std::memory_order_relaxed)) return;
  signs.looks = {datagram.onward.outlet, datagram.onward.traffic_class, network_of(datagram.bytes)};
  set_flag(signs.taken);
}

// How many of these datagrams may be traced in one call. Their stamps must fit the outlet's receive buffer,
// which many systems limit to 416 KiB. A datagram may get two stamps, and threads share the outlet.
std::size_t fit_in_stamp_buffer(std::span<const Datagram> datagrams) {
  constexpr std::size_t kMostMemory = std::size_t{64} << 10;
  std::size_t count = 0;
  for (std::size_t memory = 0; count < datagrams.size() && memory < kMostMemory; ++count)
    memory += kernel_memory_of(datagrams[count].bytes.size());
  return count;
}

}  // namespace

DataWriter::DataWriter(const std::vector<NextHop>& hops)
    : hops_(hops),
      watches_(hops.begin(), hops.end()),
      longest_(hops.size()),
      routed_(hops.size()),
      queues_(hops.size() * NextHop::kOutlets) {}

void DataWriter::follow_mtu() {
  for (std::size_t hop = 0; hop < hops_.size(); ++hop) {
    const std::optional<std::size_t> longest = hops_[hop].longest_datagram();
    routed_[hop] = longest.has_value();
    longest_[hop] = longest.value_or(UINT16_MAX);
  }
}

std::size_t DataWriter::send(std::span<const Datagram> datagrams, Instant deadline, OwnDeadline own_deadline,
                             TimelySender::Revoked revoked) {
  static_assert(2 * NextHop::kOutlets <= kNoQueue);
  unsent_.clear();
  unconfirmed_.clear();
  const auto differ = [](const Datagram& one, const Datagram& other) {
    return queue_of(one) != queue_of(other);
  };
  if (std::ranges::adjacent_find(datagrams, differ) == datagrams.end())
    return send_in_order(datagrams, deadline, own_deadline, revoked);

  std::size_t taken = 0;
  const auto flush = [&](std::size_t index) {
    taken += send_in_order(queues_[index], deadline, own_deadline, revoked);
    queues_[index].clear();
  };
  for (const Datagram& datagram : datagrams) {
    const std::size_t index = queue_of(datagram);
    // A flow whose outer source port has changed must not overtake itself through another outlet.
    const std::uint16_t flow = flows_.emplace_back(inner_flow_hash(datagram.bytes));
    const std::uint8_t earlier = std::exchange(queue_of_flow_[flow], index);
    if (earlier != index && earlier != kNoQueue) flush(earlier);
    if (queues_[index].empty()) in_use_.push_back(index);
    queues_[index].push_back(datagram);
  }
  for (const std::size_t index : in_use_) flush(index);
  for (const std::uint16_t flow : flows_) queue_of_flow_[flow] = kNoQueue;
  in_use_.clear();
  flows_.clear();
  return taken;
}

// All have the same hop and outlet.
std::size_t DataWriter::send_in_order(std::span<const Datagram> queue, Instant deadline,
                                      OwnDeadline own_deadline, TimelySender::Revoked revoked) {
  std::size_t taken = 0;
  while (!queue.empty()) {
    const auto end = std::ranges::find_if(queue, [&](const Datagram& datagram) {
      return datagram.onward.traffic_class != queue.front().onward.traffic_class;
    });
    taken += send_run({queue.begin(), end}, deadline, revoked);
    for (const Datagram& late : std::exchange(late_, {})) {
      const Instant own = own_deadline(late);
      if (own != kLongAgo) taken += send_run({&late, 1}, own, [&] { return own_deadline(late) < own; });
      if (own == kLongAgo || !late_.empty()) unsent_.push_back(late);
      late_.clear();
    }
    queue = {end, queue.end()};
  }
  return taken;
}

// A run's datagrams have the same hop, outlet and traffic class. Those that are not taken go to `unsent_`, or
// to `late_` if they missed the deadline.
std::size_t DataWriter::send_run(std::span<const Datagram> run, Instant deadline,
                                 TimelySender::Revoked revoked) {
  const Onward onward = way_for(run.front().onward);
  DepartureWatch& watch = watches_[onward.hop];
  const std::size_t untraced = run.size() - watch.choose_traced(run.size());
  std::size_t taken = untraced > 0 ? send_untraced(run.first(untraced), deadline, revoked) : 0;
  const std::span rest = run.subspan(untraced);
  const std::size_t traced = std::min(rest.size(), watch.room(onward.outlet));
  for (std::size_t first = 0, count = 0; first < traced; first += count) {
    count = fit_in_stamp_buffer(rest.subspan(first, traced - first));
    taken += send_traced(local_now(), rest.subspan(first, count), deadline, revoked);
  }
  for (const Datagram& surplus : rest.subspan(traced)) unsent_.push_back(surplus);
  return taken;
}

std::size_t DataWriter::send_untraced(std::span<const Datagram> run, Instant deadline,
                                      TimelySender::Revoked revoked) {
  const Onward onward = way_for(run.front().onward);
  const std::size_t taken = hand_over(run, 0, deadline, revoked);
  if (taken < run.size() || watches_[onward.hop].has_had_stamps()) return taken;
  std::size_t bytes = 0;
  for (const Datagram& datagram : run) bytes += datagram.bytes.size();
  hops_[onward.hop].outlet(onward.outlet).note_sent(bytes);
  return taken;
}

std::size_t DataWriter::send_traced(Instant now, std::span<const Datagram> run, Instant deadline,
                                    TimelySender::Revoked revoked) {
  const Onward onward = way_for(run.front().onward);
  const NextHop& hop = hops_[onward.hop];
  Outlet& outlet = hop.outlet(onward.outlet);
  outlet.update_traces();  // ICMP errors may have taken the room that the stamps need.
  traces_.clear();
  std::uint32_t number = outlet.take_numbers(run.size());
  for (const Datagram& datagram : run)
    traces_.push_back(outlet.trace(now, view_of(datagram), onward.traffic_class, number++));

  const std::size_t taken = hand_over(run, hop.stamps_to_ask_for(), deadline, revoked);
  for (const std::size_t place : sender_.refused()) traces_[place]->fate = Trace::Fate::kRefused;
  for (const auto& late : std::span(traces_).last(sender_.late())) late->fate = Trace::Fate::kRefused;
  for (const auto& trace : traces_) {
    if (trace->fate != Trace::Fate::kRefused)
      trace->memory_before = outlet.note_sent(least_kernel_memory_of(trace->size));
  }
  const Instant sent_at = local_now();
  for (const auto& trace : traces_) trace->sent_at = sent_at;

  outlet.update_traces();
  for (std::size_t i = 0; i < run.size(); ++i) {
    if (traces_[i]->fate == Trace::Fate::kRefused) continue;
    if (auto* const payer = watches_[onward.hop].follow(onward.outlet, std::move(traces_[i])))
      unconfirmed_.push_back({run[i], payer});
  }
  return taken;
}

std::size_t DataWriter::hand_over(std::span<const Datagram> run, std::uint32_t stamps, Instant deadline,
                                  TimelySender::Revoked revoked) {
  const Onward onward = way_for(run.front().onward);
  const NextHop& hop = hops_[onward.hop];
  const Endpoint to = hop.address();
  run_.clear();
  for (const Datagram& datagram : run) run_.push_back(view_of(datagram));
  TimelySender::Path path{hop.outlet(onward.outlet).socket(), to, onward.traffic_class, stamps};
  if (stamps != 0 && hop.numbers_stamps()) path.first_number = traces_.front()->number;
  const std::size_t taken = sender_.send(path, run_, deadline, revoked);
  if (taken > 0) note_taken(hop.signs(), run);
  if (!sender_.refused().empty()) {
    set_flag(hop.signs().refused);
    watches_[onward.hop].note_refusal();
  }
  for (const std::size_t place : sender_.refused()) unsent_.push_back(run[place]);
  for (const Datagram& late : run.last(sender_.late())) late_.push_back(late);
  return taken;
}

std::span<const DepartureWatch::Outcome> DataWriter::poll_departures(Instant now) {
  outcomes_.clear();
  for (std::size_t hop = 0; hop < watches_.size(); ++hop) {
    watches_[hop].poll(now, outcomes_);
    if (watches_[hop].take_probe_turn()) probe_outlets(now, hop);
  }
  return outcomes_;
}

// A probe is routed as traffic last was, and is too short for any tunnel to accept. It ends in a marker, so
// that a real packet's stamp is not taken for its own.
void DataWriter::probe_outlets(Instant now, std::uint8_t hop) {
  const NextHop::Looks looks = hops_[hop].signs().looks;
  const std::array header = vxlan_header(looks.network);
  std::vector<std::byte> probe(header.begin(), header.end());
  for (const char letter : std::string_view("tidegate")) probe.push_back(static_cast<std::byte>(letter));
  std::vector<Datagram> probes;
  probes.reserve(NextHop::kOutlets);
  for (std::size_t outlet = 0; outlet < NextHop::kOutlets; ++outlet)
    probes.push_back({probe, {hop, static_cast<std::uint8_t>(outlet), looks.traffic_class}});
  send(probes, now + 1s);
}

}  // namespace tidegate
