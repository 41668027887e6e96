#include "config/state/identity.h"

#include <absl/container/flat_hash_map.h>

#include <string_view>

namespace tidegate {
namespace {

constexpr std::uint64_t kHighestSerial = std::uint64_t{1} << 48U;  // Leaves room for telemetry's keys.

// Without the count, which the bills give again, and without the pool's sums, which may be out of date.
void bring_back(const wire::QuotaMonth& month, wire::GroupSpec& spec) {
  if (spec.has_passing() || (month.extra() == 0 && month.carried_at() == 0)) return;
  wire::QuotaMonth& kept = *spec.mutable_passing()->mutable_quota() = month;
  kept.clear_used();
  kept.clear_pool();
  kept.clear_others_used();
  kept.clear_others_allowance();
}

}  // namespace

void keep_identities(const ConfigView& current, std::vector<ImportRow>& rows,
                     std::optional<std::uint64_t> first_serial) {
  const bool is_another_regions = first_serial.value_or(current.first_serial) != current.first_serial;
  absl::flat_hash_map<std::uint64_t, std::string_view> name_of;
  absl::flat_hash_map<std::string_view, const Departure*> lost;
  absl::flat_hash_map<std::string_view, std::uint64_t> live;
  for (std::size_t i = current.departures.oldest(); i < current.departures.count; ++i) {
    const Departure& departure = *current.departures[i];
    name_of[departure.serial] = departure.name;
    lost[departure.name] = &departure;
  }
  for (std::size_t id = 0; id < current.groups.extent(); ++id) {
    if (const GroupPtr& group = current.groups[id]) {
      name_of[group->limits.serial] = group->name;
      live[group->name] = group->limits.serial;
    }
  }
  for (ImportRow& row : rows) {
    const bool exists = live.contains(row.name);
    // A serial that this region has never given is another region's, and none of the group's usage is under
    // it. One between its first and its last may have been given up in a recovery, if the backup is its own.
    const bool is_from_before = row.serial < current.first_serial && current.departures.oldest() == 0;
    const bool never_given = row.serial > current.last_serial ||
                             ((is_another_regions || is_from_before) && !name_of.contains(row.serial));
    // Nor is a group's present serial this region's, if an earlier restore brought it.
    const bool has_own = exists && live.at(row.name) >= current.first_serial;
    const bool foreign = has_own ? never_given : row.serial > kHighestSerial;
    if (row.serial != 0 && (foreign || name_of.try_emplace(row.serial, row.name).first->second != row.name))
      row.serial = 0;
    const auto found = lost.find(row.name);
    if (row.serial != 0 || exists || found == lost.end() || !found->second->by_import) continue;
    row.serial = found->second->serial;
    bring_back(found->second->remains->month(), row.spec);
  }
}

}  // namespace tidegate
