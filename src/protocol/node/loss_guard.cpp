#include "node/loss_guard.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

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

// A follower may learn from the witnesses that an entry is stable, and feed it to a server, before its leader
// knows. So a read only shows that this replica's log has the entry. It must also have applied all of that
// log.
void LossGuard::check_version(Instant now, NodeId server, ConfigVersion version) {
  if (doubt_ && doubt_->confirmed) settle_doubt();
  if (doubt_ || version <= config_.version() || !replica_.is_leader()) return;
  const consensus::ReplicaStatus status = replica_.status();
  doubt_ = {server, version, status.term, status.last_index};
  replica_.read(now, [this](Instant, const absl::Status& read) {
    if (!read.ok() || !doubt_) return doubt_.reset();
    doubt_->confirmed = true;
    settle_doubt();
  });
}

void LossGuard::settle_doubt() {
  if (!doubt_) return;
  const bool open =
      doubt_->version > config_.version() && replica_.is_leader() && replica_.status().term == doubt_->term;
  if (open && replica_.applied_index() < doubt_->last_index) return;
  if (open) stop_all({doubt_->server.index});
  doubt_.reset();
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
