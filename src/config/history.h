#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/group.h"
#include "config/paged_vector.h"
#include "wire/image.pb.h"

namespace tidegate {

struct HistoryQuery {
  std::string group;         // Empty for all. Else its own, and the imports that may have changed it.
  ConfigVersion before = 0;  // Unless zero, only older changes.
  std::size_t limit = 100;   // Passed only to finish the last version.
};

// The newest changes: who made them, and what each command with an idempotency key came to.
class History {
 public:
  static constexpr std::size_t kCapacity = 200'000;

  // Kept serialized, which takes a third of the memory.
  struct Entries {
    PagedVector<std::string> ring;
    std::size_t count = 0;  // Ever appended.

    [[nodiscard]] std::size_t oldest() const { return count > kCapacity ? count - kCapacity : 0; }
    [[nodiscard]] const std::string& operator[](std::size_t position) const {
      return *ring[position % kCapacity];
    }
  };

  void append(const wire::HistoryEntry& entry);

  [[nodiscard]] std::optional<wire::HistoryEntry> find(std::string_view key) const;
  [[nodiscard]] std::vector<wire::ChangeRecord> query(const HistoryQuery& query) const;
  [[nodiscard]] Entries share() const { return {entries_.ring.share(), entries_.count}; }

 private:
  // What searches need of an entry, so that they do not touch the others.
  struct Label {
    ConfigVersion version = 0;   // Zero if it has no record.
    std::size_t group_hash = 0;  // Zero if it may concern any group.
  };

  [[nodiscard]] wire::HistoryEntry entry_at(std::size_t position) const;

  Entries entries_;
  std::vector<Label> labels_;  // A ring like the entries'.

  // Keys are known by a 128-bit hash.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> positions_;
};

}  // namespace tidegate
