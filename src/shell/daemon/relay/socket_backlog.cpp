#include "daemon/relay/socket_backlog.h"

#include <algorithm>

namespace tidegate {

void SocketBacklog::note_read(Instant now, Duration age, std::size_t bytes, std::size_t capacity) {
  since_ = std::min(since_, now);
  is_behind_ = now >= since_ + kPatience;
  is_filling_ = bytes > capacity / 2;
  if (!is_behind_ || age <= kLongestAge || now < limited_until_) return;
  limit_ = bytes * ((kShedAge + kLongestAge) / 2ms) / (age / 1ms);
  limited_until_ = now + age;  // Until then it reads what came before.
}

}  // namespace tidegate
