#include "audit/ideal.h"

#include <boost/pending/disjoint_sets.hpp>
#include <numeric>

namespace tidegate::audit {
namespace {

template <typename Visit>
void for_each_cap(const Run& run, std::uint32_t row, Visit visit) {
  for (const Direction direction : kDirections) {
    for (const Tenure& tenure : run.contract.tenures(row, direction)) {
      for (const std::uint32_t holder : tenure.holders()) visit(cap_id(holder, direction));
    }
  }
}

class Replay {
 public:
  Replay(const Run& run, const Tangle& tangle) : run_(run) {
    for (const std::uint32_t row : tangle.rows)
      for_each_cap(run, row, [&](CapId cap) { caps_.push_back(cap); });
    std::ranges::sort(caps_);
    caps_.erase(std::ranges::unique(caps_).begin(), caps_.end());
    for (const CapId cap : caps_)
      accounts_.push_back({group_of(cap), direction_of(cap), {}, run.contract.settings(group_of(cap))});
    for (const std::uint32_t row : tangle.rows) {
      for_each_cap(run, row, [&](CapId cap) {
        std::vector<std::uint32_t>& rows = accounts_[slot(cap)].rows;
        if (rows.empty() || rows.back() != row) rows.push_back(row);
      });
    }
    for (Account& account : accounts_) {
      buckets_.emplace_back(largest_packet(run, account));
      account.segments = find_segments(run, account);
      account.phases = find_phases(account);
      account.lumpy = find_lumps(run, account, kLumpySeconds);
      account.huge = find_lumps(run, account, kHugeSeconds);
      for (const Segment& segment : account.segments) {
        if (!exceeds(segment.cap, segment.demand)) account.full.add(segment.span);
      }
    }
    for (Account& account : accounts_) note_hampered(account);
    segments_.resize(accounts_.size());
  }

  void add(const PacketCount& packet) {
    const ServerTimeline& server = run_.fleet.servers[packet.server];
    Sample sample{packet};
    sample.prompt = server.prompt.contains(sample.sent());
    sample.reachable = sample.prompt || server.reachable.contains(sample.sent());
    const std::array<Side, 2> sides = {look_up(sample, Direction::kIngress),
                                       look_up(sample, Direction::kEgress)};
    const std::uint16_t room =
        sample.reachable ? std::min({packet.packets, sides[0].room, sides[1].room}) : 0;
    sample.ideal = room > 0;
    if (room > 0 && room < packet.packets) {
      sample.packet = packet.first(room);
      enter(sample, sides);
      sample.packet = packet.after(room);
      sample.ideal = false;
    }
    enter(sample, sides);
  }

  void reserve(std::size_t packets) {
    if (accounts_.size() == 1) accounts_.front().samples.reserve(packets);
  }
  std::vector<Account> finish() && {
    for (Account& account : accounts_) account.under_90 = stays_under_90(account);
    return std::move(accounts_);
  }

 private:
  struct Side {
    std::uint32_t slot = kNone;  // None unless the address is surely in a group.
    std::uint16_t room = UINT16_MAX;
    bool joined = false;
    bool capped = false;            // It is in a group, or may be.
    std::uint32_t ceiling = kNone;  // Its slot.
  };

  [[nodiscard]] std::uint32_t slot(CapId cap) const {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(caps_, cap) - caps_.begin());
  }

  void enter(Sample sample, const std::array<Side, 2>& sides) {
    for (std::size_t d = 0; d < sides.size(); ++d) {
      if (sides[d].slot == kNone) continue;
      if (sample.ideal) buckets_[sides[d].slot].take(sample.packet.bytes);
      sample.shared = sides[1 - d].capped || sides[d].ceiling != kNone;
      sample.joined = sides[d].joined;
      accounts_[sides[d].slot].samples.push_back(sample);
      if (sides[d].ceiling == kNone) continue;
      if (sample.ideal) buckets_[sides[d].ceiling].take(sample.packet.bytes);
      accounts_[sides[d].ceiling].samples.push_back(sample);
    }
  }

  void note_hampered(Account& account) const {
    for (const Segment& segment : account.segments) {
      for (const auto& [group, demand] : segment.shared) {
        account.hampered.add(
            find_hampered(segment, accounts_[slot(cap_id(group, opposite(account.direction)))], demand));
      }
      if (const std::uint32_t parent = run_.contract.parent_of(account.group); parent != kNone)
        account.hampered.add(find_hampered(segment, accounts_[slot(cap_id(parent, account.direction))], 0));
    }
  }

  Side look_up(const Sample& sample, Direction direction) {
    const Tenures& all = run_.contract.tenures(sample.packet.row, direction);
    const auto possible = all.size() == 1 ? std::span(all) : possible_tenures(all, sample.packet);
    if (possible.size() > 1) {
      add_uncertain(sample, possible, direction);
      return {.capped = true};
    }
    const Tenure& tenure = possible.front();
    if (tenure.group == kNone) return {};
    const std::uint32_t at = slot(cap_id(tenure.group, direction));
    Side side{at, room_in(at, sample), tenure.made_by != nullptr, true};
    if (tenure.ceiling == kNone) return side;
    side.ceiling = slot(cap_id(tenure.ceiling, direction));
    side.room = std::min(side.room, room_in(side.ceiling, sample));
    return side;
  }

  std::uint16_t room_in(std::uint32_t at, const Sample& sample) {
    const std::vector<Segment>& segments = accounts_[at].segments;
    std::size_t& segment = segments_[at];
    while (segment + 1 < segments.size() && segments[segment].span.until <= sample.sent()) ++segment;
    buckets_[at].refill(sample.sent(), segments[segment].cap);
    return buckets_[at].room(sample.packet);
  }

  void add_uncertain(Sample sample, std::span<const Tenure> possible, Direction direction) {
    sample.uncertain = true;
    for (std::size_t i = 0; i < possible.size(); ++i) {
      const auto later = possible.subspan(i + 1);
      sample.joined = later.empty();
      for (const std::uint32_t holder : possible[i].holders()) {
        if (std::ranges::none_of(later, [&](const Tenure& tenure) { return tenure.pays(holder); }))
          accounts_[slot(cap_id(holder, direction))].samples.push_back(sample);
      }
    }
  }

  const Run& run_;
  std::vector<CapId> caps_;  // Sorted. The next three lists are in the same order.
  std::vector<Account> accounts_;
  std::vector<IdealBucket> buckets_;
  std::vector<std::size_t> segments_;
};

}  // namespace

std::vector<Tangle> find_tangles(const Run& run) {
  const std::size_t ungrouped = run.contract.holders() * 2;
  boost::disjoint_sets_with_storage<> sets(ungrouped + 1);
  std::vector<std::size_t> first_cap(run.scenario.rows.size(), ungrouped);
  std::vector<std::uint32_t> rows(first_cap.size());
  std::iota(rows.begin(), rows.end(), 0);
  for (const std::uint32_t row : rows) {
    for_each_cap(run, row, [&](std::size_t cap) {
      if (first_cap[row] == ungrouped) first_cap[row] = cap;
      sets.union_set(first_cap[row], cap);
    });
  }
  std::ranges::stable_sort(rows, {}, [&](std::uint32_t row) { return run.scenario.rows[row].start; });
  std::vector<Tangle> tangles(ungrouped + 1);
  for (const std::uint32_t row : rows) tangles[sets.find_set(first_cap[row])].rows.push_back(row);
  std::erase_if(tangles, [](const Tangle& tangle) { return tangle.rows.empty(); });
  return tangles;
}

std::vector<Account> open_accounts(const Run& run, const Tangle& tangle,
                                   std::span<const PacketCount> packets) {
  Replay replay(run, tangle);
  replay.reserve(packets.size());
  for (const PacketCount& packet : packets) replay.add(packet);
  return std::move(replay).finish();
}

std::uint16_t largest_packet(const Run& run, const Account& account) {
  std::uint16_t largest = 0;
  for (const std::uint32_t row : account.rows)
    largest = std::max(largest, run.scenario.rows[row].largest_bytes());
  return largest;
}

}  // namespace tidegate::audit
