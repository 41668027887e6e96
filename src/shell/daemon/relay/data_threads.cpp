#include "daemon/relay/data_threads.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <future>
#include <optional>

#include "net/clock.h"

namespace tidegate {
namespace {

// The control thread wakes nobody, so a thread that holds packets looks for their verdicts this often.
constexpr Duration kReleasePoll = 200us;

}  // namespace

DataThreads::DataThreads() : stopped_(required(eventfd(0, EFD_CLOEXEC), "cannot start the data threads")) {}

// It delegates, so that the destructor ends the earlier threads if one fails.
DataThreads::DataThreads(std::span<const DataSocket> sockets, ServerHost& host) : DataThreads() {
  for (std::size_t i = 0; i < sockets.size(); ++i) {
    std::promise<void> opened;
    std::future<void> outcome = opened.get_future();
    threads_.emplace_back([this, &socket = sockets[i], &host, i,
                           opened = std::move(opened)](const std::stop_token& stop) mutable {
      std::optional<DataPort> port;
      try {
        port.emplace(socket, host, i);
      } catch (const std::exception&) {
        return opened.set_exception(std::current_exception());
      }
      opened.set_value();
      forward(stop, *port, socket.inlet);
    });
    outcome.get();
  }
}

DataThreads::~DataThreads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  eventfd_write(stopped_.get(), 1);
}

void DataThreads::forward(const std::stop_token& stop, DataPort& port, const Fd& inlet) {
  // Otherwise it could not tell its own stall from a pause in its traffic.
  port.worker().promise_batches();
  while (!stop.stop_requested()) {
    const Instant now = local_now();
    const Instant read_at = port.next_read();
    const Instant release_at = port.worker().held() > 0 ? now + kReleasePoll : kNever;
    bool reads = read_at <= release_at;
    if (read_at == kNever) {
      port.worker().rest();
      std::array inputs = {pollfd{.fd = inlet.get(), .events = POLLIN},
                           pollfd{.fd = stopped_.get(), .events = POLLIN}};
      const timespec timeout = to_timespec(release_at == kNever ? Worker::kIdleBatchGap : kReleasePoll);
      reads = ppoll(inputs.data(), inputs.size(), &timeout, nullptr) > 0;
      if (!reads) port.note_empty(now);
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
