#pragma once

#include <cmath>
#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "audit/records.h"
#include "scenario/schedule.h"
#include "sim/congestion.h"
#include "sim/event_queue.h"

namespace tidegate::sim {

// One TCP connection, which reacts to loss, marks and delay.
struct Download {
  std::uint32_t row = 0;  // It has the times, the addresses and one server, and a rate of zero.
  Congestion::Kind congestion = Congestion::Kind::kCubic;
  Duration round_trip{};
  Rate link;                        // The sender's.
  std::uint32_t most_segments = 1;  // In one offloaded packet.
  double segments = HUGE_VAL;       // In all.
};

// The senders of some downloads. Their acknowledgements are never lost, and meet no cap.
class Senders final : private Sleeper {
 public:
  // Returns the packet's number, which must be higher than the last.
  using Send = std::function<std::uint32_t(const scenario::TimedPacket&)>;

  Senders(EventQueue& events, const scenario::Scenario& scenario, std::span<const Download> downloads,
          Send send);

  // Ignores the packets of other rows.
  void deliver(std::uint32_t row, std::uint32_t number, bool is_marked);

 private:
  struct Sent {
    std::uint32_t number;
    double segments;
    TrueTime at;
    double delivered;  // These two are the connection's, as they were then.
    TrueTime delivered_at;
  };
  struct Answer {
    TrueTime at;
    std::uint32_t number;
    bool is_marked;
  };
  struct Connection : Download {
    std::unique_ptr<Congestion> control;
    std::deque<Sent> sent;
    std::deque<Answer> answers;
    double in_flight = 0;
    double delivered = 0;
    double round_ends = 0;  // With a packet that was sent after so many had been delivered.
    Duration smoothed{};    // Round trip.
    int silences = 0;       // In a row. The first draws a probe, and the others are timeouts.
    TrueTime delivered_at{};
    TrueTime backed_off_at = -kForever;
    TrueTime sends_at{};
    TrueTime silent_at = kForever;
    TrueTime wakes_at = kForever;
  };

  void wake(std::uint32_t index) override;
  void wake_at(TrueTime time, Connection& connection);
  void take(Connection& connection, Answer answer);
  [[nodiscard]] TrueTime send_next(Connection& connection);
  void expect_answer(Connection& connection) const;

  EventQueue& events_;
  const scenario::Scenario& scenario_;
  Send send_;
  std::deque<Connection> connections_;
  std::vector<Connection*> by_row_;
};

// What becomes of all packets at one central shaper for the first group, with a queue of 20 ms.
[[nodiscard]] std::vector<audit::PacketRecord> shape_centrally(const scenario::Scenario& scenario,
                                                               std::span<const Download> downloads);

// Of the packets that were sent after the first 2 s.
struct Goodput {
  Goodput(const scenario::Scenario& scenario, std::span<const audit::PacketRecord> packets);

  double part_of_cap = 0;
  double lost_part = 0;  // Of TCP's bytes.
};

}  // namespace tidegate::sim
