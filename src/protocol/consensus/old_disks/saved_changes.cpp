#include "consensus/old_disks/saved_changes.h"

#include <xxhash.h>

#include <algorithm>
#include <string>

#include "wire/config.pb.h"

namespace tidegate::consensus {
namespace {

// A batch begins with the random session and the sequence of its first command.
constexpr std::size_t kDigestedBytes = 32;

// More than a report takes. A larger entry is not worth parsing.
constexpr std::size_t kLargestReport = std::size_t{256} << 10U;

bool only_reports(const std::string& entry) {
  wire::CommandBatch batch;
  return batch.ParseFromString(entry) && std::ranges::all_of(batch.items(), [](const auto& item) {
           wire::Command command;
           return command.ParseFromString(item.command()) && command.has_observations();
         });
}

}  // namespace

std::uint64_t digest_of(const Log& log, Index index) {
  if (index < log.first_index() || index > log.last_index()) return 0;
  const std::string& data = *log.at(index).data;
  return XXH3_64bits(data.data(), std::min(data.size(), kDigestedBytes)) | 1U;
}

bool is_change(const Log& log, Index index) {
  const auto& entry = log.at(index);
  if (entry.kind != EntryKind::kCommands) return entry.kind == EntryKind::kMembers;
  return entry.data->size() > kLargestReport || !only_reports(*entry.data);
}

std::optional<std::uint64_t> most_versions_of(const Log& log, Index index) {
  const auto& entry = log.at(index);
  wire::CommandBatch batch;
  if (entry.kind == EntryKind::kMembers ||
      (entry.kind == EntryKind::kCommands && !batch.ParseFromString(*entry.data)))
    return std::nullopt;
  std::uint64_t versions = 0;
  for (const auto& item : batch.items()) {
    wire::Command command;
    if (!command.ParseFromString(item.command()) || command.has_fork()) return std::nullopt;
    if (!command.has_observations() && !command.has_part()) ++versions;
  }
  return versions;
}

}  // namespace tidegate::consensus
