#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "telemetry/billing/book_extent.h"
#include "telemetry/billing/bookkeeper.h"
#include "telemetry/billing/recovery/foreign_usage.h"
#include "telemetry/billing/recovery/reconciler.h"
#include "telemetry/billing/recovery/usage_backup.h"
#include "telemetry/billing/usage_report.h"
#include "telemetry/clock/region_clock.h"
#include "telemetry/events/held_events.h"
#include "telemetry/explain/busiest.h"
#include "telemetry/explain/explanation.h"
#include "telemetry/explain/membership_log.h"
#include "telemetry/explain/stranding_log.h"
#include "telemetry/rates/ranking.h"
#include "telemetry/rates/rate_cache.h"
#include "telemetry/reader_queue.h"

namespace tidegate::telemetry {

// Which groups a usage report is about.
struct UsageSubject {
  std::optional<std::string> name;  // The newest group that has had this name, or else a page of all groups.
  std::optional<Serial> serial;     // An earlier group of that name.
  Serial after = 0;

  // By this replica's configuration, which may be old: the group that has the name, the last serial given,
  // and the one from which the region has numbered its own groups.
  std::optional<Serial> present;
  Serial last_given = 0;
  Serial first_given = 0;
};

struct UsagePage {
  UsageReport report;
  std::vector<Serial> namesakes;  // Every group that has had the name asked for.
  std::optional<Serial> next_after;
};

// A replica's telemetry. It touches nothing but its database, and reads no clock.
class Hub {
 public:
  template <typename Result>
  using Done = std::function<void(absl::StatusOr<Result>)>;

  // Throws StorageError. No other call does.
  Hub(NodeId self, Database& database, Outbox& outbox, std::uint64_t seed, Complain complain,
      std::int64_t most_spare_bytes = kMostSpareBytes);

  void set_region(const Region& region, consensus::RegionId id = consensus::kUnknownRegion);
  void set_silent(std::set<NodeId> nodes) { silent_ = std::move(nodes); }
  // The replica is in touch with its leader and a majority, and has every change that they have. Call it
  // several times a second while that lasts. The roster's last `fresh_steps` were made only a moment ago.
  void note_in_step(Instant now, std::uint64_t fresh_steps = 0);
  // The operator has said that every replica's disk may be old. Call it before the clock is set.
  void note_old_disk() { has_old_disk_ = book_.is_whole(); }
  [[nodiscard]] RegionClock& clock() { return clock_; }
  [[nodiscard]] Holdings holdings() const { return holdings_.holdings(); }

  [[nodiscard]] bool is_whole() const { return reconciler_.is_whole() && !has_old_disk_; }  // Its book.

  // Whether the region is past its first minutes, as far as this book knows.
  [[nodiscard]] bool has_history(Instant now) const;

  // Returns whether the names are stored.
  bool name_groups(std::span<const NamedGroup> groups);

  // If the book has any name that `is_wrong` for its serial, the time since then becomes a gap. Returns
  // whether that is done, which needs the clock.
  bool doubt_serials(Instant now, Second since, const std::function<bool(const NamedGroup&)>& is_wrong);

  // Gives the names that have yet to be stored, for all answers but bills.
  using PendingName = std::function<std::optional<std::string>(Serial)>;
  void set_pending_names(PendingName pending) { pending_name_ = std::move(pending); }

  // The serials that have usage and no name, and a count that rises with each further one.
  [[nodiscard]] std::optional<std::map<Serial, Second>> nameless();
  [[nodiscard]] std::uint64_t stand_ins_made() const { return book_.stand_ins_made(); }

  // Every other group is deleted, so its name goes when its usage has expired. Returns whether that is
  // stored.
  bool keep_only(Instant now, const absl::flat_hash_set<Serial>& existing);

  // See MembershipLog. Each returns whether it is stored.
  bool begin_member_changes(Instant now, std::uint64_t version);
  bool note_member_changes(Instant now, std::uint64_t version, std::span<const MemberChange> changes);

  // Takes what the owner of the slices has just seen.
  void note_strandings(Instant now, std::span<const Stranding> strandings);
  void note_far_servers(Instant now, const std::vector<NodeId>& servers);

  // See HeldEventStore.
  void store_held_events(const wire::EventLogImage& events);
  [[nodiscard]] const wire::EventLogImage& stored_events() const { return held_events_.stored(); }

  void receive(Instant now, NodeId from, const wire::TelemetryMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

  // Call it whenever nothing else waits, until it returns false. All the work for `explain` is done here.
  bool use_spare_time(Instant now);

  // The end of the last second that running servers have recorded. Unavailable until the clock can be read,
  // or ResourceExhausted while too many calls are under way. The calls below need it to have succeeded.
  [[nodiscard]] absl::StatusOr<Second> horizon(Instant now) const;

  // The first two calls below have a limit of their own, so that they cannot crowd out the others.
  [[nodiscard]] absl::Status check_room_to_explain() const;

  // Each `done` runs once, perhaps at once, and does not wait long for a node that fails to answer.
  void explain(Instant now, Serial serial, Span span, Done<Explanation> done);
  void holder(Instant now, const wire::Question::Holder& question, Done<wire::Answer::Holder> done);
  void usage(Instant now, const UsageSubject& subject, Span span, Done<UsagePage> done);
  void busiest(Instant now, Done<Busiest> done);

  // For quotas. The first two are as in UsageBook, and the first also gives nothing if the file fails.
  [[nodiscard]] std::optional<Tallies> summed(Span span, Key key, std::int64_t& effort);
  [[nodiscard]] std::set<Key> take_changed_pages() { return book_.take_changed_pages(); }
  // What the servers have yet to have booked, of these sorted keys or else of all. It adds to the book's sums
  // only while `done` runs.
  void preview(Instant now, Span span, std::span<const Key> keys, std::function<void(const Previews&)> done);
  // Whether that second's interval may have earlier bytes of a region that came before this one.
  [[nodiscard]] bool has_earlier_region_in(Second second, const Previews& previews);

  // Of the last second, unless one is given.
  void rates(Instant now, std::optional<Second> second, const RateQuery& query, Done<RatePage> done);
  void losing_caps(Instant now, Second second, Swept done);

  // The end of that second's interval if no server that is heard ran in it. Otherwise that second.
  [[nodiscard]] Second skip_downtime(Second second);

  [[nodiscard]] std::string name_of(Serial serial);

  // Usage that the roster's servers keep aside: as they last said, as they say now, and after a decision that
  // goes to one or all of them. `done` is not called if this replica's file fails.
  [[nodiscard]] ForeignUsage::Holders foreign_usage_holders() const {
    return foreign_usage_.holders(servers_);
  }
  void list_foreign_usage(Instant now, ForeignUsage::Done done);
  [[nodiscard]] absl::Status decide_foreign_usage(Instant now, const wire::Question::Decision& decision,
                                                  std::optional<NodeId> server, ForeignUsage::Done done);

  // For backups. The first has servers hand in their seconds up to `until`, and returns how many are awaited.
  // The others take one step, and return whether the part is complete.
  [[nodiscard]] absl::Status check_fit_for_backups() const;
  absl::StatusOr<std::size_t> collect_for_backup(Instant now, Second until);
  absl::StatusOr<bool> back_up(Instant now, RegionIdentity region, PartReader& reader);
  absl::StatusOr<bool> restore(Instant now, RegionIdentity region, PartWriter& writer);

 private:
  [[nodiscard]] static absl::Status storage_failure();
  void flush();
  void tell_of_restore();
  [[nodiscard]] UsageQuery gap_query(Instant now);  // Without groups or a span.
  void ask_for_explain(Instant now, Inquiry inquiry, Gatherer::Done done);
  void explain_seconds(Instant now, Serial serial, Span span, Done<Explanation> done, bool with_other_ends);
  [[nodiscard]] wire::Answer answer(Instant now, const wire::Question& question);
  [[nodiscard]] Inquiry to_servers(const wire::Question& question) const;
  [[nodiscard]] Second horizon_at(Instant now) const;
  [[nodiscard]] Span earlier_region(Serial first_given);
  [[nodiscard]] Span unfollowed(Instant now, Second horizon);
  [[nodiscard]] absl::Status choose_groups(const UsageSubject& subject, UsageQuery& query, UsagePage& page);
  [[nodiscard]] Inquiry ask_for_previews(Instant now, Span span, KeyRange keys);
  [[nodiscard]] bool learn_tenures(const Answers& answers, UsageQuery& query);
  [[nodiscard]] bool lacks_names(const Answers& heard);
  void check_not_behind(Instant now, const Answers& heard, std::function<void(absl::Status)> then);
  [[nodiscard]] SweepOrder sweep_of(Instant now, Second second, bool only_losing = false) const;
  void ask_for_busiest(Instant now, Second second);
  void finish_busiest(Instant now, Second second, const Answers& answers,
                      const std::vector<Suspect>& suspects);

  NodeId self_;
  Database& database_;
  Outbox& outbox_;
  Complain complain_;
  PendingName pending_name_ = [](Serial) { return std::nullopt; };
  Gatherer gatherer_;
  ReaderQueue readers_{outbox_};
  std::size_t explain_calls_ = 0;                         // Of the gatherer's calls in flight.
  std::deque<std::function<void(Instant)>> conclusions_;  // Of such calls that have ended.
  RegionClock clock_;
  UsageBook book_;
  RegionIds region_ids_;
  ForeignUsage foreign_usage_;
  Bookkeeper bookkeeper_;
  Reconciler reconciler_;
  BookExtentWatch holdings_;
  StrandingLog strandings_;
  MembershipLog members_;
  HeldEventStore held_events_;
  std::minstd_rand random_;

  std::vector<NodeId> servers_;
  std::vector<NodeId> peers_;
  wire::Roster roster_;
  Level level_ = kFirstLevel;
  std::set<NodeId> silent_;
  Instant in_step_at_ = kLongAgo;
  std::uint64_t roster_in_step_ = 0;  // It has missed no roster since this version.
  Instant next_flush_ = kLongAgo;
  int restore_notices_ = 0;    // That it has yet to send.
  bool has_old_disk_ = false;  // Until the book has noted that, which takes the region's time.

  // However many pages and scrapers want the busiest caps, the servers are asked once a second at most.
  Busiest busiest_;
  Second busiest_asked_ = 0;  // The newest second at that time.
  std::vector<Done<Busiest>> awaiting_busiest_;
  RateCache rates_;
  LeftSeconds left_seconds_;
};

}  // namespace tidegate::telemetry
