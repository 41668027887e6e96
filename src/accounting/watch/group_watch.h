#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_set.h"
#include "config/events/event_log.h"
#include "config/state/machine.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

using Serials = absl::flat_hash_set<telemetry::Serial>;

// Follows the configuration from outside the node's thread, and tells a hub of new groups, deleted ones and
// members that move.
class GroupWatch {
 public:
  // The version that the hub has been told of.
  [[nodiscard]] ConfigVersion version() const { return version_; }

  // `view` is given if it is of another version. While a replica is not `serving` it replays old changes.
  // The `events` of that version tell whether it has missed a change of groups.
  void observe(Instant now, std::optional<ConfigView> view, bool serving, telemetry::Hub& hub,
               const std::optional<EventLog>& events = std::nullopt);

  // The changes in the next view were made some time ago, so other replicas know better when.
  void note_late_view() { is_late_ = true; }

  // How many groups the hub has yet to be told the names of. Each observe() tells it some.
  [[nodiscard]] std::size_t unnamed() const { return unnamed_.size(); }
  [[nodiscard]] std::optional<std::string> untold_name(telemetry::Serial serial) const;

  [[nodiscard]] telemetry::Serial last_serial() const { return last_serial_; }
  [[nodiscard]] telemetry::Serial first_serial() const { return first_serial_; }
  [[nodiscard]] const Serials& in_shadow() const { return in_shadow_; }
  [[nodiscard]] std::optional<telemetry::Serial> serial_of(const std::string& name) const;

 private:
  [[nodiscard]] bool tell_changes(Instant now, const ConfigView& view, telemetry::Hub& hub);
  void name_stand_ins(telemetry::Hub& hub);
  [[nodiscard]] Serials serials() const;
  void index(const GroupSlots& next);

  GroupSlots groups_;
  Departures departures_;
  std::optional<std::uint64_t> stand_ins_seen_;  // The hub's count, when they were last looked up.
  std::vector<std::uint32_t> name_hashes_;       // By slot, so that a search by name visits few groups.
  Serials in_shadow_;
  absl::btree_map<telemetry::Serial, std::string> unnamed_;
  ConfigVersion version_ = 0;
  telemetry::Serial last_serial_ = 0;
  telemetry::Serial first_serial_ = 0;
  bool following_ = false;  // The hub has every change of membership since it was told that the log begins.
  bool is_late_ = false;
  bool has_checked_serials_ = false;
  Instant next_sweep_ = kLongAgo;
};

}  // namespace tidegate::monitor
