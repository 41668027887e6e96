#include "config/state/digests.h"

#define XXH_STATIC_LINKING_ONLY  // For a state on the stack.
#include <xxhash.h>

#include <algorithm>
#include <initializer_list>
#include <ranges>

#include "config/quota.h"
#include "config/state/members.h"

namespace tidegate {
namespace {

constexpr std::size_t kVersionsKept = 4'096;

// The hash of a long list but for its last piece. Members are added at the end, so the next can go on from
// it.
struct Progress {
  XXH3_state_t state{};
  std::weak_ptr<const Group> group;
  std::uint64_t seed = 0;
  std::size_t pieces = 0;

  [[nodiscard]] bool leads_to(const PackedList& list, std::uint64_t other_seed) const {
    const GroupPtr earlier = group.lock();
    const auto is_shared = [&](std::size_t i) {
      return earlier->packed_members.piece(i).data() == list.piece(i).data();
    };
    return earlier && seed == other_seed && pieces < list.piece_count() &&
           std::ranges::all_of(std::views::iota(std::size_t{0}, pieces), is_shared);
  }
};

class Digest {
 public:
  void add(std::string_view bytes) { value_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), value_); }
  void add(std::initializer_list<std::uint64_t> words) {
    value_ = XXH3_64bits_withSeed(words.begin(), words.size() * sizeof(std::uint64_t), value_);
  }
  void add_members(const GroupPtr& group) {  // The same as of their bytes in one piece.
    thread_local Progress last;
    const PackedList& list = group->packed_members;
    if (list.piece_count() == 1) return add(list.piece(0));
    if (!last.leads_to(list, value_)) {
      last.pieces = 0;
      last.seed = value_;
      XXH3_64bits_reset_withSeed(&last.state, value_);
    }
    last.group = group;
    for (; last.pieces + 1 < list.piece_count(); ++last.pieces)
      XXH3_64bits_update(&last.state, list.piece(last.pieces).data(), list.piece(last.pieces).size());
    XXH3_state_t state{};
    XXH3_copyState(&state, &last.state);
    XXH3_64bits_update(&state, list.piece(last.pieces).data(), list.piece(last.pieces).size());
    value_ = XXH3_64bits_digest(&state);
  }
  void add(const Prefix& member, const std::array<Rate, 2>& rates) {
    add(pack_members({&member, 1}));
    add({rates[0].bits_per_second, rates[1].bits_per_second});
  }
  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

}  // namespace

std::uint64_t digest_of(const GroupPtr& group) {
  if (!group) return 0;
  const GroupPlan& plan = group->plan;
  Digest digest;
  digest.add(group->name);
  digest.add({group->id, group->limits.serial, plan.ingress_cap.bits_per_second,
              plan.egress_cap.bits_per_second, static_cast<std::uint64_t>(plan.mode), plan.shadow,
              plan.is_protected});
  if (group->passing != PassingStates{}) digest.add(to_spec(group->passing).SerializeAsString());
  if (plan.has_quota()) digest.add(describe_quota(plan));
  if (group->tokens) digest.add(group->tokens->SerializeAsString());
  digest.add_members(group);
  for (const PlacedCeiling& ceiling : group->ceilings) {
    digest.add(ceiling.member, ceiling.caps);
    digest.add({ceiling.id, ceiling.serial});
  }
  for (const Minimum& minimum : group->minimums) digest.add(minimum.member, minimum.rates);
  return digest.value();
}

void RecentDigests::add(ConfigVersion version, std::uint64_t digest) {
  if (digests_.size() == kVersionsKept) digests_.pop_front();
  digests_.emplace_back(version, digest);
}

std::optional<std::uint64_t> RecentDigests::at(ConfigVersion version) const {
  const auto found = std::ranges::lower_bound(digests_, std::pair(version, std::uint64_t{0}));
  return found != digests_.end() && found->first == version ? std::optional(found->second) : std::nullopt;
}

}  // namespace tidegate
