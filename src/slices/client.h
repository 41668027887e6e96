#pragma once

#include <cstdint>
#include <optional>

#include "base/region.h"
#include "lease/standing.h"
#include "police/policer.h"
#include "slices/link.h"
#include "wire/outbox.h"

namespace tidegate {

struct SliceClientStats {
  std::uint64_t demand_entries = 0;  // Reports and holdings sent, without those that ask for tokens.
  std::uint64_t token_requests = 0;
};

// A server's side of the slices: it keeps a session with the owner, tells it the Policer's demand, and gives
// the Policer the owner's grants and the ladder of safe shares.
class SliceClient {
 public:
  SliceClient(NodeId self, Policer& policer, Outbox& outbox)
      : self_(self), policer_(policer), outbox_(outbox) {}

  void set_region(Instant now, const Region& region);
  void set_standing(Instant now, const Standing& standing);
  void receive(Instant now, const wire::SliceMessage& message);
  void tick(Instant now);

  // Any call on the Policer may bring this forward.
  [[nodiscard]] Instant next_deadline() const;

  // Whether the server holds the default slice under a lease, or the even share without one.
  [[nodiscard]] bool ready(Instant now) const;

  // Whether the owner has acknowledged this lease's greeting.
  [[nodiscard]] bool greeted() const { return session_ && session_->greeting == 0; }

  // Gives up everything for good, and tells the owner, which reuses it at once.
  void leave(Instant now);
  void rejoin(Instant now);  // Undoes leave(), for a drained server that is added again.
  [[nodiscard]] bool has_left() const;

  [[nodiscard]] const SliceClientStats& stats() const { return stats_; }

 private:
  struct Session {
    std::int64_t number = 0;
    Link link;
    std::uint64_t greeting = 0;  // Its last frame, until that is acknowledged.
  };

  void update_tenure(Instant now);
  void end_session(Instant now);
  void accept(Instant now, const wire::Invite& invite);
  void greet(Instant now);
  void apply(Instant now, const SliceBatch& batch);
  void apply(Instant now, const GrantEntry& grant);
  [[nodiscard]] bool may_report() const;
  void add_reports(Instant now);
  void add_news(Instant now);
  void add_ask(Instant now);
  ReportEntry& add_report(const Report& report, Instant due);
  void flush(Instant now);
  void knock();
  void send();
  [[nodiscard]] Instant next_ask_at() const;

  NodeId self_;
  Policer& policer_;
  Outbox& outbox_;

  std::optional<std::uint64_t> roster_version_;
  Share default_slice_ = 0;
  Duration ask_gap_{};
  Standing standing_;
  Tenure tenure_;
  std::uint64_t held_lease_ = 0;  // The lease under which the Policer's slices were granted.
  bool welcomed_ = false;         // Under `held_lease_`.
  bool leaving_ = false;

  std::optional<Session> session_;
  SliceFrame incoming_;  // These two are kept for their memory.
  wire::Envelope outgoing_;
  Instant first_knock_ = kNever;
  Instant next_knock_ = kNever;
  Instant asks_paid_until_ = kLongAgo;
  Instant owner_near_at_ = kLongAgo;
  Instant urgent_asks_paid_until_ = kLongAgo;
  SliceClientStats stats_;
};

}  // namespace tidegate
