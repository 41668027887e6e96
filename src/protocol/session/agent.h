#pragma once

#include <cstdint>
#include <optional>

#include "base/region.h"
#include "datapath/policer.h"
#include "lease/terms.h"
#include "session/ask_brake.h"
#include "session/codec.h"
#include "wire/outbox.h"

namespace tidegate {

// How often a server sends news, so that a region's owner gets the same number of frames whatever its size.
[[nodiscard]] inline Duration frame_gap_of(const Region& region) {
  return std::max(tuning::kShortestFrameGap, tuning::kFrameGapPerServer * std::ssize(region.servers));
}

struct AgentStats {
  std::uint64_t demand_entries = 0;  // Reports and holdings.
  std::uint64_t token_requests = 0;
};

// A server's side of the slices: it keeps a session with the owner, carries the Policer's reports and asks
// there, and gives the Policer the owner's grants and tokens, and the ladder of safe shares.
class Agent {
 public:
  // A server that `never_holds` a packet has no use for tokens.
  Agent(NodeId self, Policer& policer, Outbox& outbox, bool never_holds = false)
      : self_(self), never_holds_(never_holds), policer_(policer), outbox_(outbox) {}

  void set_region(Instant now, const Region& region);
  void set_lease_terms(Instant now, const LeaseTerms& terms);
  void receive(Instant now, const wire::SliceMessage& message);
  void tick(Instant now);

  // Any call on the Policer may bring this forward.
  [[nodiscard]] Instant next_deadline() const;

  // Whether the server holds the default slice under a lease, or the even share without one.
  [[nodiscard]] bool ready(Instant now) const;

  // Whether the owner has acknowledged this lease's greeting.
  [[nodiscard]] bool greeted() const { return session_ && session_->greeting == 0; }

  // Gives up everything, and tells the owner, which reuses it at once.
  void leave(Instant now);
  void rejoin(Instant now);  // Undoes leave(), for a drained server that is added again.
  [[nodiscard]] bool has_left() const;

  [[nodiscard]] const AgentStats& stats() const { return stats_; }

 private:
  struct Session {
    std::int64_t number = 0;
    OrderedStream stream;
    TokenCodec tokens;
    AskBrake brake;
    bool braked = false;         // No ask or report may be made before the next acknowledgement.
    std::uint64_t greeting = 0;  // Its last frame, until that is acknowledged.
    bool welcomed = false;

    // These wait until no other thread can be sending on what was given up.
    std::vector<CapId> unconfirmed_cuts;
    bool farewell_due = false;
    Instant confirm_at = kNever;
  };

  void update_ladder(Instant now);
  void end_session(Instant now);
  void accept(Instant now, const wire::Invite& invite);
  void greet(Instant now);
  void apply(Instant now, const wire::SliceBatch& batch);
  void apply(Instant now, const wire::SliceGrant& grant);
  void confirm(Instant now);
  [[nodiscard]] Instant news_due() const;
  [[nodiscard]] Duration frame_gap() const;  // Longer while the owner is behind.
  void add_news(Instant now);
  wire::SliceReport& add(const Report& report);
  void flush(Instant now);
  void send();

  NodeId self_;
  bool never_holds_;
  Policer& policer_;
  Outbox& outbox_;

  std::optional<std::uint64_t> roster_version_;
  Share default_slice_ = 0;
  Duration frame_gap_{};
  std::size_t servers_ = 1;
  LeaseTerms terms_;
  Ladder ladder_;
  std::uint64_t held_lease_ = 0;        // The lease under which the Policer's slices were granted.
  std::uint64_t held_short_lease_ = 0;  // The last that an owner has confirmed.
  bool welcomed_ = false;               // Under `held_lease_`, by any owner.
  bool leaving_ = false;

  std::optional<Session> session_;
  wire::Envelope outgoing_;  // Kept for its memory.
  Instant first_knock_ = kNever;
  Instant next_knock_ = kNever;
  Instant next_news_ = kLongAgo;
  AgentStats stats_;
};

}  // namespace tidegate
