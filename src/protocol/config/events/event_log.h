#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/region.h"
#include "config/state/paged_vector.h"
#include "wire/events.pb.h"

namespace tidegate {

// An event's place, which is the same on every replica. It rests on versions, and not on a count of events,
// because replicas may have begun from different snapshots of a release that kept none, and because a
// recovery that gives changes up never uses a version twice.
struct EventPosition {
  std::uint64_t version = 0;  // Of the change, or of the last one before it.
  std::uint64_t step = 0;

  auto operator<=>(const EventPosition&) const = default;
};

// A condition's kind and subject in one number.
using ConditionId = std::uint64_t;
inline constexpr std::uint64_t kConditionKinds = 16;

[[nodiscard]] constexpr ConditionId condition_id(wire::Condition::Kind kind, std::uint64_t subject) {
  return subject * kConditionKinds + static_cast<std::uint64_t>(kind);
}
[[nodiscard]] constexpr wire::Condition::Kind kind_of(ConditionId id) {
  return static_cast<wire::Condition::Kind>(id % kConditionKinds);
}
[[nodiscard]] constexpr std::uint64_t subject_of(ConditionId id) { return id / kConditionKinds; }

// Between a node and the condition that it is down.
[[nodiscard]] ConditionId condition_id(NodeId node);
[[nodiscard]] std::optional<NodeId> node_of(ConditionId id);

[[nodiscard]] bool is_listed(NodeId node, const Region& region);

// The region's newest events, as part of the replicated state. It also knows which conditions have begun and
// not ended, so those alternate whichever leader reports them, and however often.
class EventLog {
 public:
  static constexpr std::size_t kMostEvents = 200'000;
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20U;

  struct Entry {
    EventPosition position;
    std::string bytes;

    [[nodiscard]] wire::Event event() const;
  };

  void add_change(std::uint64_t version, const wire::Event& event);

  // Ignores a report that was made without knowledge of the one before it.
  void add_observations(const wire::Observations& report, std::uint64_t version, const Region& region);
  [[nodiscard]] std::uint64_t observed() const { return observed_; }
  [[nodiscard]] const std::vector<ConditionId>& open_conditions() const { return *open_; }
  [[nodiscard]] bool is_open(ConditionId id) const;

  // Every event after forgotten() is kept.
  [[nodiscard]] EventPosition forgotten() const { return forgotten_; }
  [[nodiscard]] EventPosition newest() const { return before_last(0); }
  [[nodiscard]] EventPosition before_last(std::size_t count) const;
  [[nodiscard]] std::size_t count_after(EventPosition position) const;

  // The pointers last as long as this copy of the log is unchanged.
  [[nodiscard]] std::vector<const Entry*> after(EventPosition position, std::size_t limit) const;

  // A copy for another thread. It takes microseconds.
  [[nodiscard]] EventLog share() const;

  // `version` is that of the snapshot, which has no log if an earlier release wrote it.
  [[nodiscard]] std::string save() const;
  [[nodiscard]] static std::optional<EventLog> load(const std::string& bytes, std::uint64_t version);

 private:
  [[nodiscard]] const Entry& at(std::size_t index) const { return *entries_[index % kMostEvents]; }
  void append(Entry entry);

  PagedVector<Entry> entries_;  // A ring, from `first_` up to `end_`.
  std::size_t first_ = 0;
  std::size_t end_ = 0;
  std::size_t bytes_ = 0;
  EventPosition forgotten_;
  std::uint64_t observed_ = 0;
  std::shared_ptr<const std::vector<ConditionId>> open_ = std::make_shared<std::vector<ConditionId>>();
};

}  // namespace tidegate
