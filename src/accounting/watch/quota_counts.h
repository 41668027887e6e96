#pragma once

#include <array>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "config/group.h"
#include "config/quota.h"
#include "config/state/departures.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

// This month's bytes of each group that has or shares a quota. A count only rises, and is never above the
// group's bill, unless a backup or another replica's decision vouches for more. A deleted group stays in its
// pool until the month ends.
class QuotaCounts {
 public:
  using Serials = absl::btree_set<telemetry::Serial>;

  struct Member {
    GroupPtr group;
    std::array<std::uint64_t, 2> bytes{};
    std::array<Rate, 2> highest_caps{};  // That it is known to have had.
    bool is_deleted = false;             // Then `group` has only its serial, its quota and its month.
  };

  void follow(const GroupSlots& groups, const Departures& departures);
  void set_time(telemetry::Second now);

  // Each does a bounded amount of work. The first takes some of the book's news. The second returns whether
  // it could read the book for all those groups.
  void read_book(telemetry::Hub& hub);
  bool add_previews(const telemetry::Previews& previews, telemetry::Hub& hub, const Serials& also = {});

  // The groups of each quota whose plans or counts have changed since the last call. One that has lost its
  // quota is listed alone.
  [[nodiscard]] std::vector<std::vector<telemetry::Serial>> take_changed();
  void mark_changed(telemetry::Serial serial) { changed_.insert(serial); }

  [[nodiscard]] telemetry::Span month() const { return month_; }
  [[nodiscard]] const absl::btree_map<telemetry::Serial, Member>& members() const { return members_; }
  [[nodiscard]] Serials sharers(const Member& member) const;                // Itself among them.
  [[nodiscard]] const wire::QuotaMonth& saved(const Member& member) const;  // Of this month.
  [[nodiscard]] QuotaUse own_use(const Member& member) const;

  // Of one quota's groups, in order. A deleted one counts by what it used beyond its own allowance, and only
  // while a group that the region had then is in the pool. So a pool's name can be used again.
  [[nodiscard]] QuotaUse use_of(std::span<const telemetry::Serial> sharers) const;

 private:
  void read_departures(const Departures& departures, Serials& unsure);
  [[nodiscard]] bool is_of_this_month(const wire::QuotaRemains& remains) const {
    return remains.unix_ms() >= 1000 * month_.from;
  }
  void join(const GroupPtr& group, const GroupPtr& before, bool is_deleted);
  void leave(const Group& group);
  void raise(Member& member, std::array<std::uint64_t, 2> bytes);
  void raise_to_saved(Member& member);
  bool read_page(telemetry::Key page, const telemetry::Previews& previews, telemetry::Hub& hub,
                 std::int64_t& effort);

  GroupSlots groups_;
  Departures departures_;
  // The last of each group that left a pool behind. An import that was called off has some for living groups.
  absl::flat_hash_map<telemetry::Serial, Boxed<wire::QuotaRemains>> remains_;
  telemetry::Span month_;
  absl::btree_map<telemetry::Serial, Member> members_;
  absl::flat_hash_map<std::string, Serials> pools_;
  Serials changed_;
  std::set<telemetry::Key> stale_pages_;  // By their first keys.
  telemetry::Key next_page_ = 0;
};

}  // namespace tidegate::monitor
