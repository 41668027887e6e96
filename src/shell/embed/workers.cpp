// The C interface of a worker.
#include "embed/batch.h"
#include "net/clock.h"
#include "packet/vxlan.h"

using namespace tidegate;  // NOLINT(google-build-using-namespace): C's functions must stand outside it.

namespace {

// Looks up the packets whose groups are out of date, all at once.
void refresh(Worker& worker, std::span<const PacketHeader> headers, std::span<tidegate_groups> groups) {
  const std::uint32_t version = worker.table_version();
  const auto is_stale = [version](const tidegate_groups& entry) {
    return entry.version != version || std::max(entry.source, entry.destination) > kMaxGroups;
  };
  if (std::ranges::none_of(groups, is_stale)) return;
  std::array<PacketHeader, embed::kRun> stale;
  std::array<Charge, embed::kRun> found;
  std::size_t count = 0;
  for (std::size_t i = 0; i < groups.size(); ++i) {
    if (is_stale(groups[i])) stale[count++] = headers[i];
  }
  worker.classify(std::span(stale).first(count), std::span(found).first(count));
  const Charge* next = found.data();
  for (tidegate_groups& entry : groups) {
    if (!is_stale(entry)) continue;
    entry = {next->source, next->destination, version};
    ++next;
  }
}

}  // namespace

Instant tidegate_worker::deadline() const {
  duties->fulfil(embed::Duties::kAskDeadline);
  const Instant deadline =
      worker.send_deadline([this](Instant until) { return reminders.spin_until_read(until, waited_for); });
  const bool allowed = local_now() < deadline;
  (allowed ? was_allowed : was_refused) = true;
  return allowed ? deadline : kLongAgo;
}

bool tidegate_worker::may_send_late(const PacketHeader& header) const {
  duties->fulfil(embed::Duties::kAskDeadline);
  const auto heed = [this](Instant until) { return reminders.spin_until_read(until, waited_for); };
  const bool allowed = worker.may_leave_late(local_now(), header, heed);
  was_allowed |= allowed;
  return allowed;
}

bool tidegate_worker::admits_neighbours(Instant now, std::span<const std::byte> datagram, PacketFault fault,
                                        const PacketHeader& header, const tidegate_tunnel& from) const {
  const bool is_discovery = fault == PacketFault::kNone && is_neighbour_discovery(datagram, header);
  if (fault != PacketFault::kArp && !is_discovery) return false;
  const Family family = embed::is_set(from.is_ipv6) ? Family::kIpv6 : Family::kIpv4;
  return neighbours->admit(now, datagram, header, {load_address(family, from.address), from.port});
}

void tidegate_worker::close_books() {
  duties->fulfil(embed::Duties::kEndBatch);
  worker.held() > 0 ? duties->owe(embed::Duties::kRelease) : duties->fulfil(embed::Duties::kRelease);
  if (was_refused && !was_allowed) worker.count_all_unsent();
  was_allowed = was_refused = false;
}

tidegate_worker* tidegate_worker_at(tidegate_server* server, uint32_t index) {
  return server->host.has_workers() && index < server->workers.size() ? &server->workers[index] : nullptr;
}

uint32_t tidegate_network_of(const void* datagram) {
  const NetworkId network = network_of({static_cast<const std::byte*>(datagram), kVxlanOverhead});
  std::uint32_t number = 0;
  for (const std::byte part : network) number = number << 8U | std::to_integer<std::uint32_t>(part);
  return number;
}

void tidegate_worker_set_network(tidegate_worker* worker, uint32_t network) {
  worker->network = network <= Scope::kHighestNetwork ? Scope::on(network) : Scope();
}

void tidegate_worker_admit(tidegate_worker* worker, int64_t now_ns, const tidegate_packet* packets,
                           size_t count, tidegate_decision* decisions) {
  worker->has_admitted |= count > 0;
  embed::admit_runs({packets, count}, true, decisions, *worker,
                    [&](std::size_t, std::span<const PacketHeader> headers, std::span<Decision> run) {
                      worker->worker.admit(worker->origin + Duration{now_ns}, headers, run);
                    });
}

void tidegate_worker_admit_known(tidegate_worker* worker, int64_t now_ns, const tidegate_packet* packets,
                                 tidegate_groups* groups, size_t count, tidegate_decision* decisions) {
  worker->has_admitted |= count > 0;
  const auto admit = [&](std::size_t first, std::span<const PacketHeader> headers, std::span<Decision> run) {
    const std::span known(groups + first, headers.size());
    refresh(worker->worker, headers, known);
    std::array<Charge, embed::kRun> charges;
    for (std::size_t i = 0; i < known.size(); ++i)
      charges[i] = {known[i].source, known[i].destination, headers[i].length};
    worker->worker.admit(worker->origin + Duration{now_ns}, headers, std::span(charges).first(known.size()),
                         run);
  };
  embed::admit_runs({packets, count}, true, decisions, *worker, admit);
}

bool tidegate_worker_passes_uncharged(tidegate_worker* worker, int64_t now_ns, const void* datagram,
                                      size_t size, const tidegate_tunnel* from) {
  constexpr std::size_t kLongestDatagram = 128;  // More than any such packet with its headers and padding.
  if (size > kLongestDatagram) return false;
  const std::span bytes(static_cast<const std::byte*>(datagram), size);
  PacketHeader header;
  const PacketFault fault = parse_vxlan(bytes, header);
  if (!worker->admits_neighbours(worker->origin + Duration{now_ns}, bytes, fault, header, *from))
    return false;
  worker->counters.received.add(1);
  worker->counters.arp_passed.add(1);
  worker->counters.forwarded.add(1);
  return true;
}

size_t tidegate_worker_release(tidegate_worker* worker, int64_t now_ns, tidegate_decision* released,
                               size_t room) {
  if (worker->worker.held() == 0) return 0;
  worker->duties->fulfil(embed::Duties::kRelease);
  std::array<Decision, 512> run;
  std::size_t total = 0;
  for (std::size_t count = run.size(); count == run.size() && total < room; total += count) {
    count = worker->worker.release(worker->origin + Duration{now_ns},
                                   std::span(run).first(std::min(room - total, run.size())));
    embed::hand_over(std::span(run).first(count), released + total, *worker);
  }
  return total;
}

size_t tidegate_worker_held(const tidegate_worker* worker) { return worker->worker.held(); }

int64_t tidegate_worker_deadline_ns(const tidegate_worker* worker) {
  const Instant deadline = worker->deadline();
  std::int64_t reading = 0;
  if (!__builtin_sub_overflow(deadline.time_since_epoch().count(), worker->origin.time_since_epoch().count(),
                              &reading))
    return reading;
  return deadline > worker->origin ? INT64_MAX : INT64_MIN;
}

bool tidegate_worker_may_send(const tidegate_worker* worker) { return worker->deadline() != kLongAgo; }

bool tidegate_worker_may_send_late(const tidegate_worker* worker, const tidegate_packet* packet) {
  return worker->may_send_late(embed::header_of(*packet, worker->network, false));
}

void tidegate_worker_unsent(tidegate_worker* worker, const tidegate_packet* packets, size_t count) {
  if (count > 0) worker->duties->fulfil(embed::Duties::kAskDeadline);
  for (const tidegate_packet& packet : std::span(packets, count))
    worker->worker.count_unsent(embed::header_of(packet, worker->network, false));
}

void tidegate_worker_sent(tidegate_worker* worker, int64_t now_ns) {
  worker->close_books();
  worker->worker.sent(worker->origin + Duration{now_ns});
  if (!std::exchange(worker->has_admitted, false)) worker->worker.rest();
}

void tidegate_worker_count_losses(tidegate_worker* worker, const tidegate_losses* losses) {
  worker->counters.overflowed.add(losses->overflowed);
  worker->counters.malformed.add(losses->malformed);
  worker->counters.cancelled.add(losses->unsent);
}
