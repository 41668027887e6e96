#include <absl/container/flat_hash_map.h>

#include "exact_lookup.h"
#include "policed_path.h"

namespace tidegate::bench {
namespace {

template <typename KeyType, typename Stored>
class AbseilTable {
 public:
  using Key = KeyType;

  explicit AbseilTable(std::size_t count) { map_.reserve(count); }

  void add(Key key, GroupId group) { map_[key] = group; }

  void find(std::span<const Key> keys, std::span<GroupId> groups) const {
    for (const Key key : keys) map_.prefetch(Stored{key});
    for (std::size_t i = 0; i < keys.size(); ++i) {
      const auto found = map_.find(Stored{keys[i]});
      groups[i] = found == map_.end() ? kNoGroup : found->second;
    }
  }

 private:
  absl::flat_hash_map<Stored, GroupId> map_;
};

class AbseilPath final : public PolicedPath {
 public:
  explicit AbseilPath(const Traffic& traffic) : PolicedPath(traffic), lookup_(traffic) {}

  void classify(std::span<const PacketHeader> packets, std::span<Charge> charges) override {
    lookup_.classify(packets, charges);
  }

 private:
  ExactLookup<AbseilTable<std::uint32_t, std::uint32_t>, AbseilTable<Uint128, absl::uint128>> lookup_;
};

}  // namespace

std::unique_ptr<Path> abseil_path(const Traffic& traffic) { return std::make_unique<AbseilPath>(traffic); }

}  // namespace tidegate::bench
