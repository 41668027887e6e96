#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "audit/records.h"
#include "base/shard_map.h"
#include "scenario/random.h"
#include "sim/costs.h"
#include "sim/event_queue.h"

namespace tidegate::sim {

// How long a node's code takes. By default it takes no time.
struct CodeTime {
  Duration step{};        // For each message received, timer and batch of packets.
  Duration message{};     // For the system call and authentication of each, sent or received.
  Duration slice_byte{};  // For each byte of a slice message, in place of the work on its entries.
  Duration packet{};      // For each that is read,
  Duration forwarding{};  // and for each that is sent.

  // Adds this many times what the code really takes here. No run then repeats exactly.
  double slowdown = 0;

  bool operator==(const CodeTime&) const = default;
};

// A server's forwarding threads. With none, its control thread forwards.
struct Workers {
  std::size_t count = 0;
  bool never_hold = false;       // See tidegate_options.
  Duration longest_send = 30us;  // Of a batch. Meanwhile the other threads go on.
  Duration longest_stall{};      // One batch in a thousand takes up to this long instead.
  bool row_is_one_flow =
      false;  // Otherwise each row of traffic is spread over all of them, as many flows are.
};

// An allocator's slice threads, each on a core of its own. With none, the node's thread runs the shards.
struct SliceCores {
  std::uint32_t count = 0;

  // Shards keep moving to random threads, and threads stall for a few milliseconds. That finds faults in
  // moves, which are otherwise rare. Off, as no real allocator behaves so. Turn it on after a change to
  // session/threads. See journal/shard-threads.md.
  bool restless = false;
};

// How the machines and the network behave while nothing is broken. The defaults resemble loopback.
struct Conditions {
  Duration delay = 50us;   // Of a control message, one way.
  Duration jitter = 50us;  // Up to this much more, which reorders messages.
  double loss = 0;
  double duplicates = 0;            // The share of messages that arrive again, up to three seconds later.
  Duration timer_lateness = 100us;  // A timer fires up to this late.
  Duration longest_stall{};         // Each node stalls about once a second, for up to this long.
  Duration read_gap{};              // A server wakes only this often, or for a message, as a busy relay does.
  Duration disk_latency = 1ms;      // A synced write takes from half to one and a half times this.
  double lost_answers = 0;          // The share of admin calls that succeed unknown to the caller.

  // Servers know how long each packet lay unread, as relays do. Attached servers and the library do not.
  bool knows_arrivals = false;

  // A server's socket drops packets while its oldest has lain there for this long, as that of a late relay
  // does.
  Duration longest_unread = kForever;

  // From the start of traffic, an allocator's network carries at most so many messages a second each way.
  // With 0, there is no limit.
  std::uint32_t allocator_messages_per_second = 0;

  // Clocks drift within this range. It must hold zero, and be under 1,000 ppm wide.
  std::int64_t slowest_clock_ppm = 0;
  std::int64_t fastest_clock_ppm = 0;

  // A server that wakes on a stopped clock and hears of it from nobody may break the strict promise. Unless
  // this is set, the clock of such a server has run through the pause after all.
  // Off, so that this known issue hides no other breach. Turn it on to study such wakes, which no other
  // schedule plays. The gain was not measured. See journal/bugs/cut-off-wake-leaks.md.
  bool clocks_stop_out_of_reach = false;

  // May alter each message sent after the start of traffic, as a faulty node that holds the key would.
  std::function<void(std::string& message)> damage;

  // Owners plan at random, which shows that no plan can pass a cap. Off, as the floor under leases is then
  // not judged. Turn it on after a change to the meters or the ledger. The gain was not measured. See
  // journal/sharing-rules.md.
  bool random_planner = false;

  // Packets could reach the next hop up to this much closer together than they left.
  Duration sink_jitter{};

  // The wall clocks at the start of traffic. With it, nodes keep usage, and the bills are checked.
  std::optional<Duration> wall_clock;

  Workers workers;
  ShardMap shards;
  SliceCores slice_threads;
  CodeTime allocator_code;
  CodeTime server_code;

  // Times each node's code, for the CPU figures of a report. Off, as it slows the simulation, by an amount
  // that was not measured. `sim run` turns it on, and so should whatever reads those figures. No journal
  // entry covers it.
  bool meter_cpu = false;
  bool keeps_estates = false;  // Servers do, as for a standby.
  bool has_two_networks = false;
  Duration second_delay{};  // What the second adds to `delay`.
};

struct TraceOptions {
  std::function<void(std::string_view line)> write;  // No trace without it.
  TrueTime messages_from = kForever;                 // Every control message in this span is traced too.
  TrueTime messages_until = kForever;
};

// A check that failed.
struct Violation {
  std::string check;
  std::string detail;
  TrueTime at{};
  double part_of_floor = 0;  // If a floor was missed: what passed, over what was owed.
};

// What every part of one simulation shares: time, chance, the trace, the evidence and the verdict.
class World {
 public:
  World(TrueTime start, std::uint64_t seed, Conditions conditions, TraceOptions trace)
      : events(start), random(seed), conditions(std::move(conditions)), trace_(std::move(trace)) {
    history.clock_error = this->conditions.sink_jitter;
  }

  [[nodiscard]] TrueTime now() const { return events.now(); }
  [[nodiscard]] Duration up_to(Duration most) {
    return Duration{static_cast<std::int64_t>(random.unit() * static_cast<double>(most.count()))};
  }

  [[nodiscard]] bool tracing() const { return static_cast<bool>(trace_.write); }
  [[nodiscard]] bool tracing_messages() const {
    return now() >= trace_.messages_from && now() <= trace_.messages_until;
  }

  // Tracing must never change what happens, so it draws no random number and sets no timer.
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (!tracing()) return;
    trace_.write(
        fmt::format("{:10.6f} {}", to_seconds(now()), fmt::format(format, std::forward<Args>(args)...)));
  }

  // Keeps the first violation of each check.
  void report(Violation violation);
  [[nodiscard]] const std::vector<Violation>& violations() const { return violations_; }

  EventQueue events;
  scenario::Random random;
  const Conditions conditions;

  // The evidence for the auditor.
  audit::History history;
  std::vector<audit::PacketRecord> packets;
  std::uint64_t marked_packets = 0;

  std::function<void(std::uint32_t record, bool is_marked)> deliver;  // If anybody answers packets.

  SliceTraffic slice_traffic;
  std::uint64_t region_id = 0;  // As the allocators' monitors last saw it.

  // Only its spell shows that a reminder which a peer passes on is a replica's.
  std::set<std::uint64_t> relayed_spells;

 private:
  TraceOptions trace_;
  std::vector<Violation> violations_;
};

}  // namespace tidegate::sim
