#include "config/state/uploads.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "config/group.h"

namespace tidegate {
namespace {

constexpr std::int64_t kLifetimeMs = 120'000;

}  // namespace

CutCommand cut_command(const wire::Command& command, NodeId replica) {
  const std::string bytes = command.SerializeAsString();
  CutCommand cut;
  wire::Upload& upload = *cut.joiner.mutable_join();
  upload.set_replica(replica.index);
  upload.set_checksum(XXH3_64bits(bytes.data(), bytes.size()));
  upload.set_parts(static_cast<std::uint32_t>((bytes.size() + kCommandPartBytes - 1) / kCommandPartBytes));
  upload.set_unix_ms(command.rules() == wire::FIRST_RULES ? command.unix_ms() : kUntimed);

  wire::Command carrier;
  *carrier.mutable_part()->mutable_upload() = upload;
  for (std::uint32_t index = 0; index < upload.parts(); ++index) {
    carrier.mutable_part()->set_index(index);
    carrier.mutable_part()->set_data(bytes.substr(index * kCommandPartBytes, kCommandPartBytes));
    cut.parts.push_back(carrier.SerializeAsString());
  }
  return cut;
}

std::optional<std::string> join_command(const wire::Upload& upload,
                                        const std::vector<consensus::Blob>& parts) {
  std::string bytes;
  bytes.reserve(parts.size() * kCommandPartBytes);
  for (const consensus::Blob& part : parts) bytes += *part;
  if (XXH3_64bits(bytes.data(), bytes.size()) != upload.checksum()) return std::nullopt;
  return bytes;
}

void Uploads::add(wire::CommandPart part) {
  Pending& pending = by_replica_[part.upload().replica()];
  if (pending.upload.checksum() != part.upload().checksum()) pending.parts.clear();
  pending.upload = part.upload();
  pending.parts[part.index()] = consensus::make_blob(std::move(*part.mutable_data()));
}

std::vector<consensus::Blob> Uploads::parts_of(const wire::Upload& upload) const {
  std::vector<consensus::Blob> parts;
  const auto found = by_replica_.find(upload.replica());
  if (found == by_replica_.end()) return parts;
  const Pending& pending = found->second;
  if (pending.upload.checksum() != upload.checksum() || pending.parts.size() != upload.parts()) return parts;
  for (const auto& [index, part] : pending.parts) parts.push_back(part);
  return parts;
}

void Uploads::erase(const wire::Upload& upload) { by_replica_.erase(upload.replica()); }

void Uploads::expire(std::int64_t unix_ms, const Region& region) {
  absl::erase_if(by_replica_, [&](const auto& entry) {
    const std::int64_t begun = entry.second.upload.unix_ms();
    if (begun != kUntimed) return unix_ms > kLifetimeMs && unix_ms - kLifetimeMs > begun;
    const auto sent_it = [&](const ReplicaEntry& replica) { return replica.id.index == entry.first; };
    return std::ranges::none_of(region.replicas, sent_it) &&
           std::ranges::none_of(region.next_replicas, sent_it);
  });
}

void Uploads::save(wire::ConfigImage& image) const {
  for (const auto& [replica, pending] : by_replica_) {
    for (const auto& [index, data] : pending.parts) {
      wire::CommandPart& part = *image.add_command_parts();
      *part.mutable_upload() = pending.upload;
      part.set_index(index);
      part.set_data(*data);
    }
  }
}

}  // namespace tidegate
