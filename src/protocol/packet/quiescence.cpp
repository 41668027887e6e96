#include "packet/quiescence.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidegate {

Quiescence::Reader::Reader(Quiescence& quiescence) : quiescence_(quiescence) {
  const std::scoped_lock lock(quiescence_.mutex_);
  quiescence_.readers_.push_back(this);
}

Quiescence::Reader::~Reader() {
  const std::scoped_lock lock(quiescence_.mutex_);
  std::erase(quiescence_.readers_, this);
}

// This and retire() both write the epoch, so one comes first: either the control thread sees that the reader
// is online, or the reader sees what was made unreachable.
void Quiescence::Reader::come_online() {
  seen_.store(0, std::memory_order_release);
  quiescence_.epoch_.fetch_add(0, std::memory_order_acq_rel);
}

Quiescence::~Quiescence() {
  check(readers_.empty(), "a table outlives its readers");
  reclaim();
}

void Quiescence::retire(Disposal dispose) {
  retired_.push_back({epoch_.fetch_add(1, std::memory_order_acq_rel) + 1, std::move(dispose)});
  reclaim();
}

void Quiescence::reclaim() {
  if (retired_.empty()) return;
  std::uint64_t oldest = Reader::kOffline;
  {
    const std::scoped_lock lock(mutex_);
    for (const Reader* reader : readers_)
      oldest = std::min(oldest, reader->seen_.load(std::memory_order_acquire));
  }
  for (; !retired_.empty() && retired_.front().epoch <= oldest; retired_.pop_front())
    retired_.front().dispose();
}

}  // namespace tidegate
