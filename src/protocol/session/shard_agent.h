#pragma once

#include <cstdint>
#include <optional>

#include "datapath/policer.h"
#include "session/ask_window.h"
#include "session/codec.h"
#include "session/knocker.h"
#include "session/ladder_keeper.h"

namespace tidegate {

// The longest gap between a server's news. With it, an owner gets as many frames whatever the region's size.
[[nodiscard]] inline Duration frame_gap_of(const Region& region) {
  return std::max(tuning::kShortestFrameGap, tuning::kFrameGapPerServer * std::ssize(region.servers));
}

struct AgentStats {
  std::uint64_t demand_entries = 0;  // Reports and holdings.
  std::uint64_t token_requests = 0;
};

// What the ShardAgents of one server have in common.
struct AgentParts {
  bool never_holds = false;  // The server holds no packet, and so has no use for tokens.
  Policer& policer;
  LadderKeeper& ladder;
  Links& links;
  AgentStats& stats;
  Knocker& knocker;
};

// Keeps a server's session with one shard's owner. It carries the Policer's reports and asks there, and gives
// the Policer the owner's grants and tokens. Reports and asks together are the server's *news*.
//
// A session begins in four steps. The server *knocks*, and the owner *invites* it. The server *greets* the
// owner with the slices that it holds, and the owner *welcomes* it with its default slice. The session ends
// with the lease or the owner, or when a server that is leaving says *farewell*.
class ShardAgent {
 public:
  ShardAgent(Shard shard, const AgentParts& parts);

  void set_region(const Region& region);
  void follow_owners_roster(Instant now);  // Call it once the LadderKeeper has that region too.

  // Call it just before the LadderKeeper gets these terms.
  void prepare_for(Instant now, const LeaseTerms& terms);

  // `message` is one of those in `bundle`. Nothing is sent until the Links are flushed.
  void receive(Instant now, const wire::SliceBundle& bundle, const wire::SliceMessage& message);
  void tick(Instant now);
  // Adds its news if that is due, or can ride on a datagram that another shard has caused.
  void offer_news(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Tells the owner the most that this server holds of any cap, so that it need not wait for the greeting.
  // Call it only once that owner is known to be in office, as an earlier one could still grant more.
  void add_holdings(Instant now, wire::Knock& knock);

  // Whether the owner has acknowledged this lease's greeting.
  [[nodiscard]] bool greeted() const { return session_ && session_->greeting == 0; }

  // From when the owner's answer is missing; kNever if none is.
  [[nodiscard]] Instant awaited_since() const {
    return session_ ? session_->stream.overdue_at() : knocker_.wanted_since(shard_.id);
  }

  // Tells the owner that the server has given up everything.
  void say_farewell(Instant now);
  [[nodiscard]] bool has_said_farewell() const;

  // Ends the session, and asks for a new one unless the server is leaving.
  void end_session(Instant now);

 private:
  struct Session {
    Session(Link& link, ShardId shard, std::uint64_t channel) : stream(link, shard, channel) {}

    OrderedStream stream;
    TokenCodec tokens;
    AskWindow window;
    bool window_is_full = false;  // No ask or report may be made before the next acknowledgement.
    std::uint64_t greeting = 0;   // Its last frame, until that is acknowledged.
    bool welcomed = false;
    std::optional<std::uint64_t> owners_roster;  // If it has changed since the invitation.

    // These wait until no other thread can be sending on what was given up.
    std::vector<CapId> unconfirmed_cuts;
    bool farewell_due = false;
    Instant confirm_at = kNever;
  };

  void accept(Instant now, const wire::Invite& invite);
  void follow_route();
  void greet(Instant now);
  void apply(Instant now, const wire::SliceBatch& batch);
  void apply(Instant now, const wire::SliceGrant& grant);
  void confirm(Instant now);
  [[nodiscard]] Instant news_due() const;
  [[nodiscard]] Duration backlog() const;
  [[nodiscard]] Duration frame_gap() const;  // Longer while the owner is behind.
  void add_news(Instant now);
  wire::SliceReport& add(const Report& report);
  void add(const AddressList& list);

  Shard shard_;
  bool never_holds_;
  Policer& policer_;
  LadderKeeper& ladder_;
  const LeaseTerms& terms_;  // The LadderKeeper's.
  Links& links_;
  AgentStats& stats_;
  Knocker& knocker_;

  std::optional<std::uint64_t> roster_version_;
  Share default_slice_ = 0;
  Duration frame_gap_{};
  std::size_t servers_ = 1;

  OwnerRoute owner_;
  std::optional<Session> session_;
  std::optional<GateTable::MostHeld> most_held_;  // Since the last session ended.
};

}  // namespace tidegate
