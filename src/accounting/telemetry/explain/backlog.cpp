#include "telemetry/explain/backlog.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "lease/terms.h"
#include "telemetry/explain/server_log.h"
#include "telemetry/explain/traffic.h"

namespace tidegate::telemetry {
namespace {

using BytesBySecond = std::map<Second, std::uint64_t>;

constexpr auto kOverCap = static_cast<std::size_t>(DropCause::kOverCap);

std::vector<Stall> stalls_in(const auto& spells) {
  std::vector<Stall> stalls;
  for (const wire::Spell& spell : spells) {
    const bool lost_lease = !is_leased(static_cast<LeaseState>(spell.lease_state()));
    // Records of earlier releases lack `stalled`.
    if (!spell.stalled() && !(spell.averaged() && lost_lease)) continue;
    if (stalls.empty() || stalls.back().seconds.until < spell.from()) stalls.push_back({{spell.from()}});
    stalls.back().seconds.until = spell.until();
    stalls.back().lost_lease |= lost_lease;
  }
  return stalls;
}

// Where a line counts the drops that this stall caused.
std::uint64_t& drops_due_to(const Stall& stall, Line& line) {
  return line.dropped[static_cast<std::size_t>(stall.lost_lease ? DropCause::kNoLease : DropCause::kBurst)];
}

// The server took the backlog for a flood, and blamed the cap or a ceiling. This blames the stall instead.
// attribute() and blame_ceiling() later hand back the drops that there was no room for anyway.
void blame_stall(const Stall& stall, Line& line) {
  if (!stall.lost_lease) return;  // The backlog of so short a stall is judged like any other burst.
  drops_due_to(stall, line) += std::exchange(line.dropped[kOverCap], 0) + std::exchange(line.over_ceiling, 0);
}

// Moves bytes from one count to another, until a given number have moved in all.
class Transfer {
 public:
  explicit Transfer(std::uint64_t bytes) : left_(bytes) {}

  std::uint64_t operator()(std::uint64_t& from, std::uint64_t& to,
                           std::uint64_t at_most = std::numeric_limits<std::uint64_t>::max()) {
    const std::uint64_t bytes = std::min({from, left_, at_most});
    from -= bytes;
    left_ -= bytes;
    to += bytes;
    return bytes;
  }

 private:
  std::uint64_t left_;
};

// Bytes that have been taken out of some seconds, and are yet to be given to others.
class Backlog {
 public:
  void take(std::uint64_t bytes, ServerSecond& from) {
    Line& line = from.line;
    Transfer transfer(bytes);
    // A shadow cap may judge a packet in a later second than it left in, so its drops can exceed `offered`.
    const auto take_offered = [&](std::uint64_t& count, std::uint64_t& into) {
      line.offered -= transfer(count, into, line.offered);
    };
    transfer(from.socket_bytes, socket_bytes_);
    take_offered(line.unsent, unsent_);
    std::uint64_t& policed = line.shadow ? shadow_dropped_ : dropped_;
    for (std::uint64_t& count : line.dropped) take_offered(count, policed);
    take_offered(line.over_ceiling, policed);
    transfer(line.refused_elsewhere, refused_elsewhere_);
    take_offered(line.too_big, too_big_);
    transfer(line.offered, forwarded_late_);
  }

  // Shadow mode may have been switched during the stall. A real loss stays real, and no other becomes one.
  void give(std::uint64_t bytes, const Stall& stall, ServerSecond& to) {
    Line& line = to.line;
    Transfer transfer(bytes);
    line.offered += transfer(dropped_, line.shadow ? line.unsent : drops_due_to(stall, line));
    if (line.shadow) line.offered += transfer(shadow_dropped_, drops_due_to(stall, line));
    transfer(shadow_dropped_, line.offered);
    transfer(forwarded_late_, line.offered);
    line.offered += transfer(unsent_, line.unsent);
    line.offered += transfer(too_big_, line.too_big);
    transfer(refused_elsewhere_, line.refused_elsewhere);
    transfer(socket_bytes_, to.socket_bytes);  // Last, since a socket fills before it overflows.
  }

 private:
  std::uint64_t dropped_ = 0;
  std::uint64_t shadow_dropped_ = 0;
  std::uint64_t forwarded_late_ = 0;
  std::uint64_t unsent_ = 0;
  std::uint64_t too_big_ = 0;
  std::uint64_t refused_elsewhere_ = 0;
  std::uint64_t socket_bytes_ = 0;
};

// One of the seconds that a backlog is poured over, like water over uneven ground.
struct Column {
  ServerSecond* second = nullptr;
  std::uint64_t elsewhere = 0;  // What arrived at other servers.
  std::uint64_t least = 0;      // Bounds on what can have arrived at this one.
  std::uint64_t most = 0;

  [[nodiscard]] std::uint64_t filled_to(std::uint64_t level) const {
    return std::clamp(minus(level, elsewhere), least, most);
  }
};

// The lowest level at which the columns have room for all their bytes.
std::uint64_t level_of(const std::vector<Column>& columns) {
  std::uint64_t bytes = 0;
  std::uint64_t highest = 0;
  for (const Column& column : columns) {
    bytes += column.second->arrived();
    highest = std::max(highest, column.elsewhere + column.second->arrived());
  }
  return *std::ranges::partition_point(std::views::iota(std::uint64_t{0}, highest + 1), [&](auto level) {
    std::uint64_t room = 0;
    for (const Column& column : columns) room += column.filled_to(level);
    return room < bytes;
  });
}

// How many of the bytes recorded in a second may have arrived in another.
std::uint64_t movable_bytes(const Stall& stall, const ServerSecond& second) {
  // A stall that the lease outlived was shorter than a lease.
  constexpr double kMostOfBriefStall = 1.0 * kLeaseLength / (1s + kLeaseLength);
  return stall.lost_lease ? second.arrived()
                          : static_cast<std::uint64_t>(kMostOfBriefStall * second.arrived());
}

// Adds the seconds of the stall that have no line. Empty if the cap had no traffic round the stall.
std::vector<Column> columns_of(const Stall& stall, ServerHistory& history, const BytesBySecond& elsewhere) {
  const Span span = stall.with_backlog();
  const auto first = history.seconds.lower_bound(span.from);
  if (first == history.seconds.lower_bound(span.until)) return {};
  const Line& known = first->second.line;
  std::vector<Column> columns;
  for (Second at = span.from; at < span.until; ++at) {
    if (!stall.seconds.contains(at) && !history.seconds.contains(at)) continue;
    const Line empty{.key = key_of(at, direction_in(known.key)), .cap = known.cap, .shadow = known.shadow};
    ServerSecond& second = history.seconds.try_emplace(at, ServerSecond{empty}).first->second;
    const bool began_awake = at > stall.seconds.until;  // Then none of its packets were recorded earlier.
    columns.push_back({.second = &second,
                       .elsewhere = elsewhere.contains(at) ? elsewhere.at(at) : 0,
                       .least = second.arrived() - movable_bytes(stall, second),
                       .most = began_awake ? second.arrived() : std::numeric_limits<std::uint64_t>::max()});
  }
  return columns;
}

void spread(const Stall& stall, const std::vector<Column>& columns) {
  const std::uint64_t level = level_of(columns);
  Backlog backlog;
  for (const Column& column : columns) {
    backlog.take(minus(column.second->arrived(), column.filled_to(level)), *column.second);
  }
  for (const Column& column : columns) {
    backlog.give(column.filled_to(level) - column.second->arrived(), stall, *column.second);
    blame_stall(stall, column.second->line);
  }
}

std::optional<Stall> stall_with_backlog_in(Second second, const std::vector<wire::Spell>& spells) {
  for (const Stall& stall : stalls_in(spells)) {
    if (stall.seconds.until <= second && stall.with_backlog().contains(second)) return stall;
  }
  return std::nullopt;
}

std::uint64_t socket_drops_without_backlog(Second second, const std::vector<wire::Spell>& spells) {
  const std::optional<Stall> stall = stall_with_backlog_in(second, spells);
  const Span span{stall ? stall->seconds.from : second, second + 1};
  std::uint64_t all = 0;
  std::uint64_t own = 0;
  for (const wire::Spell& spell : spells) {
    if (span.contains(spell.from())) all += spell.socket_dropped_packets();
    if (spell.from() == second) own = spell.socket_dropped_packets();
  }
  return std::min<std::uint64_t>(own, all / span.length());
}

}  // namespace

Span Stall::with_backlog() const {
  return {seconds.from, seconds.until + (lost_lease ? kBacklogSeconds : 1)};
}

std::vector<Stall> find_stalls(const wire::Answer::Detail& detail) { return stalls_in(detail.spells()); }

void spread_backlogs(std::span<ServerHistory> servers) {
  // Each server goes alone first, so that none mistakes another's stall for a lull in the traffic.
  BytesBySecond arrived;
  for (ServerHistory& server : servers) {
    for (const Stall& stall : server.stalls) spread(stall, columns_of(stall, server, {}));
    for (const auto& [at, second] : server.seconds) arrived[at] += second.arrived();
  }
  for (ServerHistory& server : servers) {
    if (server.stalls.empty()) continue;
    for (const auto& [at, second] : server.seconds) arrived[at] -= second.arrived();
    for (const Stall& stall : server.stalls) {
      if (stall.lost_lease) spread(stall, columns_of(stall, server, arrived));
    }
    for (const auto& [at, second] : server.seconds) arrived[at] += second.arrived();
  }
}

std::vector<Line> without_backlogs(Second second, const std::vector<wire::Spell>& spells,
                                   const std::function<std::vector<Line>(Second)>& read) {
  std::vector<Line> lines = read(second);
  const std::optional<Stall> stall = stall_with_backlog_in(second, spells);
  if (!stall) return lines;

  // The seconds of a stall are even parts of one sample, so the last stands for them all.
  std::map<std::pair<Key, Serial>, std::uint64_t> arrived;
  for (Second at = stall->seconds.until - 1; at <= second; ++at) {
    const Second times = stall->seconds.contains(at) ? stall->seconds.length() : 1;
    for (const Line& line : read(at))
      arrived[{line.key, line.ceiling}] += times * ServerSecond{line}.arrived();
  }
  for (Line& line : lines) {
    const std::uint64_t mean = arrived[{line.key, line.ceiling}] / (second + 1 - stall->seconds.from);
    ServerSecond own{line};
    Backlog().take(minus(own.arrived(), mean), own);
    line = own.line;
    blame_stall(*stall, line);
  }
  return lines;
}

std::optional<double> socket_loss_in(Second second, const std::vector<wire::Spell>& spells) {
  for (const wire::Spell& spell : spells) {
    if (!Span{spell.from(), spell.until()}.contains(second)) continue;
    if (spell.received_packets() == 0) return 0;
    return static_cast<double>(socket_drops_without_backlog(second, spells)) / spell.received_packets();
  }
  return std::nullopt;
}

}  // namespace tidegate::telemetry
