#include "telemetry/billing/recovery/origin.h"

#include <algorithm>
#include <ranges>

namespace tidegate::telemetry {
namespace {

using consensus::kEarlyRegion;
using consensus::kUnknownRegion;
using consensus::RegionId;

bool names_one_region(RegionId id) { return id != kUnknownRegion && id != kEarlyRegion; }

// No region draws such an id.
RegionId id_of_twin(RegionId id) { return std::max(id & ~consensus::new_region_id(0), RegionId{4}); }

bool has_bytes(StatementWriter& statements, Span span) {
  bool found = false;
  statements.visit_closed(span.from, [&](const wire::Statement& statement) {
    found = found || (statement.until() <= span.until && !statement.tallies().bytes().empty());
    return !found;
  });
  return found;
}

// Whether a book's last interval of this server can have come from this log. A namesake's shows by another
// ending, by lower sums, or by rosters, which no release without ids has stated.
bool agrees_with_log(const wire::Answer::Interval& booked, NodeId server, Second until, ServerLog& log) {
  const Second start = interval_of(until - 1);
  const Coverage coverage(booked.coverage());
  const Coverage::Part part = coverage.part(server.index);
  Tallies own;
  bool ends_alike = false;
  log.statements(start, [&](const wire::Statement& statement) {
    const Coverage::Seconds seconds = seconds_of({statement.from(), statement.until()}, start);
    if ((seconds & ~part.recorded).none()) add_to(own, statement.tallies());
    ends_alike = (start + part.reached > until || statement.idle() || statement.stopped() == part.stopped) &&
                 (!statement.leased().empty() || statement.idle() || (seconds & part.listed).none());
    return statement.until() < until;
  });
  Tallies sums;
  add_to(sums, booked.tallies());
  return ends_alike &&
         std::ranges::all_of(own, [&](const auto& tally) { return tally.second <= sums[tally.first]; });
}

}  // namespace

Origin::Origin(NodeId self, Database& database, ServerLog& log, StatementWriter& statements)
    : self_(self),
      log_(log),
      statements_(statements),
      foreign_(database, log),
      stored_region_(log.region()),
      region_(stored_region_),
      inherited_until_(statements.until()),
      takes_present_id_(!names_one_region(region_) && !has_bytes(statements, {0, inherited_until_})) {
  database.define("DROP TABLE IF EXISTS origin; DROP TABLE IF EXISTS origin_peers");  // Of 0.3.0.
}

void Origin::set_region(const Region& region, RegionId of_table, RegionId of_witness) {
  if (region_ == kUnknownRegion) region_ = of_witness;
  if (names_one_region(region_)) takes_present_id_ = false;
  of_table_ = of_table;
  std::map<NodeId, Asker> replicas;
  for (const ReplicaEntry& replica : region.replicas) replicas[replica.id] = replicas_[replica.id];
  replicas_ = std::move(replicas);
  majority_ = region.replicas.empty() ? kNoMajority : std::ssize(replicas_) / 2 + 1;
  settle();
}

std::optional<Second> Origin::note_question(NodeId replica, const wire::Question::Statements& question) {
  if (question.region_ids().empty()) return std::nullopt;
  Asker& asker = replicas_[replica];
  asker.region_ids = {question.region_ids().begin(), question.region_ids().end()};
  settle();
  if (question.preview()) return std::nullopt;
  if (!asker.has_shown_book && may_have_been_read_by(asker, question.after()))
    return interval_of(question.after() - 1);
  asker.has_shown_book = true;
  return std::nullopt;
}

// A book that has been reading this log stands exactly at the end of one of its statements. So may a
// namesake's, so that proves too little for bytes that the book has yet to take.
bool Origin::may_have_been_read_by(const Asker& asker, Second booked_until) {
  return !names_one_region(region_) && !takes_present_id_ &&
         (region_ == kUnknownRegion || asker.region_ids.contains(region_)) &&
         log_.has_statement_ending_at(booked_until) &&
         !has_bytes(statements_, {booked_until, inherited_until_});
}

void Origin::note_book(NodeId replica, Second booked_until, const wire::Answer::Interval& booked) {
  if (!names_one_region(region_) && agrees_with_log(booked, self_, booked_until, log_))
    takes_present_id_ = true;
  replicas_[replica].has_shown_book = true;
  settle();
}

void Origin::leave_twin(Second running_since) {
  region_ = id_of_twin(region_);
  has_been_at_home_ = false;
  begin_new_log(running_since);
}

void Origin::settle() {
  if (takes_present_id_ && present_region() != kUnknownRegion) {
    region_ = present_region();
    takes_present_id_ = false;
  }
  has_been_at_home_ = has_been_at_home_ || (names_one_region(region_) && is_at_home());
}

// Of an early region's ids it takes one that a majority knows, so that every later majority includes a
// replica that knows it.
RegionId Origin::present_region() const {
  if (names_one_region(of_table_)) return of_table_;
  std::map<RegionId, std::ptrdiff_t> votes;
  for (const auto& [replica, asker] : replicas_) {
    for (const RegionId id : asker.region_ids | std::views::filter(names_one_region)) ++votes[id];
  }
  if (votes.contains(region_)) return region_;
  const auto known =
      std::ranges::find_if(votes, [this](const auto& vote) { return vote.second >= majority_; });
  return known == votes.end() ? kUnknownRegion : known->first;
}

bool Origin::may_state_to(NodeId replica) const {
  if (takes_present_id_) return true;
  if (!is_at_home()) return false;
  const auto asker = replicas_.find(replica);
  if (asker == replicas_.end() || asker->second.region_ids.empty()) return of_table_ == region_;
  return asker->second.region_ids.contains(region_);
}

bool Origin::is_at_home() const {
  return takes_present_id_ || (names_one_region(region_) && present_region() == region_);
}

bool Origin::has_moved() const {
  if (is_at_home() || present_region() == kUnknownRegion) return false;
  return names_one_region(region_) ||
         std::ranges::count_if(replicas_ | std::views::values, &Asker::has_shown_book) >= majority_;
}

void Origin::begin_new_log(Second running_since) {
  if (has_been_at_home_) statements_.close(/*stopped=*/false);
  unsaved_stays_.push_back({.region = consensus::stored_region_id(region_),
                            .next_region = present_region(),
                            .until = has_been_at_home_ ? statements_.until() : running_since});
  region_ = unsaved_stays_.back().next_region;
  log_.hide_until(unsaved_stays_.back().until);
  settle();
}

void Origin::save() {
  for (; !unsaved_stays_.empty(); unsaved_stays_.pop_front()) foreign_.end_stay(unsaved_stays_.front());
  if (region_ != stored_region_) log_.store_region(region_);
  stored_region_ = region_;
  statements_.save();
  foreign_.set_aside();
  // A server that is back in an earlier region needs nobody's word for what it wrote there.
  if (names_one_region(region_) && taken_back_for_ != region_)
    foreign_.adopt(region_, statements_.closed_until());
  taken_back_for_ = region_;
}

void Origin::decide(const wire::Question::Decision& decision) {
  if (decision.discard()) return foreign_.discard(decision.region());
  foreign_.adopt(decision.region(), statements_.closed_until());
}

bool Origin::may_expire_statements(Second now) const {
  return is_at_home() && is_saved() && now >= foreign_usage().adopted_at() + kStatementRetention;
}

}  // namespace tidegate::telemetry
