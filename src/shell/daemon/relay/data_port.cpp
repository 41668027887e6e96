#include "daemon/relay/data_port.h"

#include <cmath>

#include "net/clock.h"
#include "net/event_loop.h"

namespace tidegate {
namespace {

constexpr std::size_t kMaxHeldBytes = std::size_t{48} << 20;

// In one batch of a worker, beyond as many as the last batch may have added. So every line gets shorter.
constexpr std::size_t kMostReleased = 512;

// ARP and uncapped packets use no share, so they need not leave before one ends.
constexpr Duration kUnpaidPatience = 1s;

// By a full cap if the packet has one, and otherwise by its smallest.
std::optional<Shedder::Sample> sample_of(const Datagram& datagram, std::uint32_t length,
                                         const BacklogDebt::Caps& caps) {
  if (caps.empty()) return std::nullopt;
  const BacklogDebt::Cap& cap = *std::ranges::min_element(
      caps, {}, [](const auto& one) { return std::pair(!one.is_busy, one.even_share); });
  return Shedder::Sample{ShedKey::of(datagram.bytes, direction_of(cap.id)),
                         length / std::max(1.0, static_cast<double>(cap.even_share)), cap.is_busy};
}

}  // namespace

DataPort::DataPort(const DataSocket& socket, ServerHost& host, std::size_t worker)
    : host_(host),
      node_(host.has_workers() ? nullptr : &host.node()),
      worker_(host.node().worker(worker)),
      counters_(host.counters(worker)),
      has_two_hops_(socket.next_hops->size() > 1),
      reader_(socket),
      writer_(*socket.next_hops),
      too_big_replies_(socket) {}

void DataPort::serve() {
  if (host_.reminders().nap_if_in_doubt()) return;
  Instant turn_end = kNever;
  Instant now;
  do {
    // A batch of their own, as their tokens have little time left.
    now = send_released(read());
    turn_end = std::min(turn_end, now + kTurnLength);
    admit(now);
    now = send(now);
  } while (reader_.was_full() && now < turn_end);
}

Instant DataPort::send_released(Instant now) {
  if (host_.reminders().nap_if_in_doubt()) return now;
  release(now);
  now = send(now);
  if (shedder_.is_active()) follow_shedder(now);
  return now;
}

// The kernel compiles all filters of a machine under one lock, whose holder may be waiting for a core. So a
// thread of its own sets them.
void DataPort::follow_shedder(Instant now) {
  shedder_.set_rules_since(rules_since_);
  if (!shedder_.is_due(now, reader_.backlog_age()) || !shedder_.review(now, reader_.socket_state())) return;
  rules_since_ = kNever;
  const auto set_rules = [this, rules = std::vector(shedder_.rules().begin(), shedder_.rules().end())] {
    are_rules_refused_ = !reader_.set_rules(rules);
    rules_since_ = local_now();
  };
  try {
    if (!filter_thread_) filter_thread_.emplace(/*niceness=*/0);
    filter_thread_->offload()(set_rules);
  } catch (const std::runtime_error&) {
    set_rules();  // The process may start no more threads.
  }
}

Instant DataPort::read() {
  writer_.follow_mtu();
  const std::size_t received = reader_.read(writer_.longest_datagram());
  const Instant now = local_now();
  pacer_.note_read(now, received);
  return now;
}

void DataPort::admit(Instant now) {
  reader_.hand_in(counters_);
  pass_discovery(now);
  if (reader_.backlog().is_behind() || shedder_.is_active()) shed(now);
  PacketBatch& batch = reader_.packets();
  choose_hops(batch);
  drop_undeliverable(now);
  decisions_.resize(batch.headers.size());
  node_ != nullptr ? node_->admit(now, batch.headers, decisions_)
                   : worker_.admit(now, batch.headers, decisions_);
  for (std::size_t i = 0; i < decisions_.size(); ++i) {
    batch.datagrams[i].leave_by = worker_.leave_by();
    if (passes(decisions_[i].verdict)) pass(batch.datagrams[i], batch.headers[i], decisions_[i].verdict);
    if (decisions_[i].verdict == Verdict::kHold)
      hold(decisions_[i].ticket, batch.datagrams[i], batch.headers[i]);
  }
}

// Tells the shedder of the batch, and drops what its rules have come too late for.
void DataPort::shed(Instant now) {
  if (!shedder_.is_active()) shedder_.begin(now, reader_.socket_state());
  shedder_.set_rules_since(rules_since_);
  PacketBatch& batch = reader_.packets();
  groups_.resize(batch.headers.size());
  worker_.classify(batch.headers, groups_);
  std::size_t kept = 0;
  double filtered = 0;
  for (std::size_t i = 0; i < groups_.size(); ++i) {
    const Duration age = batch.headers[i].unread_ms * 1ms;
    const auto sample = sample_of(batch.datagrams[i], groups_[i].length, worker_.enforced_caps(groups_[i]));
    const double weight = count_filtered(now, batch.datagrams[i], batch.headers[i]);
    filtered += weight - 1;
    if (shedder_.note(now, age, weight, sample) && reader_.backlog().sheds(age)) {
      worker_.count_lost(now, batch.headers[i], PacketOutcomes::kUnsent);
    } else {
      batch.datagrams[kept] = batch.datagrams[i];
      batch.headers[kept++] = batch.headers[i];
    }
  }
  counters_.received.add(std::llround(filtered));  // As they are among their groups' offered bytes.
  shedder_.count_unjudged(groups_.size() - kept);
  counters_.cancelled.add(groups_.size() - kept);
  batch.resize(kept);
}

// The kernel does not say whose packets its filter has dropped, but each that it passes is a random sample of
// them. Returns for how many this one stands.
double DataPort::count_filtered(Instant now, const Datagram& datagram, PacketHeader header) {
  if (are_rules_refused_) return 1;
  const double weight =
      shedder_.weight_of(now - header.unread_ms * 1ms, ShedKey::of(datagram.bytes, Direction::kIngress),
                         ShedKey::of(datagram.bytes, Direction::kEgress));
  header.length = static_cast<std::uint32_t>(std::lround((weight - 1) * header.length));
  if (header.length > 0) worker_.count_lost(now, header, PacketOutcomes::kUnsent);
  return weight;
}

void DataPort::choose_hops(PacketBatch& batch) {
  if (!has_two_hops_) return;
  groups_.resize(batch.headers.size());
  worker_.find_customers(batch.headers, groups_);
  for (std::size_t i = 0; i < groups_.size(); ++i) {
    std::uint8_t& hop = batch.datagrams[i].onward.hop;
    if (hop != Onward::kByDestination) continue;
    if (const std::optional<Address> wanted = solicited_address(batch.datagrams[i].bytes))
      worker_.find_customers(std::array{PacketHeader{.destination = *wanted}}, {&groups_[i], 1});
    hop = groups_[i].destination == kNoGroup ? Onward::kMainHop : Onward::kIngressHop;
  }
}

// Keeps in the batch what passes uncharged. Other neighbour discovery joins the packets that are policed.
void DataPort::limit_discovery(Instant now) {
  if (!neighbours_) neighbours_.emplace(worker_);
  PacketBatch& batch = reader_.discovery();
  std::size_t kept = 0;
  for (std::size_t i = 0; i < batch.headers.size(); ++i) {
    if (neighbours_->admit(now, batch.datagrams[i].bytes, batch.headers[i], reader_.discovery_sources()[i])) {
      batch.datagrams[kept] = batch.datagrams[i];
      batch.headers[kept++] = batch.headers[i];
    } else if (batch.headers[i].source.family == Family::kIpv6) {
      reader_.packets().add(batch.datagrams[i], batch.headers[i]);
    } else {
      counters_.arp_limited.add(1);
    }
  }
  batch.resize(kept);
}

void DataPort::pass_discovery(Instant now) {
  PacketBatch& batch = reader_.discovery();
  if (batch.datagrams.empty()) return;
  limit_discovery(now);
  choose_hops(batch);
  const std::size_t taken = writer_.send(batch.datagrams, now + kUnpaidPatience);
  counters_.arp_passed.add(taken);
  counters_.forwarded.add(taken);
  counters_.cancelled.add(batch.datagrams.size() - taken);
}

// Before policing, so that what can never arrive is neither charged nor billed.
void DataPort::drop_undeliverable(Instant now) {
  PacketBatch& batch = reader_.packets();
  std::size_t kept = 0;
  for (std::size_t i = 0; i < batch.datagrams.size(); ++i) {
    const Datagram& datagram = batch.datagrams[i];
    if (!writer_.has_route(datagram.onward.hop)) {
      worker_.count_lost(now, batch.headers[i], PacketOutcomes::kUnsent);
      counters_.no_route.add(1);
    } else if (datagram.bytes.size() > writer_.longest_datagram(datagram.onward.hop)) {
      drop_too_big(now, datagram, batch.headers[i]);
    } else if (kept++ != i) {
      batch.datagrams[kept - 1] = datagram;
      batch.headers[kept - 1] = batch.headers[i];
    }
  }
  batch.resize(kept);
}

void DataPort::drop_too_big(Instant now, const Datagram& datagram, const PacketHeader& header) {
  worker_.count_lost(now, header, PacketOutcomes::kTooBig);
  counters_.too_big.add(1);
  const Endpoint* const sender = reader_.sender_of_long(datagram);
  if (sender == nullptr) return;
  too_big_replies_.reply(now, {datagram, header, *sender, worker_.party_of(header),
                               writer_.longest_datagram(datagram.onward.hop)});
}

void DataPort::pass(Datagram datagram, const PacketHeader& header, Verdict verdict) {
  if (verdict == Verdict::kMark) mark_congestion(datagram);
  outgoing_.add(datagram, header);
}

void DataPort::hold(Ticket ticket, const Datagram& datagram, const PacketHeader& header) {
  if (ticket >= held_.size()) held_.resize(ticket + 1);
  held_[ticket] = {.onward = datagram.onward, .header = header};
  if (held_bytes_ + datagram.bytes.size() > kMaxHeldBytes) return;
  held_[ticket].bytes.assign(datagram.bytes.begin(), datagram.bytes.end());
  held_bytes_ += datagram.bytes.size();
}

void DataPort::release(Instant now) {
  released_.clear();
  if (node_ != nullptr) {
    node_->release(now, released_);
  } else {
    released_.resize(std::min(worker_.held(), decisions_.size() + kMostReleased));
    released_.resize(worker_.release(now, released_));
  }
  for (const Decision& decision : released_) {
    Copy copy = std::exchange(held_[decision.ticket], {});
    held_bytes_ -= copy.bytes.size();
    if (!passes(decision.verdict)) continue;
    if (copy.bytes.empty()) {
      worker_.count_unsent(copy.header);
      counters_.cancelled.add(1);
    } else {
      pass({copy.bytes, copy.onward, worker_.leave_by(decision.ticket)}, copy.header, decision.verdict);
      leaving_.push_back(std::move(copy));  // Moving a vector leaves its bytes where they are.
    }
  }
}

// Returns how many the kernel took.
std::size_t DataPort::send_in_one_call(std::span<const Datagram> datagrams) {
  const auto wait = [&](Instant until) { return host_.reminders().sleep_until_read(until); };
  const Instant leave_by = std::ranges::min(datagrams, {}, &Datagram::leave_by).leave_by;
  const Instant deadline = worker_.send_deadline(wait, leave_by);
  const auto revoked = [&] { return worker_.send_deadline(wait, leave_by) < deadline; };
  const auto own_deadline = [&](const Datagram& late) {
    const Instant time = local_now();
    if (const Instant own = worker_.send_deadline(wait, late.leave_by); time < own) return own;
    return worker_.may_leave_late(time, header_of(late), wait) ? time + kUnpaidPatience : kLongAgo;
  };
  const std::size_t taken = writer_.send(datagrams, deadline, own_deadline, revoked);
  for (const Datagram& unsent : writer_.unsent()) worker_.count_unsent(header_of(unsent));
  backlog_.add_unconfirmed();
  return taken;
}

Instant DataPort::send(Instant now) {
  backlog_.settle(now);
  counters_.cancelled.add(backlog_.drop_excess(outgoing_));
  std::size_t taken = 0;
  if (!outgoing_.datagrams.empty()) {
    groups_.resize(outgoing_.headers.size());
    worker_.classify(outgoing_.headers, groups_);
    for (std::size_t first = 0, count = 0; first < groups_.size(); first += count) {
      count = worker_.fit_in_one_call(std::span(groups_).subspan(first));
      taken += send_in_one_call(std::span(outgoing_.datagrams).subspan(first, count));
    }
    now = local_now();
    worker_.note_left(now);
  }
  node_ != nullptr ? node_->sent(now) : worker_.sent(now);
  counters_.forwarded.add(taken);
  counters_.cancelled.add(outgoing_.datagrams.size() - taken);
  outgoing_.resize(0);
  leaving_.clear();
  return now;
}

}  // namespace tidegate
