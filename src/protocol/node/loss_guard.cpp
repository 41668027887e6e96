#include "node/loss_guard.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <utility>

namespace tidegate {

void LossGuard::receive(Instant now, NodeId from, const wire::Envelope& message) {
  if (from.role == Role::kAllocator) {
    if (message.consensus().has_lost_changes()) stop(message.consensus().lost_changes());
  } else if (message.consensus().has_testimony()) {
    stop_all(replica_.witnesses_of_loss());
  } else if (message.lease().has_heartbeat()) {
    check_version(now, from, message.lease().heartbeat().version());
  }
}

void LossGuard::check_version(Instant now, NodeId server, ConfigVersion version) {
  if (version <= config_.version() || !replica_.is_leader() || std::exchange(reading_, true)) return;
  replica_.read(now, [this, server, version](Instant, const absl::Status& read) {
    reading_ = false;
    if (read.ok() && version > config_.version()) stop_all({server.index});
  });
}

// A replica that misses the word finds the same for itself if it comes to lead.
void LossGuard::stop_all(const std::set<std::uint32_t>& servers) {
  if (servers.empty()) return;
  wire::Envelope envelope;
  wire::LostChanges& lost = *envelope.mutable_consensus()->mutable_lost_changes();
  lost.mutable_servers()->Add(servers.begin(), servers.end());
  for (const consensus::MemberStatus& member : replica_.status().members) {
    if (member.id != self_) outbox_.send(member.id, envelope);
  }
  stop(lost);
}

void LossGuard::stop(const wire::LostChanges& lost) {
  status_.Update(absl::UnavailableError(
      absl::StrCat("the allocators are on old disks, and wait to be restarted on newer ones or with "
                   "--trust-disk; changes that they lack are known to: s",
                   absl::StrJoin(lost.servers(), " s"))));
}

}  // namespace tidegate
