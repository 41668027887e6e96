#include "rehearsal/acts.h"

#include <algorithm>
#include <set>

#include "scenario/script.h"
#include "scenario/words.h"

namespace tidegate::rehearsal {
namespace {

using scenario::Script;
using scenario::server_names;
using scenario::server_range;

// The workload may put an eighth of the region's traffic on one server. At true rates no server could take
// it.
constexpr double kMostLanePackets = 1e6;  // A second.

constexpr Duration kRoutersNotice = 50ms;

void spread_heavy_rows(scenario::Scenario& made) {
  scenario::Random random(made.seed, 1);
  for (scenario::Row& row : made.rows) {
    const double needed = std::min<double>(made.servers, row.packets_per_second() / kMostLanePackets);
    std::set<std::uint16_t> servers(row.servers.begin(), row.servers.end());
    while (static_cast<double>(servers.size()) < needed) servers.insert(random.below(made.servers));
    row.servers.assign(servers.begin(), servers.end());
  }
}

class Acts {
 public:
  Acts(scenario::Scenario& made, Rate offered)
      : script_(made, "rehearsal"), offered_(offered), rack_size_(std::max(1, made.servers / 12)) {}

  // At 4 Tbps, a cap of 200 Gbps that is offered 300.
  void move(Duration from, Duration middle) {
    const Rate cap = part(20);
    const std::uint32_t group = script_.add_group("mover", cap);
    press(group, cap, from, middle, the_few(script_));
    press(group, cap, middle, script_.duration(), the_many(script_));
  }

  // Over its cap on every server, so that each fault is scored.
  void add_witnesses(Duration from) {
    for (const Mode mode : {Mode::kLoose, Mode::kStrict}) {
      witness_ = script_.add_group(std::string(to_string(mode)), part(400), mode);
      press(witness_, part(400), from, script_.duration(), server_range(0, script_.servers()));
    }
  }

  // They are frozen, so that no closed socket gives them away.
  void kill_rack(Duration at) {
    script_.fault(at, "pause", server_names(rack(1)));
    script_.rehash(rack(1), at + kRoutersNotice, script_.duration());
  }

  void partition(Duration from, Duration until) {
    script_.fault(from, "partition", server_names(rack(2)),
                  fmt::format("a0-{}", script_.scenario().allocators - 1));
    script_.fault(until, "heal");
  }

  void kill_replica(Duration at, std::string_view role) {
    script_.fault(at, "kill", role);
    script_.change(at + 500ms,
                   {.group = witness_, .caps = {Rate{part(400).bits_per_second / 2}, std::nullopt}});
  }

 private:
  [[nodiscard]] Rate part(std::uint64_t divisor) const {
    return std::max(Rate{offered_.bits_per_second / divisor}, scenario::mbps(20));
  }

  [[nodiscard]] std::vector<std::uint16_t> rack(std::uint32_t from_the_end) const {
    return server_range(script_.servers() - from_the_end * rack_size_, rack_size_);
  }

  void press(std::uint32_t group, Rate cap, Duration from, Duration until,
             std::vector<std::uint16_t> servers) {
    script_.offer(group, {.start = from,
                          .end = until,
                          .rate = {cap.bits_per_second * 3 / 2},
                          .bytes = 1250,
                          .pacing = scenario::Pacing::kPoisson,
                          .servers = std::move(servers)});
  }

  Script script_;
  Rate offered_;
  std::uint32_t rack_size_;
  std::uint32_t witness_ = 0;  // The strict one.
};

}  // namespace

absl::StatusOr<scenario::Scenario> write_acts(const scenario::WorkloadOptions& workload,
                                              const std::vector<std::string>& acts) {
  for (const std::string& act : acts) {
    if (std::ranges::count(kAllActs, act) != 1 || std::ranges::count(acts, act) != 1)
      return scenario::invalid("--acts takes each of {} at most once", fmt::join(kAllActs, ", "));
  }
  if (acts.empty() || workload.servers < 4 || workload.allocators < 3)
    return scenario::invalid("a rehearsal needs an act, 4 servers and 3 allocators");
  scenario::Scenario made = generate_workload(workload);
  spread_heavy_rows(made);

  const Duration length = workload.duration / acts.size();
  const auto start_of = [&](std::string_view act) -> std::optional<Duration> {
    const auto found = std::ranges::find(acts, act);
    return found == acts.end() ? std::nullopt : std::optional((found - acts.begin()) * length);
  };
  // All traffic comes before the rack's death, which moves it. A fault comes a moment into its act.
  Acts writer(made, workload.offered);
  if (const auto from = start_of("move")) writer.move(*from, *from + length / 2);
  const auto is_fault = [](const std::string& act) { return act != "peak" && act != "move"; };
  if (const auto first = std::ranges::find_if(acts, is_fault); first != acts.end())
    writer.add_witnesses(*start_of(*first));
  const Duration moment = length / 10;
  if (const auto from = start_of("rack")) writer.kill_rack(*from + moment);
  if (const auto from = start_of("partition")) writer.partition(*from + moment, *from + moment + length / 2);
  for (const char* role : {"leader", "owner"}) {
    if (const auto from = start_of(role)) writer.kill_replica(*from + moment, role);
  }
  return made;
}

}  // namespace tidegate::rehearsal
