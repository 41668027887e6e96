#include "lab/change_player.h"

#include <fmt/core.h>

#include <set>

#include "base/check.h"
#include "base/status.h"
#include "net/secrets.h"
#include "scenario/tables.h"

namespace tidegate::lab {
namespace {

using scenario::Change;
using scenario::ChangeAction;

constexpr std::size_t kMostWorkers = 16;
constexpr auto kAttempt = 500ms;
constexpr Duration kRetryPause = 20ms;

bool conflict(const Change& a, const Change& b) {
  return a.group == b.group || std::ranges::any_of(a.members, [&](const Prefix& member) {
           return std::ranges::any_of(b.members, [&](const Prefix& other) { return member.overlaps(other); });
         });
}

GroupEdit edit_of(const Change& change) {
  GroupEdit edit{.ingress_cap = change.caps[0], .egress_cap = change.caps[1]};
  if (change.action == ChangeAction::kSetMode) edit.mode = change.mode;
  if (change.action == ChangeAction::kAddMember) edit.add = change.members;
  if (change.action == ChangeAction::kRemoveMember) edit.remove = change.members;
  if (change.action == ChangeAction::kMoveMember) edit.move = change.members;
  return edit;
}

bool worth_repeating(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status) || absl::IsResourceExhausted(status);
}

}  // namespace

ChangePlayer::ChangePlayer(const scenario::Scenario& scenario, ClientOptions api, const RunClock& clock,
                           Notebook& notebook)
    : scenario_(scenario),
      api_(std::move(api)),
      clock_(clock),
      notebook_(notebook),
      key_prefix_(random_seed()) {
  api_.attempt = kAttempt;
  api_.patience = kAttempt * api_.endpoints.size();
  for (std::uint32_t event = 0; event < scenario.events.size(); ++event) {
    if (std::holds_alternative<Change>(scenario.events[event].what)) queue_.push_back({event});
  }
  const std::size_t workers = std::min(kMostWorkers, queue_.size());
  while (workers_.size() < workers)
    workers_.emplace_back([this](const std::stop_token& stop) { work(stop); });
}

const Change& ChangePlayer::change_of(const Pending& pending) const {
  return std::get<Change>(scenario_.events[pending.event].what);
}

std::optional<ChangePlayer::Queue::iterator> ChangePlayer::take(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    auto next = queue_.begin();
    for (; next != queue_.end() && scenario_.events[next->event].at <= clock_.now(); ++next) {
      const auto in_the_way = [&](const Pending& earlier) {
        return conflict(change_of(earlier), change_of(*next));
      };
      if (next->taken || std::any_of(queue_.begin(), next, in_the_way)) continue;
      next->taken = true;
      return next;
    }
    const Duration due = next == queue_.end() ? 2 * scenario::kLongestRun : scenario_.events[next->event].at;
    queue_changed_.wait_until(lock, stop, clock_.steady(due),
                              [&, seen = answered_] { return answered_ != seen; });
  }
  return std::nullopt;
}

void ChangePlayer::work(const std::stop_token& stop) {
  auto client = ApiClient::create(api_);
  check(client.ok(), "the groups were loaded with these options");
  while (const auto pending = take(stop)) {
    const std::uint32_t group = change_of(**pending).group;
    const bool acknowledged = send(*client, (*pending)->event, stop);
    {
      const std::scoped_lock lock(mutex_);
      queue_.erase(*pending);
      ++answered_;
    }
    queue_changed_.notify_all();
    if (acknowledged) read_back(*client, group);
  }
}

bool ChangePlayer::send(ApiClient& client, std::uint32_t event, const std::stop_token& stop) {
  const Change& change = change_of({event});
  const WriteOptions once{.idempotency_key = fmt::format("lab-{:x}-{}", key_prefix_, event)};
  audit::ChangeRecord record{event, clock_.now()};
  absl::Status status;
  do {
    status = client.edit_group(scenario_.groups[change.group].name, edit_of(change), once).status();
  } while (worth_repeating(status) && clock_.sleep_until(clock_.now() + kRetryPause, stop));
  if (status.ok()) record.acknowledged = clock_.now();
  const std::string text = describe(scenario_, change);
  if (!status.ok() && !worth_repeating(status)) {
    notebook_.complain(fmt::format("{} was refused: {}", text, message_of(status)));
    return false;
  }
  notebook_.edit_history([&](audit::History& history) { history.changes.push_back(record); });
  notebook_.announce(fmt::format("{:7.1f} s  {}, {} after {} ms", to_seconds(record.sent), text,
                                 status.ok() ? "saved" : "unanswered", (clock_.now() - record.sent) / 1ms));
  return status.ok();
}

bool ChangePlayer::read_back(ApiClient& client, std::uint32_t group) {
  audit::ReadRecord record{.asked = clock_.now(), .group = group};
  absl::StatusOr<StoredGroup> stored = client.get_group(scenario_.groups[group].name);
  record.answered = clock_.now();
  if (!stored.ok() && !absl::IsNotFound(stored.status())) return false;
  if (stored.ok()) {
    record.limits = stored->definition.limits;
    record.members = std::move(stored->definition.members);
  }
  notebook_.edit_history([&](audit::History& history) { history.reads.push_back(std::move(record)); });
  return true;
}

void ChangePlayer::finish() {
  for (std::jthread& worker : workers_) worker.request_stop();
  workers_.clear();
  std::set<std::uint32_t> groups;
  for (const scenario::Event& event : scenario_.events) {
    if (const auto* const change = std::get_if<Change>(&event.what)) groups.insert(change->group);
  }
  for (std::uint32_t group = 0; group < scenario_.groups.size(); ++group) {
    if (std::ranges::count(scenario_.watched, scenario_.groups[group].name) > 0) groups.insert(group);
  }
  auto client = ApiClient::create(api_);
  for (const std::uint32_t group : groups) {
    if (!client.ok() || !read_back(*client, group)) return;  // A scenario may end without a majority.
  }
}

}  // namespace tidegate::lab
