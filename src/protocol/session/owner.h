#pragma once

#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "allocate/accounts.h"
#include "allocate/token_server.h"
#include "base/region.h"
#include "lease/terms.h"
#include "session/codec.h"
#include "session/opening.h"

namespace tidegate {

struct OwnerStats {
  std::uint64_t slice_entries = 0;  // Grants and advice sent.
  std::uint64_t token_entries = 0;  // Answers to asks.
};

// The owner of one shard, for as long as one ballot lasts. It keeps a session with each server, gives their
// reports and asks to the caps' accounts, and sends back grants and tokens. It hands out nothing until its
// Opening allows.
class Owner final : private FleetView {
 public:
  Owner(Instant now, const OwnerLease& owner_lease, Shard shard, const Region& region,
        const std::vector<GroupLimits>& limits, Links& links, OwnerStats& stats, Planner chosen);

  void use(const MinimumTable& table) { minimums = &table; }
  void set_owner_lease(Instant now, const OwnerLease& owner_lease);

  // Before anything else. A server's greeting takes the place of its reserves.
  void inherit(Instant now, std::span<const KeptReserve> reserves);

  // Returns false if only a new owner can take in the new roster.
  [[nodiscard]] bool follow_roster(Instant now, const Region& region);

  // `message` is one of those in `bundle`. Nothing is sent until the Links are flushed.
  void receive(Instant now, NodeId from, const wire::SliceBundle& bundle, const wire::SliceMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // These start to load what receive() and tick() will need, and change nothing. Each step follows the
  // pointers that the last has loaded. One shard has too little work at a time for its waits for memory to
  // overlap, so a thread takes all its shards through one step before the next.
  static constexpr int kPrefetchSteps = 5;
  void prefetch_frame(int step, ServerIndex server, const wire::SliceFrame& frame);
  void prefetch_tick(int step, Instant now);

  // Goes on with all its sessions over other Links, which no other thread may be using. So to change threads,
  // it moves first to Links that go with it and are never flushed, and from those to the new thread's.
  void move_to(Links& links);

  // The longest debt that a pool has needed since the last call.
  [[nodiscard]] Duration take_needed_token_debt() { return std::exchange(terms.needed_token_debt, {}); }

  // The outlines that the replicas are to record, and what they have to say.
  [[nodiscard]] std::vector<OutlineEntry> take_outlines(Instant now);
  void hear(Instant now, const OutlineNews& news);

  // Whose fault it is that servers have owed it a greeting or an answer for longer than a dead one holds its
  // shares.
  struct alignas(4) Blame {
    ServerIndex server = 0;  // One of them, if the others answer. Each shard picks another.
    bool has_server = false;
    bool own_paths = false;  // Most do not.

    bool operator==(const Blame&) const = default;
  };
  [[nodiscard]] Blame blame() const { return blame_; }

  [[nodiscard]] bool is_open() const { return terms.known_since != kNever; }
  [[nodiscard]] Accounts& accounts() { return accounts_; }

 private:
  // What the owner knows of one server.
  struct Peer {
    bool in_roster = false;
    bool live = false;  // It has greeted in its present session, and is not gone.
    bool too_far = false;
    bool takes_no_tokens = false;
    Share default_slice = 0;

    std::int64_t session = 0;
    std::unique_ptr<OrderedStream> stream;
    TokenCodec tokens;
    std::vector<Holding> greeting;
    Instant void_through = kLongAgo;     // Sessions offered by then belong to a lease that is over.
    Instant short_lease_heard = kNever;  // When it last named one.
    Instant heard_at = kLongAgo;
    Instant answered_at = kLongAgo;  // It acknowledged something then.
    bool was_overdue = false;
    bool was_prompt = true;                     // It has answered in time since it was last overdue.
    Duration late_by{};                         // The most of any one answer, since it has been overdue.
    Instant flaps_remembered_until = kLongAgo;  // Each silence moves it on.
    Instant shaky_until = kLongAgo;
    Instant wake_at = kNever;

    // Whether the server's answer is late. It also raises `late_by`.
    bool is_overdue(Instant now) {
      if (now < stream->overdue_at()) return false;
      late_by = std::max(late_by, now - stream->overdue_at());
      return true;
    }
  };

  // ---- The roster and its leases (owner.cpp)
  void add_to_roster(ServerIndex server);
  [[nodiscard]] bool knows(std::uint32_t server) const {
    return server < peers_.size() && peers_[server].in_roster;
  }
  void take_silence(Instant now, const Silence& silence);
  void take_short_silence(Instant now, const Silence& silence);
  void confirm_short_lease(Instant now, ServerIndex server, std::uint64_t short_lease);
  void take_greeting(Instant now, ServerIndex server, const wire::Greeting& greeting);
  void adopt_holdings(Instant now, ServerIndex server);
  void set_gone(Instant now, ServerIndex server, Instant lease_ended_by);
  void open(Instant now);
  void replan_soon(Instant now);
  void welcome(Instant now, ServerIndex server);
  void announce_roster(Instant now, ServerIndex server);

  // ---- Sessions (owner_sessions.cpp)
  void invite(Instant now, NodeId from, ServerIndex server, const wire::Knock& knock);
  [[nodiscard]] bool start_session(Instant now, ServerIndex server, std::int64_t session);
  void take_batch(Instant now, ServerIndex server, const wire::SliceBatch& batch, Instant due);
  void take_receipts(Instant now, ServerIndex server, const wire::SliceBatch& batch);
  void take_asks(Instant now, ServerIndex server, const wire::SliceBatch& batch, Instant due);
  void lay_blame(Instant now);
  void judge_reach(Instant now, ServerIndex server);
  void count_silence(Instant now, ServerIndex server, Duration length);
  void attend(Instant now, ServerIndex server);
  void watch_for_answer(ServerIndex server, Instant due);
  wire::SliceBatch& batch(ServerIndex server, Instant due);
  void send(Instant now, CapId cap, const Grant& grant) override;
  void send(Instant now, ServerIndex server, const Advice& advice) override;
  void send(Instant now, ServerIndex server, const AddressList& answer) override;
  void send(Instant now, ServerIndex server, const Answer& answer) override;

  void prefetch_session(int step, ServerIndex server) const;

  Instant began_;
  Ballot ballot_;
  Shard shard_;
  std::uint64_t roster_version_;
  bool announces_roster_ = false;
  Links* links_;
  OwnerStats& stats_;

  std::vector<Peer> peers_;  // By index.
  Timers<ServerIndex> timers_;
  std::uint32_t sessions_ = 0;
  Opening opening_;
  Duration longest_frame_gap_{};
  Instant replan_at_ = kNever;       // When to plan every cap again, as less is withheld now.
  Instant floor_falls_at_ = kNever;  // Of the outlines.
  Blame blame_;
  Instant next_blame_at_ = kLongAgo;
  Accounts accounts_;
  TokenServer tokens_;

  // What the first steps of prefetching have found. It is valid only until the last.
  struct Ahead {
    std::vector<const Account*> pools;
    std::vector<const Account*> plans;
    std::vector<AskKey> loans;

    void clear() {
      pools.clear();
      plans.clear();
      loans.clear();
    }
  } ahead_;

  // Scratch space, kept to save allocations.
  std::vector<Receipt> receipts_;
  std::vector<std::pair<AskId, Ask>> asks_;
};

}  // namespace tidegate
