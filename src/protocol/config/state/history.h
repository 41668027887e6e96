#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/group.h"
#include "config/state/ring.h"
#include "wire/image.pb.h"

namespace tidegate {

struct HistoryQuery {
  std::string group;         // Empty for all. Else its own, and the imports that may have changed it.
  ConfigVersion before = 0;  // Unless zero, only older changes.
  std::size_t limit = 100;   // Passed only to finish the last version.
};

// What a query found, newest first. Reading it is most of the work, and any thread may do that.
struct HistoryPage {
  std::vector<std::shared_ptr<const std::string>> entries;

  [[nodiscard]] std::vector<wire::ChangeRecord> records() const;
};

// The newest changes: who made them, and what each command with an idempotency key came to.
class History {
 public:
  static constexpr std::size_t kCapacity = 200'000;

  // Kept serialized, which takes a third of the memory.
  using Entries = SharedRing<std::string, kCapacity>;

  void append(const wire::HistoryEntry& entry);

  [[nodiscard]] std::optional<wire::HistoryEntry> find(std::string_view key) const;
  [[nodiscard]] HistoryPage query(const HistoryQuery& query) const;
  [[nodiscard]] Entries share() const { return entries_.share(); }

 private:
  using Hash = std::pair<std::uint64_t, std::uint64_t>;  // Keys and groups are known by 128 bits.

  // What searches need of an entry, so that they do not touch the others.
  struct Label {
    ConfigVersion version = 0;  // Zero if it has no record.
    Hash group;                 // Zero if it may concern any group.
  };

  Entries entries_;
  std::vector<Label> labels_;  // A ring like the entries'.

  absl::flat_hash_map<Hash, std::size_t> positions_;
};

}  // namespace tidegate
