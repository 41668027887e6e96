#include "daemon/data_threads.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "net/clock.h"

namespace tidegate {
namespace {

// After a turn that kept packets waiting, they have the node for at least this long.
constexpr Duration kShortestRest = 300us;

}  // namespace

DataThreads::DataThreads(std::span<const DataSocket> sockets, HeldDatagrams& held, ServerHost& host)
    : host_(host), turns_(local_now), stopped_(eventfd(0, EFD_CLOEXEC)) {
  check(static_cast<bool>(stopped_), "a starting process can open an eventfd");
  for (const DataSocket& socket : sockets)
    threads_.emplace_back(
        [this, &socket, &held](const std::stop_token& stop) { forward(stop, socket, held); });
}

DataThreads::~DataThreads() {
  for (std::jthread& thread : threads_) thread.request_stop();
  eventfd_write(stopped_.get(), 1);
}

void DataThreads::run_control(const std::function<Instant()>& work) {
  const Instant now = local_now();
  pollfd input{.fd = host_.loop().descriptor(), .events = POLLIN};
  const timespec timeout = to_timespec(std::clamp(sleep_until_, now, now + 1s) - now);
  ppoll(&input, 1, &timeout, nullptr);

  turns_.begin_control();
  const Instant start = local_now();
  sleep_until_ = control_due_ = work();
  const Duration length = local_now() - start;
  if (turns_.end_control()) std::this_thread::sleep_for(std::clamp(length, kShortestRest, kTurnLength));
}

void DataThreads::forward(const std::stop_token& stop, const DataSocket& socket, HeldDatagrams& held) {
  DataPort port(socket, held, host_);
  const std::function<void()> changed = [this] { wake_control_if_due(); };
  while (!stop.stop_requested()) {
    std::array inputs = {pollfd{.fd = socket.inlet.get(), .events = POLLIN},
                         pollfd{.fd = stopped_.get(), .events = POLLIN}};
    if (const Instant due = port.next_read(); due == kNever) {
      poll(inputs.data(), inputs.size(), -1);
    } else if (const Instant now = local_now(); due > now) {
      std::this_thread::sleep_for(due - now);
      port.note_oversleep(local_now() - due);
    }
    port.serve_batch(turns_, changed);
  }
}

// A batch may have left the node a packet to release or a report to send.
void DataThreads::wake_control_if_due() {
  if (host_.node().next_deadline() >= control_due_) return;
  control_due_ = kLongAgo;
  host_.loop().post([] {});
}

}  // namespace tidegate
