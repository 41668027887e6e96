#include "sim/bill_check.h"

#include <algorithm>
#include <map>
#include <set>

#include "sim/monitors.h"

namespace tidegate::sim {
namespace {

constexpr Duration kBilledAfter = 3s;  // A bill shows the seconds that have ended on every server.
constexpr Duration kLongestWait = 30s;
constexpr Duration kPollGap = 50ms;

// What passed in one direction of one group.
struct Forwarded {
  std::map<std::uint16_t, std::vector<std::uint64_t>> sure;  // By server, and then by second.
  std::uint64_t most = 0;  // With the packets of addresses that have not always been the group's.
};

using Lane = std::pair<std::uint32_t, Direction>;

struct Holders {
  std::set<std::uint32_t> groups;  // Each that has ever had the address.
  bool has_changed = false;
};

Holders holders_of(const Address& address, const scenario::Scenario& scenario) {
  const auto has_it = [&](const std::vector<Prefix>& members) {
    return std::ranges::any_of(members, [&](const Prefix& member) { return member.contains(address); });
  };
  Holders holders;
  for (std::uint32_t group = 0; group < scenario.groups.size(); ++group) {
    if (has_it(scenario.groups[group].members)) holders.groups.insert(group);
  }
  for (const scenario::Event& event : scenario.events) {
    const auto* const change = std::get_if<scenario::Change>(&event.what);
    if (change == nullptr || !has_it(change->members)) continue;
    holders.groups.insert(change->group);
    holders.has_changed = true;
  }
  return holders;
}

std::map<Lane, Forwarded> count_forwarded(const World& world, const scenario::Scenario& scenario) {
  std::vector<std::array<Holders, 2>> holders;
  holders.reserve(scenario.rows.size());
  for (const scenario::Row& row : scenario.rows)
    holders.push_back({holders_of(row.destination, scenario), holders_of(row.source, scenario)});
  std::map<Lane, Forwarded> lanes;
  for (const audit::PacketRecord& packet : world.packets) {
    if (!packet.received()) continue;
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      const auto& [groups, has_changed] = holders[packet.row][static_cast<std::size_t>(direction)];
      for (const std::uint32_t group : groups) {
        Forwarded& lane = lanes[{group, direction}];
        lane.most += packet.bytes;
        if (has_changed) continue;
        std::vector<std::uint64_t>& seconds = lane.sure[packet.server];
        const std::size_t second = packet.received_us / 1'000'000;
        seconds.resize(std::max(seconds.size(), second + 2));
        seconds[second] += packet.bytes;
      }
    }
  }
  return lanes;
}

// An interval lists only its first few gaps, so any other server may lack all of it.
telemetry::Second seconds_of_gap(std::uint16_t server, const telemetry::UsageReport& report) {
  telemetry::Second seconds = 0;
  for (const telemetry::IntervalState& interval : report.intervals) {
    const auto own = std::ranges::find(interval.gaps, server, &telemetry::Gap::server);
    const auto any = std::ranges::find(interval.gaps, telemetry::kUnknownServer, &telemetry::Gap::server);
    if (own != interval.gaps.end()) seconds += own->seconds;
    if (any != interval.gaps.end()) seconds += any->seconds;
    if (own == interval.gaps.end() && interval.servers_with_gaps > interval.gaps.size())
      seconds += telemetry::kInterval;
  }
  return seconds;
}

// The region's seconds need not begin with the traffic's, so one of them can hold two of those.
std::uint64_t least_bill(const Forwarded& forwarded, const telemetry::UsageReport& report) {
  std::uint64_t least = 0;
  for (auto [server, seconds] : forwarded.sure) {
    std::ranges::sort(seconds, std::greater{});
    const auto excused = static_cast<std::size_t>(2 * seconds_of_gap(server, report));
    for (std::size_t i = excused; i < seconds.size(); ++i) least += seconds[i];
  }
  return least;
}

}  // namespace

std::vector<Passage> passages_of(std::uint32_t group, const World& world,
                                 const scenario::Scenario& scenario) {
  std::vector<std::array<bool, 2>> pays;
  pays.reserve(scenario.rows.size());
  for (const scenario::Row& row : scenario.rows)
    pays.push_back({holders_of(row.destination, scenario).groups.contains(group),
                    holders_of(row.source, scenario).groups.contains(group)});
  std::vector<Passage> passages;
  for (const audit::PacketRecord& packet : world.packets) {
    for (const Direction direction : {Direction::kIngress, Direction::kEgress}) {
      if (packet.received() && pays[packet.row].at(static_cast<std::size_t>(direction)))
        passages.push_back({packet.received_us * 1us, direction, packet.bytes});
    }
  }
  std::ranges::sort(passages, {}, &Passage::at);
  return passages;
}

absl::StatusOr<telemetry::UsagePage> await_bill(World& world, AllocatorProcess& allocator,
                                                const std::string& group) {
  using Answer = std::optional<absl::StatusOr<telemetry::UsagePage>>;
  const auto answer = std::make_shared<Answer>(absl::UnavailableError("it was not asked"));
  for (const TrueTime limit = world.now() + kLongestWait;
       world.now() < limit && (!*answer || absl::IsUnavailable((*answer)->status()));) {
    if (std::exchange(*answer, std::nullopt))
      ask_for_bill(allocator, group, [answer](auto page) { *answer = std::move(page); });
    world.events.run_until(world.now() + kPollGap);
  }
  return answer->value_or(absl::DeadlineExceededError("it did not answer"));
}

BillTally check_bills(World& world, const Fleet& fleet, const scenario::Scenario& scenario) {
  world.events.run_until(world.now() + kBilledAfter);
  BillTally tally;
  for (const auto& [lane, forwarded] : count_forwarded(world, scenario)) {
    const std::string& group = scenario.groups[lane.first].name;
    for (AllocatorProcess* allocator : fleet.allocators()) {
      const auto fail = [&, direction = lane.second](const std::string& cause) {
        world.report({"bills",
                      fmt::format("{} {} on {}: {}", group, direction == Direction::kIngress ? "in" : "out",
                                  allocator->identity().address, cause),
                      world.now()});
      };
      const absl::StatusOr<telemetry::UsagePage> page = await_bill(world, *allocator, group);
      if (!page.ok()) {
        fail(page.status().ToString());
        return tally;
      }
      const std::uint64_t billed =
          page->report.groups.at(0).directions.at(static_cast<std::size_t>(lane.second)).total_bytes;
      const std::uint64_t least = least_bill(forwarded, page->report);
      if (billed < least || billed > forwarded.most)
        fail(fmt::format("{} bytes are billed, where {} to {} are due", billed, least, forwarded.most));
      ++tally.bills;
      tally.exact += billed == forwarded.most ? 1 : 0;
    }
  }
  return tally;
}

}  // namespace tidegate::sim
