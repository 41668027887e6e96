#pragma once

#include <map>
#include <optional>
#include <span>

#include "lease/terms.h"

namespace tidegate {

// A server picks its way to an owner by heartbeats, but a path may pass those and no slice messages. This
// tries the other replicas in turn while an owner does not answer, and goes back once the usual way works.
class OwnerWays {
 public:
  // `usual` is the way that the heartbeats pick, and `ways` are all that they allow. The owner's answer has
  // been `awaited` since then. Returns whether to knock along the usual way, to see if it works again.
  [[nodiscard]] bool review(Instant now, const OwnerRoute& usual, std::span<const NodeId> ways,
                            Instant awaited);

  // An invitation has come through `via`.
  void note_invite(Instant now, const OwnerRoute& usual, NodeId via);

  [[nodiscard]] LeaseTerms apply(LeaseTerms terms) const;

 private:
  struct Way {
    std::optional<NodeId> via;
    Instant trusted_at = kLongAgo;  // The way in use was new then, or brought an invitation.
    Instant began = kLongAgo;
    Instant ended = kLongAgo;
    Duration length{};  // The least. It grows, as a way may pass knocks and no long messages.
  };

  std::map<NodeId, Way> by_owner_;
};

}  // namespace tidegate
