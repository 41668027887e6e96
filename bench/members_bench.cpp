// Times a replica adding and removing single addresses, in groups of several sizes, without network or disk.
//
//   members_bench [MEMBERS]
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <ctime>

#include "base/check.h"
#include "config/state/machine.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kEdits = 1'000;

// Distinct for each number below 2^28, and in no order.
Prefix nth_member(std::uint32_t n) {
  return Prefix::single(Address::ipv4(0x60000000 | (n * 0x9e3779b1U & 0x0fffffffU)));
}

void apply(const wire::GroupChange& change, ConfigMachine& machine) {
  wire::Command command;
  command.set_rules(wire::Rules_MAX);
  *command.mutable_groups()->add_changes() = change;
  const wire::CommandResult result = machine.execute(command);
  check(result.code() == 0, result.message().c_str());
  std::ignore = machine.take_update();
}

void time_edits(std::uint32_t members) {
  ConfigMachine machine;
  const Region region{.servers = {{server_id(0), "127.0.0.1:1"}},
                      .replicas = {{allocator_id(0), "127.0.0.1:2"}}};
  check(machine.execute(create_region_command(region)).code() == 0, "the region is created");
  wire::GroupChange change;
  change.set_name("acme");
  change.mutable_put()->set_ingress_cap(1'000'000'000);
  change.mutable_put()->set_egress_cap(1'000'000'000);
  for (std::uint32_t n = 0; n < members; ++n)
    append_member(*change.mutable_put()->mutable_members(), nth_member(n));
  apply(change, machine);

  const auto micros_each = [&](bool adds) {
    const std::clock_t start = std::clock();
    for (std::uint32_t n = 0; n < kEdits; ++n) {
      wire::GroupPatch& patch = *change.mutable_patch() = {};
      append_member(adds ? *patch.mutable_add() : *patch.mutable_remove(),
                    nth_member(adds ? members + n : n * (members / kEdits + 1) % (members + kEdits)));
      apply(change, machine);
    }
    return 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC / kEdits;
  };
  const double add = micros_each(true);
  fmt::print("{:>10}{:>10.1f}{:>10.1f}\n", members, add, micros_each(false));
}

}  // namespace
}  // namespace tidegate

int main(int argc, char** argv) {
  fmt::print("{:>10}{:>10}{:>10}  (microseconds of CPU)\n", "members", "add", "remove");
  if (std::uint32_t members = 0; argc > 1 && absl::SimpleAtoi(argv[1], &members)) {
    tidegate::time_edits(members);
    return 0;
  }
  for (const std::uint32_t members : {20, 2'000, 20'000, 190'000}) tidegate::time_edits(members);
}
