#include "config/history.h"

#include <xxhash.h>

#include <functional>

#include "base/check.h"

namespace tidegate {
namespace {

std::pair<std::uint64_t, std::uint64_t> hash_key(std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64};
}

std::size_t hash_group(std::string_view name) { return std::hash<std::string_view>()(name); }

}  // namespace

void History::append(const wire::HistoryEntry& entry) {
  const std::size_t place = entries_.count % kCapacity;
  if (entries_.count >= kCapacity) {
    positions_.erase(hash_key(entry_at(place).key()));
  } else {
    labels_.emplace_back();
  }
  if (!entry.key().empty()) positions_[hash_key(entry.key())] = place;
  labels_[place] = {entry.record().version(),
                    entry.record().any_group() ? 0 : hash_group(entry.record().group())};
  entries_.ring.set(place, std::make_shared<const std::string>(entry.SerializeAsString()));
  ++entries_.count;
}

std::optional<wire::HistoryEntry> History::find(std::string_view key) const {
  const auto found = positions_.find(hash_key(key));
  if (found == positions_.end()) return std::nullopt;
  return entry_at(found->second);
}

std::vector<wire::ChangeRecord> History::query(const HistoryQuery& query) const {
  const std::size_t group_hash = hash_group(query.group);
  std::vector<wire::ChangeRecord> records;
  for (std::size_t position = entries_.count; position-- > entries_.oldest();) {
    const Label& label = labels_[position % kCapacity];
    if (label.version == 0 || (query.before != 0 && label.version >= query.before)) continue;
    if (records.size() >= query.limit && (records.empty() || label.version != records.back().version()))
      break;
    if (!query.group.empty() && label.group_hash != group_hash && label.group_hash != 0) continue;
    wire::HistoryEntry entry = entry_at(position);
    if (query.group.empty() || entry.record().any_group() || entry.record().group() == query.group) {
      records.push_back(entry.record());
    }
  }
  return records;
}

wire::HistoryEntry History::entry_at(std::size_t position) const {
  wire::HistoryEntry entry;
  check(entry.ParseFromString(entries_[position]), "the history holds only what it serialized");
  return entry;
}

}  // namespace tidegate
