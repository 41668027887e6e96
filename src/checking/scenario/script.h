#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/random.h"
#include "scenario/scenario.h"

namespace tidegate::scenario {

[[nodiscard]] constexpr Rate mbps(std::uint64_t count) { return {count * 1'000'000}; }

// `count` servers from `first` on.
[[nodiscard]] std::vector<std::uint16_t> server_range(std::uint32_t first, std::uint32_t count);

// The same servers as a node list, such as "s0-3".
[[nodiscard]] std::string server_names(const std::vector<std::uint16_t>& servers);

// Adds groups, rows and events to a scenario from code. Events stay sorted, and those past the end are left
// out.
class Script {
 public:
  // `purpose` keeps the random choices of different scripts on one scenario apart.
  Script(Scenario& scenario, std::string_view purpose);

  [[nodiscard]] const Scenario& scenario() const { return *scenario_; }
  [[nodiscard]] std::uint32_t servers() const { return scenario_->servers; }
  [[nodiscard]] Duration duration() const { return scenario_->duration; }
  [[nodiscard]] Random& random() { return random_; }

  // Adds a watched group with two members, the same cap each way, and a name that no other group has.
  std::uint32_t add_group(std::string name, Rate cap, Mode mode = Mode::kStrict);
  // Adds one of a crowd: a strict group with one member, which is not watched.
  std::uint32_t add_neighbour(Rate cap);
  [[nodiscard]] Prefix member(std::uint32_t group, std::size_t which) const {
    return scenario_->groups[group].members[which];
  }
  void set_cap(std::uint32_t group, Rate cap) { scenario_->groups[group].limits.caps = {cap, cap}; }

  // Adds `row`, addressed from outside to one of the group's members.
  void offer(std::uint32_t group, Row row, std::size_t which_member = 0);
  void send(Address source, Address destination, Row row);

  // The texts are those of events.csv, and must be valid.
  void fault(Duration at, std::string_view action, std::string_view target = "", std::string_view value = "");
  void change(Duration at, Change change);

  // Sends what the rows so far offer to `failed` between the two times to other servers, as routers would.
  void rehash(const std::vector<std::uint16_t>& failed, Duration from, Duration until);

  // Moves every row to other servers at once.
  void rehash_everything(Duration at);

 private:
  void add_event(Event event);
  template <typename Move>
  void move_rows(Duration from, Duration until, Move move);

  Scenario* scenario_;
  Random random_;
};

// The servers that a move leaves and those that it reaches: of 96, the first 4 and the next 90.
[[nodiscard]] std::vector<std::uint16_t> the_few(const Script& script);
[[nodiscard]] std::vector<std::uint16_t> the_many(const Script& script);

}  // namespace tidegate::scenario
