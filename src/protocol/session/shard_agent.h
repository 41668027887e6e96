#pragma once

#include <cstdint>
#include <optional>

#include "datapath/policer.h"
#include "session/ask_brake.h"
#include "session/codec.h"
#include "session/ladder_keeper.h"
#include "wire/outbox.h"

namespace tidegate {

// How often a server sends news, so that an owner gets the same number of frames whatever the region's size.
[[nodiscard]] inline Duration frame_gap_of(const Region& region) {
  return std::max(tuning::kShortestFrameGap, tuning::kFrameGapPerServer * std::ssize(region.servers));
}

struct AgentStats {
  std::uint64_t demand_entries = 0;  // Reports and holdings.
  std::uint64_t token_requests = 0;
};

// What the ShardAgents of one server have in common.
struct AgentParts {
  NodeId self;
  bool never_holds = false;  // The server holds no packet, and so has no use for tokens.
  Policer& policer;
  LadderKeeper& ladder;
  Outbox& outbox;
  AgentStats& stats;
};

// Keeps a server's session with one shard's owner. It carries the Policer's reports and asks there, and gives
// the Policer the owner's grants and tokens.
class ShardAgent {
 public:
  ShardAgent(Shard shard, const AgentParts& parts);

  void set_region(const Region& region);

  // Call it just before the LadderKeeper gets these terms.
  void prepare_for(Instant now, const LeaseTerms& terms);

  void receive(Instant now, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Whether the owner has acknowledged this lease's greeting.
  [[nodiscard]] bool greeted() const { return session_ && session_->greeting == 0; }

  // Tells the owner that the server has given up everything.
  void say_farewell(Instant now);
  [[nodiscard]] bool has_said_farewell() const;

  // Asks for a new one, unless the server is leaving.
  void end_session(Instant now);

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

  Shard shard_;
  NodeId self_;
  bool never_holds_;
  Policer& policer_;
  LadderKeeper& ladder_;
  const LeaseTerms& terms_;  // The LadderKeeper's.
  Outbox& outbox_;
  AgentStats& stats_;

  std::optional<std::uint64_t> roster_version_;
  Share default_slice_ = 0;
  Duration frame_gap_{};
  std::size_t servers_ = 1;

  OwnerRoute owner_;
  std::optional<Session> session_;
  wire::Envelope outgoing_;  // Kept for its memory.
  Instant first_knock_ = kNever;
  Instant next_knock_ = kNever;
  Instant next_news_ = kLongAgo;
};

}  // namespace tidegate
