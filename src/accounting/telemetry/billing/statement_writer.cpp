#include "telemetry/billing/statement_writer.h"

#include <algorithm>

#include "telemetry/billing/coverage.h"
#include "telemetry/clock/region_clock.h"

namespace tidegate::telemetry {
namespace {

// A lost disk takes the open statement with it, so statements are as short as the network allows. A key costs
// about four bytes, which makes this 100 bytes a second to each replica.
constexpr std::int64_t kKeysPerSecond = 25;
constexpr Second kShortestStatement = 10;

constexpr std::size_t kMaxUnsavedBytes = std::size_t{2} << 20;
constexpr std::size_t kMaxAnswerBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxQuotaAnswerBytes = std::size_t{2}
                                             << 20;  // Only the open statement has the last seconds.

void add_forwarded(std::span<const Line> lines, Tallies& tallies) {
  auto next = tallies.begin();  // Sorted lines mostly need no search.
  for (const Line& line : lines) {
    if (line.forwarded == 0 || line.key == kBetweenGroupsKey) continue;
    next = tallies.try_emplace(next, line.key, 0);
    next++->second += line.forwarded;
  }
}

// Those in the question's range that are also in its list, if it has one.
void keep_only(const wire::Question::Statements& question, wire::Tallies& tallies) {
  wire::Tallies kept;
  Key key = 0;
  Key last_kept = 0;
  Key listed = 0;
  int steps = 0;
  for (int row = 0; row < std::min(tallies.key_steps_size(), tallies.bytes_size()); ++row) {
    key += tallies.key_steps(row);
    while (listed < key && steps < question.key_steps_size()) listed += question.key_steps(steps++);
    if (key < question.first_key() || key > question.last_key() || (steps > 0 && listed != key)) continue;
    kept.add_key_steps(key - std::exchange(last_kept, key));
    kept.add_bytes(tallies.bytes(row));
  }
  tallies = std::move(kept);
}

// Lists where each run of consecutive numbers begins and ends.
void add_runs(const auto& sorted_numbers, google::protobuf::RepeatedField<std::uint32_t>& edges) {
  for (const std::uint32_t number : sorted_numbers) {
    if (!edges.empty() && *edges.rbegin() == number) {
      edges.RemoveLast();
    } else {
      edges.Add(number);
    }
    edges.Add(number + 1);
  }
}

}  // namespace

StatementWriter::StatementWriter(ServerLog& log)
    : log_(log),
      open_{log.hidden_until(), log.hidden_until()},
      roster_(log.roster()),
      crashed_(log.is_marked_running()) {
  if (const std::optional<wire::Statement> last = log_.last_statement()) {
    open_ = {last->until(), last->until()};
    first_ = false;
    // The process that crashed may have had a remainder for an interval that quick stops had stated in
    // advance.
    if (crashed_ && last->stopped() && until() % kInterval <= kMostRecordedAhead)
      add_remainder(interval_of(until()) - 1, {}, /*partial=*/true);
    crashed_ = crashed_ || !last->stopped();
  }
  for (const wire::Spell& spell : log_.spells(log_.seconds_from(until()))) {
    crashed_ = true;
    skip_to(spell.from());
    const Condition condition{static_cast<LeaseState>(spell.lease_state()), spell.averaged()};
    while (until() < spell.until()) add(log_.lines(until()), condition);
  }
  close(false);
}

void StatementWriter::resume(Second second) {
  ended_idle_ = false;
  if (!crashed_ && !first_) {
    skip_to(std::max(until(), second - kBookRetention));
    while (until() < second) {
      open_.until = std::min(interval_of(until()) + kInterval, second);
      close(until() < second);
      unsaved_.back().set_idle(true);
    }
  }
  skip_to(second);
  partial_ = crashed_;  // The last process may have run into this second.
}

void StatementWriter::forget_from(Second second) {
  log_.forget_from(second);
  std::erase_if(unsaved_, [second](const wire::Statement& statement) { return statement.until() > second; });
  open_ = {second, second};
  remainder_.reset();
  first_ = unsaved_.empty() && !log_.last_statement();
  crashed_ = true;
}

void StatementWriter::doubt_next() {
  close(false);
  partial_ = true;
}

void StatementWriter::set_roster(Peers roster) {
  if (roster == roster_) return;
  close(false);
  roster_ = std::move(roster);
  roster_is_saved_ = false;
}

void StatementWriter::add_remainder(Second second, std::span<const Line> lines, bool partial) {
  Tallies tallies;
  add_forwarded(lines, tallies);
  // An empty disk states even an empty remainder, which shows that no lost run reached into its first second.
  if (tallies.empty() && !partial && !first_) return;
  wire::Statement::Remainder& remainder = remainder_.emplace();
  remainder.set_second(second);
  remainder.set_partial(partial);
  *remainder.mutable_tallies() = to_wire(tallies);
}

void StatementWriter::add(std::span<const Line> lines, const Condition& condition) {
  // Without a lease, or during a stall, it may have missed changes of the roster.
  const bool knows_roster = is_leased(condition.lease_state) && !condition.averaged;
  // A book dates a server's service by a statement's start, which must not reach back before the founding.
  const bool enters_service =
      leased_.empty() && tallies_.empty() && (knows_roster || std::ranges::any_of(lines, &Line::forwarded));
  if (partial_ || enters_service || open_.until % kInterval == 0) close(false);
  add_forwarded(lines, tallies_);
  if (knows_roster) leased_.push_back(open_.until % kInterval);
  ++open_.until;
}

void StatementWriter::close_if_due() {
  const bool worthwhile =
      !tallies_.empty() &&
      open_.length() >= std::max(kShortestStatement, std::ssize(tallies_) / kKeysPerSecond);
  if (partial_ || worthwhile || has_sightings() || open_.until % kInterval == 0) close(false);
}

bool StatementWriter::close_early(Second until) {
  constexpr int kMostInInterval = 8;
  if (until <= open_.from || until > open_.until || stopped_) return false;
  if (early_closes_.first != interval_of(open_.from)) early_closes_ = {interval_of(open_.from), 0};
  if (early_closes_.second == kMostInInterval) return false;
  ++early_closes_.second;
  close(false);
  return true;
}

void StatementWriter::close(bool stopped) {
  if (open_.length() == 0) return;
  unsaved_.push_back(open_statement());
  unsaved_.back().set_stopped(stopped);
  // A drained server goes on stating its stop. Books can learn idle seconds from each other without the sums.
  unsaved_.back().set_idle(stopped_ && stopped && tallies_.empty() && !partial_);
  open_.from = open_.until;
  tallies_.clear();
  sightings_.clear();
  leased_.clear();
  remainder_.reset();
  first_ = false;
  partial_ = false;
  stopped_ = stopped;
}

void StatementWriter::save() {
  std::size_t bytes = 0;
  for (const wire::Statement& statement : unsaved_) bytes += statement.ByteSizeLong();
  for (; bytes > kMaxUnsavedBytes && unsaved_.size() > 2; unsaved_.pop_front()) {
    bytes -= unsaved_.front().ByteSizeLong();
  }
  for (; !unsaved_.empty(); unsaved_.pop_front()) log_.append(unsaved_.front());
  log_.mark_running(ended_idle_ ? crashed_ : !stopped_);
  if (!roster_is_saved_) log_.store_roster(roster_);
  roster_is_saved_ = true;
}

void StatementWriter::visit_closed(Second after, const std::function<bool(wire::Statement)>& visit) {
  after = std::max(after, log_.hidden_until());
  log_.statements(after, visit);
  for (const wire::Statement& statement : unsaved_) {
    if (statement.until() > after) visit(statement);
  }
}

wire::Answer StatementWriter::answer(const wire::Question::Statements& question) {
  const KeyRange keys{question.first_key(), question.last_key()};
  wire::Answer answer;
  wire::Answer::Statements& list = *answer.mutable_statements();
  list.set_after(question.after());

  const std::size_t most_bytes = question.for_quotas() ? kMaxQuotaAnswerBytes : kMaxAnswerBytes;
  std::size_t bytes = 0;
  bool more = true;
  const auto take = [&](wire::Statement statement) {
    more = more && bytes < most_bytes && (!question.preview() || statement.from() < question.until());
    if (!more) return false;
    // To this region, the disk begins where the records of another end.
    if (statement.from() == log_.hidden_until()) statement.set_first(true);
    // It is from an old disk, and no book would take it. A large one would hold up those that follow.
    if (statement.from() < question.after() && !statement.idle()) return true;
    if (question.preview()) {
      keep_only(question, *statement.mutable_tallies());
      if (statement.has_remainder()) keep_only(question, *statement.mutable_remainder()->mutable_tallies());
    }
    bytes += statement.ByteSizeLong();
    *list.add_statements() = std::move(statement);
    return true;
  };
  visit_closed(question.after(), take);
  if (question.preview() && open_.length() > 0) take(open_statement(keys));
  answer.set_whole(more && stopped_ && leaving_);
  return answer;
}

wire::Statement StatementWriter::open_statement(KeyRange keys) const {
  wire::Statement statement;
  statement.set_from(open_.from);
  statement.set_until(open_.until);
  statement.set_first(first_);
  statement.set_partial(partial_);
  *statement.mutable_tallies() = to_wire(tallies_, keys);
  for (const auto& [server, second] : sightings_) {
    wire::Statement::Sighting& sighting = *statement.add_sightings();
    sighting.set_server(server);
    sighting.set_second(second);
  }
  add_runs(leased_, *statement.mutable_leased());
  if (!leased_.empty()) add_runs(roster_, *statement.mutable_roster());
  if (remainder_) *statement.mutable_remainder() = *remainder_;
  return statement;
}

void StatementWriter::skip_to(Second second) {
  if (second == until()) return;
  close(false);
  open_ = {second, second};
}

}  // namespace tidegate::telemetry
