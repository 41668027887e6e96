#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>

#include "base/timers.h"
#include "datapath/policer.h"
#include "session/codec.h"
#include "wire/outbox.h"

namespace tidegate {

// Takes a server's asks to wherever their pools are: the owner, or hosts. An ask for pools in several places
// is split into legs, and is granted once all of them are. Full pools are asked first, as the others' tokens
// would run out while those queue. A leg that is of no use is handed back.
class Lenders {
 public:
  Lenders(NodeId self, std::uint64_t seed, Policer& policer, Outbox& outbox)
      : self_(self), channels_(seed), policer_(policer), outbox_(outbox) {}

  // The stream to the owner, which stays in place until end_session().
  void start_session(Link& link) { owner_.link = &link; }

  // As TokenClient::reset(), which goes with it.
  void end_session();
  void set_relay(std::optional<NodeId> replica) { relay_ = replica; }

  void ask(Instant now, const Ask& ask);
  void send_receipts(Instant now, Duration owner_gap);
  void take_from_owner(Instant now, const wire::SliceBatch& batch);
  void receive(Instant now, NodeId from, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return answers_.empty() ? timers_.next() : kLongAgo; }

 private:
  struct Leg {
    enum class State : std::uint8_t { kUnsent, kAsked, kGranted };

    Host lender = kAtOwner;
    State state = State::kUnsent;
    bool is_full = false;
    std::uint8_t parts = 0;  // A bit for each.
    std::uint64_t channel = 0;
    AskId id = 0;  // In the lender's session.
  };
  struct Errand {
    Ask ask;
    Answer answer;
    absl::InlinedVector<Leg, 2> legs;
  };
  struct Lender {
    Link* link = nullptr;  // Null without a session.
    std::uint64_t channel = 0;
    TokenCodec tokens;
    AskId last_ask = 0;
    Instant next_frame = kLongAgo;
    std::map<AskId, AskId> unanswered;  // Their errands, or 0 for those that are off.
  };
  struct Remote : Lender {
    std::optional<Link> own_link;
    std::uint32_t host_session = 0;
    Duration round_trip{};  // For the next session.
    Duration gap{};
    bool relayed = false;
    Instant shunned_until = kLongAgo;
    Instant wake_at = kNever;
  };

  [[nodiscard]] Lender& lender(Host host) { return host == kAtOwner ? owner_ : *hosts_[host]; }
  [[nodiscard]] Host reach(Instant now, Host host);
  void advance(Instant now, AskId id);
  void take(Instant now, Host from, const Answer& answer);
  void refuse(Instant now, AskId id, Answer answer);
  void hand_back(Instant now, const Leg& leg, bool used, std::uint32_t age_us, Duration owner_gap);
  void deliver(Instant now);
  void attend(Instant now, Host host);
  void give_up(Instant now, Host host);

  NodeId self_;
  std::uint64_t channels_;
  Policer& policer_;
  Outbox& outbox_;
  std::optional<NodeId> relay_;

  AskId last_errand_ = 0;  // As the TokenClient counts its asks.
  absl::flat_hash_map<AskId, Errand> errands_;
  std::vector<Answer> answers_;  // For the Policer, which must not hear them while it is asking.
  Lender owner_;
  Duration usual_round_trip_{};
  std::vector<std::unique_ptr<Remote>> hosts_;  // By index.
  Timers<Host> timers_;
  wire::Envelope outgoing_;  // Kept for its memory.
};

}  // namespace tidegate
