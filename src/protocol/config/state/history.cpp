#include "config/state/history.h"

#include <xxhash.h>

#include "base/check.h"

namespace tidegate {
namespace {

std::pair<std::uint64_t, std::uint64_t> hash_key(std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  return {hash.high64, hash.low64};
}

wire::HistoryEntry parse_entry(const std::string& bytes) {
  wire::HistoryEntry entry;
  check(entry.ParseFromString(bytes), "the history holds only what it serialized");
  return entry;
}

}  // namespace

std::vector<wire::ChangeRecord> HistoryPage::records() const {
  std::vector<wire::ChangeRecord> records;
  records.reserve(entries.size());
  for (const auto& entry : entries) records.push_back(parse_entry(*entry).record());
  return records;
}

void History::append(const wire::HistoryEntry& entry) {
  const std::size_t place = entries_.count % kCapacity;
  if (entries_.count >= kCapacity) {
    positions_.erase(hash_key(parse_entry(*entries_[place]).key()));
  } else {
    labels_.emplace_back();
  }
  if (!entry.key().empty()) positions_[hash_key(entry.key())] = place;
  labels_[place] = {entry.record().version(),
                    entry.record().any_group() ? Hash() : hash_key(entry.record().group())};
  entries_.append(entry.SerializeAsString());
}

std::optional<wire::HistoryEntry> History::find(std::string_view key) const {
  const auto found = positions_.find(hash_key(key));
  if (found == positions_.end()) return std::nullopt;
  return parse_entry(*entries_[found->second]);
}

HistoryPage History::query(const HistoryQuery& query) const {
  const Hash group = hash_key(query.group);
  HistoryPage page;
  ConfigVersion last_taken = 0;
  for (std::size_t position = entries_.count; position-- > entries_.oldest();) {
    const Label& label = labels_[position % kCapacity];
    if (label.version == 0 || (query.before != 0 && label.version >= query.before)) continue;
    if (page.entries.size() >= query.limit && label.version != last_taken) break;
    if (!query.group.empty() && label.group != group && label.group != Hash()) continue;
    page.entries.push_back(entries_[position]);
    last_taken = label.version;
  }
  return page;
}

}  // namespace tidegate
