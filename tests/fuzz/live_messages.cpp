// Damaged control messages into live nodes. Random bytes would never pass for a current ballot, lease or
// session, so the input instead says which bytes to change in a small region's own messages. Promises may
// then break, but no node may crash.
#include <string>

#include "input.h"
#include "sim/simulation.h"
#include "wire/envelope.pb.h"

namespace tidegate {
namespace {

sim::Plan small_plan() {
  const Address member = Address::ipv4(0x6440'0001);
  scenario::Scenario scenario{.servers = 3, .allocators = 3, .duration = 1500ms};
  scenario.groups.push_back({.name = "acme", .members = {Prefix::single(member)}});
  scenario.groups[0].limits = {.caps = {Rate{10'000'000}, Rate{10'000'000}}, .mode = Mode::kLoose};
  scenario.rows.push_back(
      {.end = 1500ms, .destination = member, .rate = {15'000'000}, .bytes = 9000, .servers = {0, 1}});
  scenario.events.push_back({50ms, scenario::Change{.caps = {Rate{12'000'000}}}});
  scenario.events.push_back({100ms, *scenario::parse_fault("wipe", "s2", "")});
  scenario.events.push_back({200ms, *scenario::parse_fault("partition", "leader s1", "")});
  scenario.events.push_back({1s, *scenario::parse_fault("heal", "", "")});
  return sim::plan_for(std::move(scenario));
}

}  // namespace

// Each four bytes are one edit: how many messages to leave alone first, where, how, and with what.
void fuzz(std::string_view input) {
  sim::Plan plan = small_plan();
  unsigned passed = 0;
  plan.conditions.damage = [&](std::string& message) {
    wire::Envelope envelope;
    if (envelope.ParseFromString(message) && envelope.has_consensus()) return;
    for (++passed; input.size() >= 4 && passed > static_cast<unsigned char>(input[0]);
         input.remove_prefix(4)) {
      passed = 1;
      const std::size_t position = static_cast<unsigned char>(input[1]) % (message.size() + 1);
      message.replace(position, input[2] % 4 == 0 ? 0 : 1, input[2] % 4 == 1 ? 0 : 1, input[3]);
    }
  };
  std::ignore = sim::simulate(plan, {});
}

}  // namespace tidegate
