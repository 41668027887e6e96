#include "daemon/data_threads.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "net/clock.h"

namespace tidegate {
namespace {

// The control thread wakes nobody, so a thread that holds packets looks for their verdicts this often.
constexpr Duration kReleasePoll = 200us;

}  // namespace

DataThreads::DataThreads(std::span<const DataSocket> sockets, ServerHost& host)
    : stopped_(eventfd(0, EFD_CLOEXEC)) {
  check(static_cast<bool>(stopped_), "a starting process can open an eventfd");
  for (std::size_t i = 0; i < sockets.size(); ++i) {
    threads_.emplace_back([this, &socket = sockets[i], &host, i](const std::stop_token& stop) {
      DataPort port(socket, host, i);
      forward(stop, port, socket.inlet);
    });
  }
}

DataThreads::~DataThreads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  eventfd_write(stopped_.get(), 1);
}

void DataThreads::forward(const std::stop_token& stop, DataPort& port, const Fd& inlet) {
  while (!stop.stop_requested()) {
    const Instant now = local_now();
    const Instant read_at = port.next_read();
    const Instant release_at = port.worker().held() > 0 ? now + kReleasePoll : kNever;
    bool reads = read_at <= release_at;
    if (read_at == kNever) {
      port.worker().rest();
      std::array inputs = {pollfd{.fd = inlet.get(), .events = POLLIN},
                           pollfd{.fd = stopped_.get(), .events = POLLIN}};
      const timespec timeout = to_timespec(kReleasePoll);
      reads = ppoll(inputs.data(), inputs.size(), release_at == kNever ? nullptr : &timeout, nullptr) > 0;
    } else if (const Instant due = std::min(read_at, release_at); due > now) {
      std::this_thread::sleep_for(due - now);
      if (reads) port.note_oversleep(local_now() - due);
    }
    if (reads) {
      port.serve();
    } else {
      port.send_released(local_now());
    }
  }
}

}  // namespace tidegate
