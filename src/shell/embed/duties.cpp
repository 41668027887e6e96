#include "embed/duties.h"

#include <algorithm>

namespace tidegate::embed {

std::optional<Duties::Duty> Duties::look(unsigned looks) {
  std::optional<Duty> missed;
  for (const Duty duty : {kAskDeadline, kRelease, kEndBatch}) {
    const std::uint64_t steps = steps_[duty].get();
    Seen& seen = seen_[duty];
    seen = {steps, steps % 2 != 0 && steps == seen.steps ? std::min(seen.looks + 1, looks) : 0};
    if (seen.looks == looks) missed = duty;
  }
  return missed;
}

const char* Duties::describe(Duty duty, bool has_workers) {
  if (duty == kEndBatch) {
    return has_workers ? "a worker has not ended its batch with tidegate_worker_sent()"
                       : "the data plane has not ended its cycle with tidegate_sent()";
  }
  if (duty == kRelease) {
    return has_workers
               ? "a worker holds packets, and runs no tidegate_worker_run() or tidegate_worker_release()"
               : "the data plane holds packets, and runs no tidegate_run() or tidegate_release()";
  }
  return has_workers ? "a worker passes packets without asking tidegate_worker_may_send()"
                     : "the data plane passes packets without asking tidegate_may_send()";
}

}  // namespace tidegate::embed
