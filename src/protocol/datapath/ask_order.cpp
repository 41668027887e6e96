#include "datapath/ask_order.h"

#include <algorithm>
#include <utility>

namespace tidegate {

void AskOrder::add(GroupId group, QueueKey queue) {
  const auto [asker, is_new] = askers_.try_emplace(group);
  if (is_new) fresh_.push_back(group);
  asker->second.queues.push_back(queue);
  ++queues_;
}

AskOrder::Turn AskOrder::next(Instant now) {
  // Nobody is to blame for a time in which the owner took nothing.
  if (now > std::exchange(last_turn_at_, now) + tuning::kLongestAskWait) resumed_at_ = now;
  for (;;) {
    Ring<GroupId>& line = fresh_.empty() ? served_ : fresh_;
    const GroupId group = line.front();
    line.pop_front();
    Asker& asker = askers_.at(group);
    if (asker.queues.empty()) {
      askers_.erase(group);
      continue;
    }
    const Turn turn{group, asker.queues.front(), std::clamp(asker.behind_since, resumed_at_, now)};
    asker.queues.pop_front();
    asker.behind_since = asker.queues.empty() ? kNever : turn.behind_since;
    // Even with nothing left it lines up, or it could be fresh at every turn.
    served_.push_back(group);
    --queues_;
    return turn;
  }
}

void AskOrder::again(const Turn& turn) {
  add(turn.group, turn.queue);
  askers_.at(turn.group).behind_since = turn.behind_since;
}

}  // namespace tidegate
