#include "sim/downloads.h"

#include <algorithm>
#include <optional>

#include "sim/simulation.h"

namespace tidegate::sim {
namespace {

constexpr double kSegmentBytes = 1500;
constexpr Duration kShortestTimeout = 200ms;
constexpr Duration kFirstTimeout = 1s;

[[nodiscard]] Duration time_for(double bytes, Rate rate) {
  return from_seconds(8 * bytes / static_cast<double>(rate.bits_per_second));
}

}  // namespace

Senders::Senders(EventQueue& events, const scenario::Scenario& scenario, std::span<const Download> downloads,
                 Send send)
    : events_(events), scenario_(scenario), send_(std::move(send)), by_row_(scenario.rows.size()) {
  for (const Download& download : downloads) {
    Connection& connection = connections_.emplace_back(download, Congestion::make(download.congestion));
    by_row_[download.row] = &connection;
    wake_at(scenario.rows[download.row].start, connection);
  }
}

void Senders::deliver(std::uint32_t row, std::uint32_t number, bool is_marked) {
  if (Connection* const connection = by_row_[row]) {
    connection->answers.push_back({events_.now() + connection->round_trip, number, is_marked});
    wake_at(connection->answers.front().at, *connection);
  }
}

void Senders::wake_at(TrueTime time, Connection& connection) {
  if (time < connection.wakes_at) events_.wake_at(connection.wakes_at = time, *this, connection.row);
}

void Senders::wake(std::uint32_t index) {
  Connection& connection = *by_row_[index];
  const TrueTime now = events_.now();
  if (now < connection.wakes_at || now >= std::min(scenario_.rows[index].end, scenario_.duration)) return;
  for (; !connection.answers.empty() && connection.answers.front().at <= now; connection.answers.pop_front())
    take(connection, connection.answers.front());
  if (now >= connection.silent_at && ++connection.silences > 1) {
    if (connection.silences == 2) connection.control->back_off(now);
    connection.control->time_out();
    connection.sent.clear();
    connection.in_flight = 0;
  }
  const TrueTime next = send_next(connection);
  connection.wakes_at = kForever;
  wake_at(std::min({next, connection.silent_at,
                    connection.answers.empty() ? kForever : connection.answers.front().at}),
          connection);
}

// A flow stays in order, so what was sent before an acknowledged packet is lost.
void Senders::take(Connection& connection, Answer answer) {
  for (; !connection.sent.empty() && connection.sent.front().number <= answer.number;
       connection.sent.pop_front()) {
    const Sent& sent = connection.sent.front();
    connection.in_flight -= sent.segments;
    if ((sent.number < answer.number || answer.is_marked) && sent.at > connection.backed_off_at)
      connection.control->back_off(connection.backed_off_at = answer.at);
    if (sent.number < answer.number) continue;
    const Duration round_trip = answer.at - sent.at;
    connection.smoothed += (round_trip - connection.smoothed) / (connection.delivered == 0 ? 1 : 8);
    connection.delivered += sent.segments;
    connection.delivered_at = answer.at;
    connection.silences = 0;
    const bool begins_round = sent.delivered >= connection.round_ends;
    if (begins_round) connection.round_ends = connection.delivered;
    if (sent.at > connection.backed_off_at || connection.congestion == Congestion::Kind::kBbr)
      connection.control->acknowledge(
          {answer.at, round_trip, sent.segments, connection.in_flight,
           (connection.delivered - sent.delivered) / to_seconds(answer.at - sent.delivered_at),
           begins_round});
    expect_answer(connection);
  }
  if (connection.sent.empty()) connection.silent_at = kForever;
}

// As in Linux, a packet holds a millisecond of the flow, and waits for room in the window. Returns when the
// next may be sent, unless that takes an acknowledgement.
TrueTime Senders::send_next(Connection& connection) {
  const TrueTime now = events_.now();
  const Congestion& control = *connection.control;
  const double rate = control.window() / to_seconds(std::max<Duration>(connection.smoothed, 10us));
  const double wanted = connection.smoothed == 0s ? 2 : (control.pace() > 0 ? control.pace() : rate) / 1000;
  const bool probes = now >= connection.silent_at;
  const double segments = std::floor(std::min(
      {probes ? 1 : std::max(2.0, wanted), 1.0 * connection.most_segments,
       std::max(1.0, control.window() / 2),
       std::max(probes ? 1.0 : 0.0, connection.segments - connection.delivered - connection.in_flight)}));
  if (!probes && (segments == 0 || connection.in_flight + segments > control.window())) return kForever;
  if (!probes && now < connection.sends_at) return connection.sends_at;
  if (connection.sent.empty()) connection.delivered_at = now;
  const auto bytes = static_cast<std::uint16_t>(segments * kSegmentBytes);
  const std::uint32_t number = send_({now, connection.row, scenario_.rows[connection.row].servers[0], bytes});
  connection.sent.push_back({number, segments, now, connection.delivered, connection.delivered_at});
  connection.in_flight += segments;
  if (probes || connection.silent_at == kForever) expect_answer(connection);
  return connection.sends_at =
             now + std::max(time_for(bytes, connection.link),
                            control.pace() > 0 ? from_seconds(segments / control.pace()) : 0s);
}

void Senders::expect_answer(Connection& connection) const {
  const Duration timeout = connection.smoothed + kShortestTimeout;
  connection.silent_at =
      events_.now() + (connection.smoothed == 0s  ? kFirstTimeout
                       : connection.silences == 0 ? 2 * connection.smoothed + 4ms
                                                  : timeout * (1 << (connection.silences - 1)));
}

std::vector<audit::PacketRecord> shape_centrally(const scenario::Scenario& scenario,
                                                 std::span<const Download> downloads) {
  constexpr Duration kQueue = 20ms;
  constexpr Duration kBurst = 2ms;
  const Rate cap = scenario.groups[0].limits.cap(Direction::kIngress);
  EventQueue events(0s);
  std::vector<audit::PacketRecord> packets;
  TrueTime paid_until = -kBurst;
  std::optional<Senders> senders;
  const auto send = [&](const scenario::TimedPacket& packet) {
    const auto number = static_cast<std::uint32_t>(packets.size());
    audit::PacketRecord& record = packets.emplace_back(record_of(packet));
    const TrueTime turn = std::max(paid_until, packet.at - kBurst);
    if (turn > packet.at + std::max(kQueue, time_for(4 * kSegmentBytes, cap))) return number;
    paid_until = turn + time_for(packet.bytes, cap);
    record.received_us = audit::PacketRecord::time_of(std::max(turn, packet.at));
    events.call_at(turn, [&, row = packet.row, number] { senders->deliver(row, number, false); });
    return number;
  };
  senders.emplace(events, scenario, downloads, send);
  for (scenario::Schedule schedule(scenario); !schedule.done(); schedule.advance()) {
    events.run_until(schedule.packet().at);
    send(schedule.packet());
  }
  events.run_until(scenario.duration);
  return packets;
}

Goodput::Goodput(const scenario::Scenario& scenario, std::span<const audit::PacketRecord> packets) {
  constexpr Duration kWarmUp = 2s;
  double passed = 0;
  double tcp = 0;
  for (const audit::PacketRecord& packet : packets) {
    if (packet.sent_us < to_micros(kWarmUp)) continue;
    passed += packet.received_us < to_micros(scenario.duration) ? packet.bytes : 0;
    if (!scenario.rows[packet.row].tcp) continue;
    tcp += packet.bytes;
    lost_part += packet.received() ? 0 : packet.bytes;
  }
  lost_part /= std::max(1.0, tcp);
  part_of_cap = to_seconds(time_for(passed, scenario.groups[0].limits.cap(Direction::kIngress))) /
                to_seconds(scenario.duration - kWarmUp);
}

}  // namespace tidegate::sim
