#include "daemon/relay/socket_backlog.h"

#include <algorithm>

namespace tidegate {

void SocketBacklog::note_read(Instant now, Duration age, std::size_t bytes, std::size_t capacity) {
  since_ = std::min(since_, now);
  is_behind_ = now >= since_ + kPatience;
  is_filling_ = bytes > capacity / 2;
  if (!is_behind_ || (age <= kLongestAge && limit_ == SIZE_MAX) || now < limited_until_) return;
  limit_ = bytes * ((kShedAge + kLongestAge) / 2ms) / std::max<Duration::rep>(1, age / 1ms);
  limited_until_ = now + std::max(age, kShedAge);  // Until then it reads what came before.
}

}  // namespace tidegate
