#pragma once

#include <cstdint>
#include <optional>

#include "base/node_id.h"
#include "base/time.h"
#include "wire/envelope.pb.h"

// What a node takes from a server, whose key may be stolen. The transport has proved who the sender is.
// docs/keys.md lists what such a server can still do.
namespace tidegate {

// False if only an allocator may say this to `to`, or if it is said in another server's name.
[[nodiscard]] bool may_say(NodeId from, NodeId to, const wire::Envelope& message);

// Each change that a peer passes on bears an allocator's signature (net/notary.h), but a peer's copy of its
// whole table cannot. So a server that has its own key borrows one only while no allocator serves it, and
// gives it up as soon as one does. Once it has forwarded, two peers must also have long been ahead of it.
class BorrowingRule {
 public:
  explicit BorrowingRule(Instant started) : served_at_(started) {}

  // Whether nobody on this machine may take the message. The standby gets the rest too.
  [[nodiscard]] bool refuses(Instant now, NodeId from, const wire::Envelope& message);

  struct Standing {
    bool has_forwarded = false;  // It has a lease or an even share, or has had one.
    std::uint64_t version = 0;
    std::size_t peers = 0;
  };

  // Whether this process must not. Call it with every message.
  [[nodiscard]] bool declines(Instant now, NodeId from, const wire::Envelope& message,
                              const Standing& standing);

  // Whether the message ends a borrowed table.
  [[nodiscard]] bool is_due(const wire::Envelope& message) const;

  [[nodiscard]] bool has_borrowed() const { return has_borrowed_; }
  void note_given_up() { has_borrowed_ = false; }

 private:
  Instant served_at_;
  bool has_borrowed_ = false;
  bool has_forwarded_ = false;
  std::uint64_t version_ = 0;
  std::optional<NodeId> first_ahead_;  // Of that version.
  Instant stuck_from_ = kNever;
};

}  // namespace tidegate
