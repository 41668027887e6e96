#include "watch/quota_counts.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace tidegate::monitor {
namespace {

using telemetry::Key;
using telemetry::Second;
using telemetry::Serial;
using telemetry::Span;
using Bytes = std::array<std::uint64_t, 2>;

constexpr std::int64_t kRowsAtOnce = 2'000;

Key page_of(Serial serial) {
  return telemetry::UsageBook::page_of(telemetry::key_of(serial, Direction::kIngress)).first;
}

GroupPtr deleted_group(Serial serial, const wire::QuotaRemains& remains) {
  Group group{.limits = {.serial = serial}};
  group.plan.quota = remains.quota();
  group.plan.quota_direction = static_cast<QuotaDirection>(remains.quota_direction() % 3);
  group.plan.quota_pool = remains.quota_pool();
  group.passing.month = Boxed(remains.month());
  return std::make_shared<const Group>(std::move(group));
}

// One page of the book and of the previews, over spans that end with the month.
class PageSums {
 public:
  PageSums(Key page, Second until, const telemetry::Previews& previews, telemetry::Hub& hub,
           std::int64_t& effort)
      : page_(page), until_(until), previews_(previews), hub_(hub), effort_(effort) {}

  // It gives too little once is_whole() is false.
  Bytes since(Second from, Serial serial) {
    const auto [entry, fresh] = booked_.try_emplace(from);
    if (fresh) entry->second = hub_.summed({from, until_}, page_, effort_);
    is_whole_ = is_whole_ && entry->second;
    Bytes bytes{};
    const auto add = [&](const telemetry::Tallies& tallies) {
      const telemetry::KeyRange keys = telemetry::keys_of(serial, serial);
      for (auto it = tallies.lower_bound(keys.first); it != tallies.end() && it->first <= keys.last; ++it)
        bytes.at(it->first - keys.first) += it->second;
    };
    if (entry->second) add(*entry->second);
    for (const auto& [start, interval] : previews_) {
      if (Span{from, until_}.contains(start)) add(interval.unbooked);
    }
    return bytes;
  }

  // What is sure to have followed that second of a backup. Its own interval counts only if no records of the
  // backup's region have come here, as the backup has those bytes too.
  Bytes after_backup(Second second, Serial serial, const Bytes& in_month) {
    const Second start = telemetry::interval_of(second);
    const auto [mixed, fresh] = is_mixed_.try_emplace(second);
    if (fresh) mixed->second = hub_.has_earlier_region_in(second, previews_);
    const bool is_all_new = !mixed->second && since(start, serial) == in_month;
    return is_all_new ? in_month : since(start + telemetry::kInterval, serial);
  }

  [[nodiscard]] bool is_whole() const { return is_whole_; }

 private:
  Key page_;
  Second until_;
  const telemetry::Previews& previews_;
  telemetry::Hub& hub_;
  std::int64_t& effort_;
  std::map<Second, std::optional<telemetry::Tallies>> booked_;
  std::map<Second, bool> is_mixed_;
  bool is_whole_ = true;
};

}  // namespace

// A restore can give a serial another slot, so all that leave go first.
void QuotaCounts::follow(const GroupSlots& groups, const Departures& departures) {
  Serials unsure;  // Whether they are gone or not, they are counted anew.
  read_departures(departures, unsure);
  std::vector<std::size_t> slots;
  Serials living;
  groups_.for_each_difference(groups, [&](std::size_t slot) {
    const GroupPtr& before = groups_[slot];
    const GroupPtr& after = groups[slot];
    const bool has_quota = after && after->plan.has_quota();
    if (has_quota) slots.push_back(slot);
    if (after && remains_.contains(after->limits.serial)) living.insert(after->limits.serial);
    if (!before || !before->plan.has_quota()) return;
    leave(*before);
    if (!has_quota || after->limits.serial != before->limits.serial) unsure.insert(before->limits.serial);
  });
  unsure.insert(living.begin(), living.end());
  for (const Serial serial : unsure) {
    const auto member = members_.find(serial);
    const auto remains = remains_.find(serial);
    if (member != members_.end() && member->second.is_deleted) leave(*member->second.group);
    const GroupPtr& in_its_slot = groups[remains == remains_.end() ? kNoGroup : remains->second->slot()];
    const bool is_there = in_its_slot && in_its_slot->limits.serial == serial;
    if (remains != remains_.end() && !is_there && !living.contains(serial)) {
      join(deleted_group(serial, *remains->second), nullptr, /*is_deleted=*/true);
    } else if (!is_there || !in_its_slot->plan.has_quota()) {
      members_.erase(serial);
    }
  }
  for (const std::size_t slot : slots) join(groups[slot], groups_[slot], /*is_deleted=*/false);
  groups_ = groups.share();
}

// A replica that loads a snapshot has them in other objects, and maybe at other positions.
void QuotaCounts::read_departures(const Departures& departures, Serials& unsure) {
  const std::size_t seen = departures_.count;
  const bool goes_on =
      seen > departures.oldest() && seen <= departures.count && departures[seen - 1] == departures_[seen - 1];
  for (std::size_t i = goes_on ? seen : departures.oldest(); i < departures.count; ++i) {
    const Departure& departure = *departures[i];
    if (!departure.remains->quota_pool().empty() && is_of_this_month(*departure.remains)) {
      remains_[departure.serial] = departure.remains;
      unsure.insert(departure.serial);
    } else if (remains_.erase(departure.serial) > 0) {
      const auto member = members_.find(departure.serial);
      if (member != members_.end() && member->second.is_deleted) unsure.insert(departure.serial);
    }
  }
  departures_ = departures.share();
}

void QuotaCounts::join(const GroupPtr& group, const GroupPtr& before, bool is_deleted) {
  const Serial serial = group->limits.serial;
  Member& member = members_[serial];
  if (!member.group || member.group->passing.month->carried_at() != group->passing.month->carried_at())
    stale_pages_.insert(page_of(serial));
  member.group = group;
  member.is_deleted = is_deleted;
  for (const GroupPtr& one : {before, group}) {
    for (std::size_t i = 0; one && i < member.highest_caps.size(); ++i)
      member.highest_caps[i] =
          std::max(member.highest_caps[i], one->limits.shadow ? kUnlimited : one->limits.caps[i]);
  }
  if (const std::string& pool = group->plan.quota_pool; !pool.empty()) pools_[pool].insert(serial);
  raise_to_saved(member);
  changed_.insert(serial);
}

void QuotaCounts::leave(const Group& group) {
  changed_.insert(group.limits.serial);
  const auto pool = pools_.find(group.plan.quota_pool);
  if (pool == pools_.end()) return;
  pool->second.erase(group.limits.serial);
  pool->second.empty() ? pools_.erase(pool) : mark_changed(*pool->second.begin());
}

void QuotaCounts::set_time(Second now) {
  if (month_.contains(now)) return;
  month_ = {start_of_month(now), start_of_month(now, 1)};
  absl::erase_if(remains_, [&](const auto& entry) {
    if (is_of_this_month(*entry.second)) return false;
    if (const auto member = members_.find(entry.first);
        member != members_.end() && member->second.is_deleted) {
      leave(*member->second.group);
      members_.erase(member);
    }
    return true;
  });
  for (auto& [serial, member] : members_) {
    member.bytes = {};
    raise_to_saved(member);
    changed_.insert(serial);
    stale_pages_.insert(page_of(serial));
  }
}

void QuotaCounts::raise(Member& member, Bytes bytes) {
  bytes = {std::max(member.bytes[0], bytes[0]), std::max(member.bytes[1], bytes[1])};
  if (std::exchange(member.bytes, bytes) != bytes) changed_.insert(member.group->limits.serial);
}

void QuotaCounts::raise_to_saved(Member& member) {
  raise(member, {saved(member).used().ingress(), saved(member).used().egress()});
}

// It goes round the pages, so that busy ones starve none.
void QuotaCounts::read_book(telemetry::Hub& hub) {
  stale_pages_.merge(hub.take_changed_pages());
  for (std::int64_t effort = kRowsAtOnce; effort > 0 && !stale_pages_.empty();) {
    const auto next = stale_pages_.lower_bound(next_page_);
    const Key page = next == stale_pages_.end() ? *stale_pages_.begin() : *next;
    next_page_ = page + 1;
    if (!read_page(page, {}, hub, effort)) return;
  }
}

bool QuotaCounts::add_previews(const telemetry::Previews& previews, telemetry::Hub& hub,
                               const Serials& also) {
  absl::btree_set<Key> pages;
  for (const Serial serial : also) pages.insert(page_of(serial));
  for (const auto& [start, interval] : previews) {
    for (const auto& [key, bytes] : interval.unbooked)
      pages.insert(pages.end(), page_of(telemetry::serial_of(key)));
  }
  std::int64_t effort = kRowsAtOnce + std::ssize(pages);
  return std::ranges::count_if(pages, [&](Key page) { return !read_page(page, previews, hub, effort); }) == 0;
}

bool QuotaCounts::read_page(Key page, const telemetry::Previews& previews, telemetry::Hub& hub,
                            std::int64_t& effort) {
  PageSums sums(page, month_.until, previews, hub, effort);
  for (auto it = members_.lower_bound(telemetry::serial_of(page));
       it != members_.end() && page_of(it->first) == page; ++it) {
    auto& [serial, member] = *it;
    const Bytes in_month = sums.since(month_.from, serial);
    raise(member, in_month);
    const wire::QuotaMonth& month = saved(member);
    if (month.carried_at() == 0) continue;
    const Bytes later = sums.after_backup(month.carried_at(), serial, in_month);
    if (sums.is_whole())
      raise(member, {month.carried().ingress() + later[0], month.carried().egress() + later[1]});
  }
  if (sums.is_whole()) stale_pages_.erase(page);
  return sums.is_whole();
}

std::vector<std::vector<Serial>> QuotaCounts::take_changed() {
  std::vector<std::vector<Serial>> quotas;
  absl::flat_hash_set<const Serials*> taken;
  for (const Serial serial : std::exchange(changed_, {})) {
    const auto member = members_.find(serial);
    const auto pool =
        member == members_.end() ? pools_.end() : pools_.find(member->second.group->plan.quota_pool);
    if (pool == pools_.end()) {
      quotas.push_back({serial});
    } else if (taken.insert(&pool->second).second) {
      quotas.emplace_back(pool->second.begin(), pool->second.end());
    }
  }
  return quotas;
}

QuotaCounts::Serials QuotaCounts::sharers(const Member& member) const {
  const auto pool = pools_.find(member.group->plan.quota_pool);
  return pool == pools_.end() ? Serials{member.group->limits.serial} : pool->second;
}

const wire::QuotaMonth& QuotaCounts::saved(const Member& member) const {
  const wire::QuotaMonth& month = *member.group->passing.month;
  return month.until_unix_ms() == 1000 * month_.until ? month : wire::QuotaMonth::default_instance();
}

QuotaUse QuotaCounts::own_use(const Member& member) const {
  return tidegate::own_use(member.group->plan, member.bytes, saved(member).extra());
}

QuotaUse QuotaCounts::use_of(std::span<const Serial> sharers) const {
  const auto eldest = std::ranges::find_if(sharers, [&](Serial one) { return !members_.at(one).is_deleted; });
  QuotaUse all;
  for (const Serial serial : sharers) {
    const Member& member = members_.at(serial);
    const QuotaUse own = own_use(member);
    if (!member.is_deleted) {
      all.add(own);
    } else if (eldest != sharers.end() && *eldest <= remains_.at(serial)->last_serial()) {
      all.add({.used = own.used - std::min(own.used, own.allowance)});
    }
  }
  return all;
}

}  // namespace tidegate::monitor
