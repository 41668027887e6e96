#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/region.h"
#include "config/feed/delta_log.h"
#include "config/group.h"
#include "config/import/import_doubts.h"
#include "config/import/stage_watch.h"
#include "config/state/departures.h"
#include "config/state/digests.h"
#include "config/state/history.h"
#include "config/tables/update.h"
#include "consensus/state_machine.h"
#include "packet/table_plan.h"
#include "wire/config.pb.h"

namespace tidegate {

namespace wire {
class BackupCounts;
}

class EventLog;
struct ConfigState;
struct PlannedCommand;

// The configuration as of one version. Later commands leave it untouched, and any thread may read it.
struct ConfigView {
  ConfigVersion version = 0;
  Region region;
  GroupSlots groups;
  GroupSlots staged;  // The groups that an import under way would leave.
  Departures departures;
  std::uint64_t last_serial = 0;
  std::uint64_t first_serial = 0;
  std::int64_t doubted_since_unix_ms = 0;            // See ImportDoubts.
  std::shared_ptr<const wire::BackupCounts> counts;  // If it was read from a backup that has them.
};

struct TablePlans {
  TablePlan live;
  TablePlan staged;
};

// The replicated configuration: groups, the fleet and the record of changes. apply() takes a
// serialized wire::Command and returns a serialized wire::CommandResult.
class ConfigMachine final : public consensus::StateMachine {
 public:
  ConfigMachine();
  ~ConfigMachine() override;

  [[nodiscard]] wire::CommandResult execute(const wire::Command& command);

  std::string apply(std::string_view command) override;
  [[nodiscard]] Application begin(std::string_view command) override;
  [[nodiscard]] absl::Status failure() const override { return failure_; }
  [[nodiscard]] bool settled() const override;
  std::size_t settle(std::size_t most) override;
  [[nodiscard]] std::unique_ptr<Image> capture() override;
  [[nodiscard]] absl::StatusOr<std::unique_ptr<Decoded>> decode(std::string_view bytes) const override;
  void restore(Decoded& state) override;
  [[nodiscard]] const Region& region() const override;
  [[nodiscard]] std::string finish_replica_change() const override;

  // Zero until the region is created.
  [[nodiscard]] ConfigVersion version() const;
  [[nodiscard]] ConfigVersion region_version() const;  // Of the last change to region().

  // Null if there is none.
  [[nodiscard]] GroupPtr find(std::string_view name) const;
  [[nodiscard]] GroupPtr find(GroupId id) const;
  [[nodiscard]] GroupPtr find(const Address& address) const;

  // The first two groups that have addresses in the prefix, judging by its first thousand members.
  [[nodiscard]] std::vector<GroupPtr> holders_of(const Prefix& prefix) const;

  // The prefix in the scope of the members that its packets go by. Unchanged if there are none.
  [[nodiscard]] Prefix as_held(const Prefix& prefix) const;
  [[nodiscard]] bool has_members_on_networks() const;
  [[nodiscard]] std::vector<Prefix> on_networks(const Prefix& prefix) const;  // As in Catalog.

  // Caps of zero if there is none.
  [[nodiscard]] GroupLimits limits(GroupId id) const;

  // In order of name, starting after `after`.
  [[nodiscard]] std::vector<GroupPtr> list(std::string_view after, std::size_t limit) const;

  [[nodiscard]] std::size_t group_count() const;
  [[nodiscard]] std::size_t member_count() const;

  // See Group::next_end().
  [[nodiscard]] std::optional<std::int64_t> next_end() const;
  [[nodiscard]] std::vector<GroupPtr> groups_due_by(std::int64_t unix_ms, std::size_t limit) const;

  // While an earlier release's groups need rewriting, submit upgrade_command(). See mapped_members.h.
  [[nodiscard]] bool needs_upgrade() const;
  [[nodiscard]] wire::Command upgrade_command() const;

  // Newest first.
  [[nodiscard]] std::vector<wire::ChangeRecord> history(const HistoryQuery& query) const {
    return history_page(query).records();
  }
  [[nodiscard]] HistoryPage history_page(const HistoryQuery& query) const;

  [[nodiscard]] const EventLog& events() const;

  // What a repeat under this idempotency key would get, if the key is spent.
  [[nodiscard]] std::optional<wire::CommandResult> result_under(std::string_view key) const;

  [[nodiscard]] StageProgress stage_progress() const;
  [[nodiscard]] const ImportDoubts& import_doubts() const { return import_doubts_; }

  // Whether the command is likely to take the replicas or the servers long, and the last change that did take
  // the servers long. See node/heavy_calls.h.
  [[nodiscard]] bool is_heavy(const wire::Command& command) const;
  [[nodiscard]] ConfigVersion last_heavy_version() const;

  // Of the groups and the fleet at a recent version. It is the same on every replica.
  [[nodiscard]] std::optional<std::uint64_t> digest_at(ConfigVersion version) const {
    return digests_.at(version);
  }

  // Takes microseconds.
  [[nodiscard]] ConfigView view() const;

  // For a server that is to load that view.
  [[nodiscard]] TablePlans table_plans() const;

  // Call it after anything that may have applied or restored, or it grows without bound.
  [[nodiscard]] ConfigUpdate take_update();

  // As ConfigUpdate::apply_some(), for the update that is to be taken next.
  [[nodiscard]] bool apply_some_of_update(const auto& set) { return update_.apply_some(*this, set); }

  [[nodiscard]] const DeltaLog& deltas() const { return deltas_; }

 private:
  [[nodiscard]] wire::CommandResult enact(PlannedCommand& planned);
  [[nodiscard]] Application begin_joined(const std::shared_ptr<PlannedCommand>& planned);

  std::shared_ptr<ConfigState> state_;  // Shared with a command that is being prepared.
  DeltaLog deltas_;
  RecentDigests digests_;
  ImportDoubts import_doubts_;
  ConfigUpdate update_;
  absl::Status failure_;
};

// The first command of a region's log. Given a time, it makes serials leap, as fork_command() does.
[[nodiscard]] wire::Command create_region_command(const Region& region);

// For a log that may have lost its end, as when an operator trusts an old disk. Servers may then hold
// versions that the replicas will number again, and would skip those changes for good. This command leaps
// past any such version, so that every server loads a snapshot, and past any such serial. It needs a time
// (see consensus/old_disks/history.h), and may be repeated.
[[nodiscard]] wire::Command fork_command();

// The configuration in what Image::serialize() wrote, such as an opened backup. Keep it off the event loop.
[[nodiscard]] absl::StatusOr<ConfigView> read_image(std::string_view bytes);

}  // namespace tidegate
