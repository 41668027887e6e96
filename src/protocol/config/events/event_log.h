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

// An event's place in the log, which is the same on every replica, and which readers use as a cursor. It is
// built from versions, as a count of events would not do: replicas may have begun from different snapshots of
// a release that kept no events, and a count would repeat after a recovery that gives changes up.
struct EventPosition {
  std::uint64_t version = 0;  // Of the change, or of the last one before it.
  std::uint64_t step = 0;     // Orders the events of one version.

  auto operator<=>(const EventPosition&) const = default;
};

// A *condition* is a state that begins and ends, such as a full cap or a node that is down. Its id packs its
// kind and its subject, which is the cap's key or the node's index.
using ConditionId = std::uint64_t;
inline constexpr std::uint64_t kConditionKinds = 16;

[[nodiscard]] constexpr ConditionId condition_id(wire::Condition::Kind kind, std::uint64_t subject) {
  return subject * kConditionKinds + static_cast<std::uint64_t>(kind);
}
[[nodiscard]] constexpr wire::Condition::Kind kind_of(ConditionId id) {
  return static_cast<wire::Condition::Kind>(id % kConditionKinds);
}
[[nodiscard]] constexpr std::uint64_t subject_of(ConditionId id) { return id / kConditionKinds; }

[[nodiscard]] ConditionId id_of(const wire::Condition& condition);

[[nodiscard]] ConditionId condition_id(NodeId node);  // That it is down.
[[nodiscard]] std::optional<NodeId> node_of(ConditionId id);

[[nodiscard]] constexpr bool is_about_a_cap(ConditionId id) {
  return kind_of(id) == wire::Condition::CAP_FULL || kind_of(id) == wire::Condition::PROVIDER_DROPS;
}

// Whether it is derived from the servers' records of traffic, rather than from which nodes are heard.
[[nodiscard]] constexpr bool is_about_traffic(ConditionId id) {
  return is_about_a_cap(id) || kind_of(id) == wire::Condition::SERVER_TRAFFIC_UNKNOWN ||
         kind_of(id) == wire::Condition::ALL_TRAFFIC_UNKNOWN;
}

// Whether `node` is one of the region's servers or replicas.
[[nodiscard]] bool is_listed(NodeId node, const Region& region);

struct EventFilter {
  std::string group;         // Empty for all events.
  std::uint64_t serial = 0;  // Zero for every group that has had that name.
};

// The region's newest events, as part of the replicated state. It also knows which conditions have begun and
// not ended, so those alternate whichever leader reports them, and however often.
class EventLog {
 public:
  static constexpr std::size_t kMostEvents = 200'000;
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20U;

  struct Entry {
    EventPosition position;
    std::string bytes;           // A serialized wire::Event.
    std::size_t group_hash = 0;  // Of the name of the group that it is about.

    [[nodiscard]] wire::Event event() const;
  };

  void add_change(std::uint64_t version, const wire::Event& event);

  // Adds the beginnings and ends of conditions that a leader has observed. A report that was written before
  // the previous one was applied is ignored, as it may be out of date.
  void add_observations(const wire::Observations& report, std::uint64_t version, const Region& region);
  // How many beginnings and ends of conditions have ever been added.
  [[nodiscard]] std::uint64_t observed() const { return observed_; }
  [[nodiscard]] const std::vector<ConditionId>& open_conditions() const { return *open_; }
  [[nodiscard]] bool is_open(ConditionId id) const;

  // The log has every event about traffic that the seconds before this one give, in Unix time. An earlier
  // release passes over this mark, so it may be older on one replica than on another, or 0.
  [[nodiscard]] std::int64_t final_until() const { return final_until_; }

  // Every event after forgotten() is kept.
  [[nodiscard]] EventPosition forgotten() const { return forgotten_; }
  [[nodiscard]] EventPosition newest() const { return before_last(0); }
  // The position that the newest `count` events follow.
  [[nodiscard]] EventPosition before_last(std::size_t count) const;
  [[nodiscard]] std::size_t count_after(EventPosition position) const;

  // The pointers last as long as this copy of the log is unchanged. Both lists are oldest first, and with a
  // filter they can take milliseconds.
  [[nodiscard]] std::vector<const Entry*> after(EventPosition position, std::size_t limit,
                                                const EventFilter& filter = {}) const;
  [[nodiscard]] std::vector<const Entry*> before(EventPosition position, std::size_t limit,
                                                 const EventFilter& filter = {}) const;

  // A copy for another thread. It takes microseconds.
  [[nodiscard]] EventLog share() const;

  // The log as part of a snapshot. A snapshot of an earlier release has empty `bytes`, and its log then
  // begins after the snapshot's `version`.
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
  std::int64_t final_until_ = 0;
  std::shared_ptr<const std::vector<ConditionId>> open_ = std::make_shared<std::vector<ConditionId>>();
};

}  // namespace tidegate
