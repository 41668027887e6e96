#include "telemetry/billing/recovery/reconciler.h"

#include <algorithm>
#include <utility>

namespace tidegate::telemetry {
namespace {

constexpr Duration kRoundInterval = 30s;
constexpr Duration kThoroughInterval = 1h;  // Of rounds that look at the whole book.
constexpr Second kRecent = 2 * 3600;        // What the other rounds look at.
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kMissingPeerInterval = 2s;
constexpr Duration kMergePatience = 2 * kInterval * 1s;
constexpr Second kBookingTime = 60;  // After an interval's end, every server in reach has been asked for it.
constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kPausePerByte = 1us;    // Copying takes 1 MB a second at most.
constexpr Duration kSealInterval = 100ms;  // So 100 days take about an hour.
constexpr int kNamesPerAnswer = 2048;

bool has_booked(const wire::Answer::Inventory& inventory, std::uint16_t server, Second second) {
  return std::ranges::any_of(inventory.tenures(), [&](const wire::Answer::Tenure& tenure) {
    return tenure.server() == server && tenure.until() > second;
  });
}

}  // namespace

void Reconciler::set_region(std::vector<NodeId> peers, wire::Roster roster) {
  if ((peers != peers_ || roster.version() != roster_.version()) && !in_round_) next_step_ = kLongAgo;
  peers_ = std::move(peers);
  roster_ = std::move(roster);
  std::erase_if(copied_, [this](NodeId peer) { return std::ranges::count(peers_, peer) == 0; });
}

Instant Reconciler::next_step() const {
  const bool hurries =
      !in_round_ && (wants_names_ || wants_all_ || book_.stand_ins_made() != stand_ins_seen_ ||
                     !book_.late_starts().waits().empty());
  return hurries ? std::min(next_step_, round_began_ + kMissingPeerInterval) : next_step_;
}

Instant Reconciler::next_deadline() const {
  return std::min(
      {next_step(), book_.has_damage() ? next_discard_ : kNever, book_.has_unsealed() ? next_seal_ : kNever});
}

void Reconciler::tick(Instant now, Second second) {
  if (first_second_ == 0) first_second_ = second;
  if (book_.has_damage() && now >= next_discard_) discard_damage(now);
  if (book_.has_unsealed() && now >= next_seal_) {
    next_seal_ = now + kRoundInterval;  // Stands only if this throws.
    book_.seal_next();
    next_seal_ = now + kSealInterval;
  }
  if (now < next_step()) return;
  next_step_ = now + kRoundInterval;  // Stands only if this step throws.
  if (!in_round_) begin_round(now, second);

  for (; !visits_.empty(); visits_.pop_front()) {
    Visit& visit = visits_.front();
    if (visit.names_after) return ask_names(now, book_.expiry_clock(second), visit);
    if (!visit.wanted.empty()) return ask_interval(now, second, visit);
    if (visit.inventory_from) return ask_inventory(now, visit);
    end_visit(now, visit);
  }
  end_round(now, second);
}

void Reconciler::discard_damage(Instant now) {
  next_discard_ = now + kRetryInterval;
  book_.discard_damage();
  rounds_to_mend_ = in_round_ ? 2 : 1;
  if (next_step_ != kNever) next_step_ = now;
}

void Reconciler::begin_round(Instant now, Second second) {
  in_round_ = true;
  vouched_ = false;
  roster_of_round_ = roster_;
  late_starts_ = book_.late_starts().waits();
  digests_.clear();
  for (const Second start : book_.spares().intervals()) digests_[start];
  if (!is_whole()) copied_.clear();
  is_after_restore_ = std::exchange(wants_all_, false);
  is_thorough_ = is_after_restore_ || now >= next_thorough_round_;
  // Two books can hold as many names, and not the same.
  const bool names = wants_names_ || book_.stand_ins_made() != stand_ins_seen_;
  wants_names_ = false;
  stand_ins_seen_ = book_.stand_ins_made();
  round_began_ = now;
  for (const NodeId peer : peers_) {
    Visit visit{.peer = peer,
                .inventory_from = is_thorough_ || !copied_.contains(peer) ? 0 : second - kRecent};
    if (names || !copied_.contains(peer)) visit.names_after = 0;
    visits_.push_back(visit);
  }
  if (is_thorough_) next_thorough_round_ = now + kThoroughInterval;
  book_.prune(book_.expiry_clock(second));
}

// An interval in which this book is ahead for some server can be adopted once the peer has caught up, which
// it has soon after the interval's end, or else never will.
void Reconciler::end_visit(Instant now, const Visit& visit) {
  if (!visit.unmerged) unmerged_since_.erase(visit.peer);
  const bool waits =
      visit.unmerged && now < unmerged_since_.try_emplace(visit.peer, now).first->second + kMergePatience;
  if (waits || wants_all_ || std::ranges::count(peers_, visit.peer) == 0) {
    copied_.erase(visit.peer);
    return;
  }
  copied_.insert(visit.peer);
  vouched_ = vouched_ || visit.whole;
}

// Whether they have seconds of a server that has left, or whose statements have gone past them.
bool Reconciler::lacks_for_good(Second start, const Coverage& theirs) {
  const Coverage ours = book_.coverage(start);
  return std::ranges::any_of(theirs.parts(), [&](const auto& entry) {
    const auto& [server, part] = entry;
    const Coverage::Part held = ours.part(server);
    return part.has_more_than(held) &&
           (held.reached >= part.reached || !std::ranges::binary_search(roster_.servers(), server));
  });
}

// Empty books cannot vouch for each other while a replica that may hold the records is away.
void Reconciler::end_round(Instant now, Second second) {
  in_round_ = false;
  rounds_to_mend_ = std::max(rounds_to_mend_ - 1, 0);
  const bool has_all = copied_.size() == peers_.size();
  // With this replica, that many make a majority.
  const bool has_majority = copied_.size() >= (peers_.size() + 1) / 2;
  if (has_majority && (vouched_ || has_all)) {
    book_.note_compared(second);
    if (!book_.is_whole() && !vouched_) found();
    if (!book_.is_whole()) book_.mark_whole();
  } else if (has_majority && !book_.is_whole()) {
    ask_whether_region_is_new(now);
  }
  next_step_ = now + (!is_whole() ? kRetryInterval : has_all ? kRoundInterval : kMissingPeerInterval);
  if (has_all) settle_roster(now, second);
  if (!has_all) late_starts_.clear();
  for (const auto& [server, wait] : late_starts_) book_.settle_late_start(server, wait);
  drop_shared_spares();
}

// No book knows of a server that this one does not. Its own roster's accounts may be yet to open.
void Reconciler::settle_roster(Instant now, Second second) {
  const bool has_accounts = std::ranges::all_of(
      roster_of_round_.servers(), [this](std::uint32_t server) { return book_.accounts().contains(server); });
  if (!has_accounts || roster_of_round_.servers().empty()) return;
  // The others may be about to see a change that has only just been made, so they are asked once more.
  const std::uint64_t version = roster_of_round_.version();
  if (!book_.known_roster().covers(version) && std::exchange(unseen_roster_, version) != version) {
    next_step_ = std::min(next_step_, now + kMissingPeerInterval);
    return;
  }
  book_.note_all_compared(roster_of_round_, second);
}

void Reconciler::found() {
  book_.note_founding(first_second_ - kFoundingTime);
  book_.mark_whole();
}

// Any two majorities have a book in common. So of two books that differ, one still has its spares.
void Reconciler::drop_shared_spares() {
  std::set<Second> held_by_most;
  for (const auto& [start, theirs] : digests_) {
    const std::int64_t ours = book_.digest(start);
    const auto agrees = [&](NodeId peer) { return theirs.contains(peer) && theirs.at(peer) == ours; };
    const auto agreeing = std::ranges::count_if(peers_, agrees);
    if (agreeing == std::ssize(peers_)) book_.spares().drop({start, start + 1});
    if (agreeing >= (std::ssize(peers_) + 1) / 2) held_by_most.insert(start);
  }
  if (is_thorough_) book_.spares().trim(held_by_most, most_spare_bytes_);
}

// If the servers have recorded nothing from before this book was opened, no other book holds more.
void Reconciler::ask_whether_region_is_new(Instant now) {
  Inquiry inquiry;
  for (const std::uint32_t server : roster_.servers()) inquiry.questions[server_id(server)].mutable_time();
  gatherer_.ask(now, std::move(inquiry), [this](Instant, const Answers& answers) {
    const auto is_new = [this](const auto& entry) {
      const wire::Answer::Time& time = entry.second.answer.time();
      return time.recorded_until() == 0 || time.first_timed() >= first_second_ - 1;
    };
    if (!answers.empty() && std::ranges::all_of(answers, is_new) && !book_.is_whole()) found();
  });
}

void Reconciler::ask_names(Instant now, Second second, Visit& visit) {
  wire::Question question;
  question.mutable_names()->set_after(*visit.names_after);
  ask(now, question, [this, second, &visit](const wire::Answer& answer) {
    const wire::Answer::Names& names = answer.names();
    book_.adopt(names, second);
    visit.names_after.reset();
    if (names.serials_size() == kNamesPerAnswer) visit.names_after = *names.serials().rbegin();
  });
}

void Reconciler::ask_inventory(Instant now, Visit& visit) {
  wire::Question question;
  question.mutable_inventory()->set_from(*visit.inventory_from);
  ask(now, question, [this, &visit](const wire::Answer& answer) {
    const wire::Answer::Inventory& inventory = answer.inventory();
    visit.inventory_from.reset();
    if (inventory.names() > book_.name_count()) visit.names_after = 0;
    book_.adopt_tenures(inventory);
    std::erase_if(late_starts_,
                  [&](const auto& late) { return !has_booked(inventory, late.first, late.second.until); });
    for (int row = 0; row < std::min(inventory.starts_size(), inventory.digests_size()); ++row) {
      const Second start = inventory.starts(row);
      if (digests_.contains(start))
        digests_[start][visit.peer] = static_cast<std::int64_t>(inventory.digests(row));
      const bool sound = start == interval_of(start);  // No flipped bit leaves it so.
      if (sound && std::cmp_not_equal(inventory.digests(row), book_.digest(start)))
        visit.wanted.push_back(start);
      if (inventory.more()) visit.inventory_from = start + 1;
    }
  });
}

void Reconciler::ask_interval(Instant now, Second second, Visit& visit) {
  const Second start = visit.wanted.front();
  wire::Question question;
  question.mutable_interval()->set_start(start);
  *question.mutable_interval()->mutable_held() = book_.coverage(start).to_wire();
  question.mutable_interval()->set_spares(visit.merging);
  ask(now, question, [this, start, second, &visit](const wire::Answer& answer) {
    book_.adopt(start, answer.interval());
    bool gained = false;
    for (const wire::Spare& spare : answer.interval().spares()) gained = book_.merge(spare) || gained;

    // Books differ all the time in what the servers are about to give them anyway.
    const Coverage theirs(answer.interval().coverage());
    const bool for_good = lacks_for_good(start, theirs);
    const bool overdue =
        second >= start + kInterval + kBookingTime && theirs.has_more_than(book_.coverage(start));
    visit.merging = (for_good || overdue) && (gained || !visit.merging);
    if (visit.merging) return;
    if (for_good) visit.unmerged = true;
    visit.wanted.pop_front();
  });
}

void Reconciler::ask(Instant now, const wire::Question& question, Take take) {
  Inquiry inquiry{.timeout = kAnswerTimeout, .repeat_after = kAnswerTimeout / 4};
  inquiry.questions[visits_.front().peer] = question;
  next_step_ = kNever;
  gatherer_.ask(now, std::move(inquiry),
                [this, take = std::move(take)](Instant done, const Answers& answers) {
                  next_step_ = done + kRoundInterval;  // Stands only if `take` throws.
                  if (answers.empty()) {
                    copied_.erase(visits_.front().peer);
                    visits_.pop_front();
                    next_step_ = done;
                    return;
                  }
                  const wire::Answer& answer = answers.begin()->second.answer;
                  visits_.front().whole = visits_.front().whole && answer.whole();
                  take(answer);
                  next_step_ = done + kPausePerByte * static_cast<std::int64_t>(answer.ByteSizeLong());
                });
}

wire::Answer Reconciler::answer(const wire::Question& question) {
  wire::Answer answer;
  answer.set_whole(is_whole());
  if (question.has_inventory()) {
    *answer.mutable_inventory() = book_.inventory(question.inventory().from());
  } else if (question.has_interval()) {
    const Second start = question.interval().start();
    const Coverage coverage = book_.coverage(start);
    *answer.mutable_interval()->mutable_coverage() = coverage.to_wire();
    const Coverage held(question.interval().held());
    if (question.interval().spares()) {
      book_.spares().offer(start, held, *answer.mutable_interval());
    } else if (coverage.exceeds(held)) {
      *answer.mutable_interval()->mutable_tallies() = to_wire(book_.tallies(start));
    }
  } else if (question.has_names()) {
    *answer.mutable_names() = book_.names_after(question.names().after(), kNamesPerAnswer);
  } else if (question.has_holding()) {
    wire::Answer::BookExtent& holding = *answer.mutable_holding();
    for (const NodeId peer : copied_) holding.add_copied(peer.index);
  }
  return answer;
}

}  // namespace tidegate::telemetry
