#include "sim/admin.h"

#include <algorithm>
#include <utility>

namespace tidegate::sim {
namespace {

constexpr Duration kTravel = 100us;
constexpr Duration kLongestBackoff = 100ms;
constexpr Duration kPatience = 1s;

}  // namespace

void Admin::submit(wire::Command command, Answered answered) {
  if (command.has_groups()) command.set_rules(kPresentRules);
  if (command.idempotency_key().empty()) command.set_idempotency_key(std::to_string(++keys_));
  call([this, command = std::move(command), answered = std::move(answered)](AllocatorNode& node, Instant now,
                                                                            const Outcome& accept) {
    node.submit(now, command,
                [this, answered, accept](Instant, const absl::StatusOr<wire::CommandResult>& result) {
                  if (!accept(result.status())) return;
                  newest_version_ = std::max(newest_version_, result->version());
                  answered(*result);
                });
  });
}

void Admin::import(std::vector<ImportRow> rows, const Answered& answered) {
  wire::Command stamp;
  stamp.set_rules(kPresentRules);
  continue_import(std::make_shared<Import>(std::move(rows), ImportMode::kMerge, stamp), answered);
}

void Admin::continue_import(const std::shared_ptr<Import>& import, const Answered& answered) {
  if (import->done()) return answered(import->result());
  submit(import->next_command(), [this, import, answered](const wire::CommandResult& result) {
    import->on_result(result);
    continue_import(import, answered);
  });
}

void Admin::read(Reader reader) {
  call([reader = std::move(reader)](AllocatorNode& node, Instant now, const Outcome& accept) {
    node.read(now, [&node, reader, accept](Instant, const absl::Status& status) {
      if (accept(status)) reader(node.config());
    });
  });
}

void Admin::call(Try attempt) {
  ++open_calls_;
  try_after(kTravel, std::make_shared<Call>(Call{.attempt = std::move(attempt)}));
}

void Admin::try_after(Duration delay, const std::shared_ptr<Call>& call) {
  world_.events.call_after(delay, [this, call, number = call->current_try] {
    if (number == call->current_try) make_try(call);
  });
}

void Admin::make_try(const std::shared_ptr<Call>& call) {
  const std::uint32_t number = ++call->current_try;
  const auto& replicas = fleet_.every_allocator();
  AllocatorProcess& replica = *replicas[world_.random.below(replicas.size())];
  try_after(replica.state() == Process::State::kDown ? world_.up_to(kLongestBackoff) : kPatience, call);
  replica.post([this, &replica, call, number](Instant now) {
    call->attempt(*replica.node(), now,
                  [this, call, number](const absl::Status& status) { return accept(call, number, status); });
  });
}

bool Admin::accept(const std::shared_ptr<Call>& call, std::uint32_t number, const absl::Status& status) {
  if (number != call->current_try) return false;
  ++call->current_try;
  if (!status.ok() || world_.random.chance(world_.conditions.lost_answers)) {
    try_after(world_.up_to(kLongestBackoff), call);
    return false;
  }
  --open_calls_;
  return true;
}

}  // namespace tidegate::sim
