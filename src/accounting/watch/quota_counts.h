#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "config/group.h"
#include "config/quota.h"
#include "telemetry/hub.h"

namespace tidegate::monitor {

// This month's bytes of each group that has or shares a quota. A count only rises, and is never above the
// group's bill, unless a backup or another replica's decision vouches for more.
class QuotaCounts {
 public:
  using Serials = absl::btree_set<telemetry::Serial>;

  struct Member {
    GroupPtr group;
    std::array<std::uint64_t, 2> bytes{};
    std::array<Rate, 2> highest_caps{};  // That it is known to have had.
  };

  void follow(const GroupSlots& groups);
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

 private:
  void leave(const Group& group);
  void raise(Member& member, std::array<std::uint64_t, 2> bytes);
  void raise_to_saved(Member& member);
  bool read_page(telemetry::Key page, const telemetry::Previews& previews, telemetry::Hub& hub,
                 std::int64_t& effort);

  GroupSlots groups_;
  telemetry::Span month_;
  absl::btree_map<telemetry::Serial, Member> members_;
  absl::flat_hash_map<std::string, Serials> pools_;
  Serials changed_;
  std::set<telemetry::Key> stale_pages_;  // By their first keys.
  telemetry::Key next_page_ = 0;
};

}  // namespace tidegate::monitor
