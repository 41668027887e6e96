// Times a replica and a server taking in a region's configuration, without network or disk. A tenth of the
// members are IPv6, and group sizes follow Zipf's law.
//
//   config_bench [GROUPS [MEMBERS]]
#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <fstream>
#include <random>

#include "base/check.h"
#include "config/feed/table_snapshot.h"
#include "config/import/import.h"
#include "config/state/machine.h"
#include "config/state/members.h"
#include "config/tables/server_tables.h"

namespace tidegate {
namespace {

constexpr std::uint64_t kCap = 10'000'000'000;

double resident_megabytes() {
  malloc_trim(0);
  double size = 0;
  double resident = 0;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * getpagesize() / 1e6;
}

// One line of the report. Each step is something that an event loop, or a worker thread, does in one go.
class Phase {
 public:
  explicit Phase(const char* name) : name_(name) {}
  Phase(const Phase&) = delete;
  Phase& operator=(const Phase&) = delete;
  ~Phase() {
    std::printf("%-44s%8zu%10.1f%10.2f%+10.1f\n", name_, steps_, total_ms_, longest_ms_,
                resident_megabytes() - megabytes_);
  }

  void step(const auto& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    const double ms =
        std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
    total_ms_ += ms;
    longest_ms_ = std::max(longest_ms_, ms);
    ++steps_;
  }

 private:
  const char* name_;
  double megabytes_ = resident_megabytes();
  std::size_t steps_ = 0;
  double total_ms_ = 0;
  double longest_ms_ = 0;
};

// Distinct for each number below 2^28, and in no order.
Prefix nth_member(std::uint32_t n) {
  const std::uint32_t mixed = n * 0x9e3779b1U & 0x0fffffffU;
  return Prefix::single(n % 10 == 0 ? Address::ipv6(0x20010db8ULL << 32U | mixed, 1)
                                    : Address::ipv4(0x60000000 | mixed));
}

std::vector<ImportRow> generate_rows(std::uint32_t groups, std::uint32_t members,
                                     std::uint32_t first_member) {
  std::vector<ImportRow> rows(groups);
  for (std::uint32_t i = 0; i < groups; ++i) {
    rows[i].name = fmt::format("customer-{}", i);
    rows[i].spec.set_ingress_cap(kCap);
    rows[i].spec.set_egress_cap(kCap);
  }
  constexpr double kFlatHead = 10;  // Keeps the largest group near 1% of the members.
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> uniform;
  for (std::uint32_t n = 0; n < members; ++n) {
    const auto rank =
        static_cast<std::uint32_t>(kFlatHead * (std::pow(1 + groups / kFlatHead, uniform(random)) - 1));
    append_member(*rows[std::min(rank, groups - 1)].spec.mutable_members(), nth_member(first_member + n));
  }
  return rows;
}

wire::CommandResult apply(ConfigMachine& machine, const wire::Command& command, Phase& phase) {
  const std::string bytes = command.SerializeAsString();
  wire::CommandResult result;
  phase.step([&] { result.ParseFromString(machine.apply(bytes)); });
  check(result.code() == 0, result.message().c_str());
  std::ignore = machine.take_update();
  return result;
}

void import(const char* name, const std::vector<ImportRow>& rows, ConfigMachine& machine) {
  Phase phase(name);
  for (Import import(rows, ImportMode::kMerge, {}); !import.done();)
    import.on_result(apply(machine, import.next_command(), phase));
}

void load_server(const ConfigMachine& machine) {
  TableSnapshot snapshot(machine);
  SnapshotLoad tables(run_at_once, run_at_once);
  std::size_t chunks = 0;
  {
    Phase phase("replica: build the chunks of a snapshot");
    for (bool more = true; more; chunks += more ? 1 : 0)
      phase.step([&] { more = snapshot.chunk(chunks, true) != nullptr; });
  }
  Phase phase("server: load them");
  ConfigUpdate update;
  for (std::size_t index = 0; index < chunks; ++index) {
    phase.step([&] {
      wire::Delta delta;
      check(delta.ParseFromString(snapshot.chunk(index, true)->feed().chunk().delta()), "a chunk parses");
      tables.add(std::move(delta), update);
    });
  }
}

wire::Command move_member(std::uint32_t group, const Prefix& member) {
  wire::Command command;
  command.set_actor("operator");
  command.set_idempotency_key(fmt::format("{:>32}", to_string(member)));
  wire::GroupChange& change = *command.mutable_groups()->add_changes();
  change.set_name(fmt::format("customer-{}", group));
  append_member(*change.mutable_patch()->mutable_move(), member);
  return command;
}

void change_groups(ConfigMachine& machine, std::uint32_t groups, std::uint32_t members) {
  {
    Phase phase("replica: add an address to a random group");
    std::mt19937 random(1);
    for (std::uint32_t i = 0; i < History::kCapacity; ++i)
      apply(machine, move_member(random() % groups, nth_member(2 * members + i)), phase);
  }
  Phase phase("replica: move a random address");
  for (std::uint32_t i = 0; i < std::min(1000U, members); ++i)
    apply(machine, move_member(groups - 1, nth_member(1 + i)), phase);
}

void put_largest_group(ConfigMachine& machine) {
  wire::Command command;
  wire::GroupChange& change = *command.mutable_groups()->add_changes();
  change.set_name("customer-0");
  *change.mutable_put() = generate_rows(1, kMaxGroupMembers - 1, 1U << 27U).front().spec;
  Phase put("replica: put a group of the largest size");
  apply(machine, command, put);
}

void add_to_largest_group(ConfigMachine& machine) {
  Phase phase("replica: add an address to it");
  apply(machine, move_member(0, nth_member((1U << 27U) - 1)), phase);
}

void save_and_decode(ConfigMachine& machine) {
  std::unique_ptr<ConfigMachine::Image> image;
  std::string bytes;
  Phase("replica: capture a snapshot").step([&] { image = machine.capture(); });
  Phase("worker: serialize it").step([&] { bytes = image->serialize(); });
  std::unique_ptr<ConfigMachine::Decoded> decoded;
  Phase("worker: decode it").step([&] { decoded = machine.decode(bytes).value(); });
  Phase("replica: switch to it").step([&] { machine.restore(*decoded); });
}

void run(std::uint32_t groups, std::uint32_t members) {
  fmt::print("{:44}{:>8}{:>10}{:>10}{:>10}\n", "", "steps", "total ms", "longest", "MB");
  ConfigMachine machine;
  check(machine.execute(create_region_command({.replicas = {{allocator_id(0), "127.0.0.1:1"}}})).code() == 0,
        "the region is valid");
  import("replica: import", generate_rows(groups, members, 0), machine);
  load_server(machine);
  const std::vector<ImportRow> rows = generate_rows(groups, members, 1);
  Phase("worker: dry run of a second import").step([&] {
    std::ignore = preview_import(machine.view(), rows, ImportMode::kMerge);
  });
  import("replica: import that moves every member", rows, machine);
  change_groups(machine, groups, members);
  put_largest_group(machine);
  add_to_largest_group(machine);
  save_and_decode(machine);
}

}  // namespace
}  // namespace tidegate

int main(int argc, char** argv) {
  std::uint32_t groups = 30'000;
  const bool groups_valid = argc < 2 || (absl::SimpleAtoi(argv[1], &groups) && groups > 0);
  std::uint32_t members = 50 * groups;
  if (!groups_valid || argc > 3 || (argc == 3 && !absl::SimpleAtoi(argv[2], &members))) {
    fmt::print(stderr, "usage: config_bench [GROUPS [MEMBERS]]\n");
    return 2;
  }
  tidegate::run(groups, members);
}
