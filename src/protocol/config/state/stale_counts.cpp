#include "config/state/stale_counts.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

namespace tidegate {
namespace {

constexpr std::size_t kMostEventsRead = 10'000;

auto terms_in(const wire::GroupEvent::Settings& settings) {
  return std::tuple(settings.quota_pool(), settings.quota(), settings.quota_direction(),
                    settings.passing().quota().extra());
}

// Nothing if any may have.
std::optional<absl::flat_hash_set<std::string>> pools_changed_since(std::uint64_t version,
                                                                    const EventLog& events) {
  const EventPosition position{version, UINT64_MAX};
  if (position < events.forgotten() || events.count_after(position) > kMostEventsRead) return std::nullopt;
  absl::flat_hash_set<std::string> pools;
  for (const EventLog::Entry* entry : events.after(position, kMostEventsRead)) {
    const wire::Event event = entry->event();
    if (event.has_import() && !event.import().itemized()) return std::nullopt;
    const wire::GroupEvent& change = event.group_change();
    if (terms_in(change.before()) != terms_in(change.after()))
      pools.insert({change.before().quota_pool(), change.after().quota_pool()});
  }
  return pools;
}

bool is_dated_count(const wire::GroupChange& change) {
  return change.passing().has_counted() && change.has_if_version();
}

}  // namespace

void drop_stale_counts(const EventLog& events, wire::Command& command) {
  const auto dated = std::ranges::find_if(command.groups().changes(), is_dated_count);
  if (dated == command.groups().changes().end()) return;
  const auto changed = pools_changed_since(dated->if_version(), events);
  wire::GroupChanges kept;
  for (wire::GroupChange& change : *command.mutable_groups()->mutable_changes()) {
    if (is_dated_count(change)) {
      if (!changed || changed->contains(change.passing().counted().pool())) continue;
      change.clear_if_version();
    }
    *kept.add_changes() = std::move(change);
  }
  *command.mutable_groups() = std::move(kept);
}

}  // namespace tidegate
