// Commands, packed members, snapshots and backups.
#include "base/check.h"
#include "config/state/machine.h"
#include "consensus/snapshots/backup.h"
#include "input.h"

// The input is tried as a backup, as a snapshot, and as a series of commands, each after its length.
void tidegate::fuzz(std::string_view input) {
  std::ignore = consensus::open_backup(input);
  std::ignore = read_image(input);

  ConfigMachine machine;
  const Region region{.servers = {{server_id(0), "127.0.0.1:1"}, {server_id(1), "127.0.0.1:2"}},
                      .replicas = {{allocator_id(0), "127.0.0.1:3"}}};
  check(machine.execute(create_region_command(region)).code() == 0, "the region is created");
  while (!input.empty()) {
    const std::string_view command = input.substr(1, static_cast<unsigned char>(input.front()));
    input.remove_prefix(1 + command.size());
    machine.apply(command);
  }
  const absl::StatusOr<ConfigView> restored = read_image(machine.capture()->serialize());
  check(restored.ok() && restored->region == machine.region(),
        "any state that commands reach can be restored");
  check(sorted_by_name(restored->groups).size() == machine.group_count(), "a snapshot holds every group");
}
