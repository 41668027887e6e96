#include "daemon/slice_threads.h"

#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>

#include <mutex>
#include <thread>

#include "base/status.h"
#include "daemon/slice_pacer.h"
#include "net/clock.h"
#include "node/region_filter.h"

namespace tidegate {
namespace {

// Every thin flow waits on these threads. Behind servers on the same machine they would get too little time
// for their asks, and those servers would hold packets in vain. They come after the node's own thread, on
// which every lease waits. See journal/no-cliff.md.
constexpr int kNiceness = -10;

}  // namespace

class SliceThreads::Thread {
 public:
  [[nodiscard]] absl::Status open(Transport& trunk) {
    TIDEGATE_ASSIGN(transport_, trunk.open_branch(loop_, std::bind_front(&Thread::receive, this)));
    return absl::OkStatus();
  }

  void start(SliceThreadId id, SliceThread& work) {
    work_ = &work;
    thread_ = std::jthread([this, id](const std::stop_token& stop) { run(id, stop); });
    pthread_setname_np(thread_.native_handle(), fmt::format("slices-{}", id).c_str());
    pthread_getcpuclockid(thread_.native_handle(), &cpu_clock_);
  }

  void stop() {
    if (!thread_.request_stop()) return;
    wake();
    thread_.join();
  }

  void wake() {
    loop_.post([] {});
  }

  [[nodiscard]] Outbox& outbox() const { return *transport_; }

  [[nodiscard]] Duration time_used() const {
    timespec used{};
    clock_gettime(cpu_clock_, &used);
    return to_duration(used);
  }

  [[nodiscard]] TransportCounters counters() const {
    const std::scoped_lock lock(counters_mutex_);
    return counters_;
  }

 private:
  void receive(Instant now, NodeId from, const wire::Envelope& message) {
    if (message.has_slice() && AllocatorFilter::agrees(transport_->stamp(), message))
      work_->receive(now, from, message.slice());
  }

  void run(SliceThreadId id, const std::stop_token& stop) {
    // On Linux this raises the thread alone, if the process may.
    setpriority(PRIO_PROCESS, 0, kNiceness);
    SlicePacer pacer(id);
    for (SlicePacer::Pause pause; !stop.stop_requested();) {
      const Instant start = loop_.run_once(pause.latest_end);
      transport_->deliver_waiting(SlicePacer::kLongestDelivery);
      Instant now = local_now();
      const Instant end = now + SlicePacer::kLongestDelivery;
      while (now < end && work_->receive_handed(now) != nullptr) now = local_now();
      work_->tick(now);
      transport_->flush();
      pause = pacer.after_round(start, std::min(work_->next_deadline(), transport_->next_deadline()));
      {
        const std::scoped_lock lock(counters_mutex_);
        counters_ = transport_->counters();
      }
      std::this_thread::sleep_for(pause.earliest_end - local_now());
    }
  }

  EventLoop loop_;
  std::unique_ptr<Transport> transport_;
  SliceThread* work_ = nullptr;
  mutable std::mutex counters_mutex_;
  TransportCounters counters_;
  clockid_t cpu_clock_{};
  std::jthread thread_;
};

absl::StatusOr<std::unique_ptr<SliceThreads>> SliceThreads::start(Transport& trunk, SliceService& service,
                                                                  std::uint32_t cores) {
  const SliceThreadId count = slice_threads_for(cores);
  auto all = std::make_unique<SliceThreads>(trunk);
  for (SliceThreadId id = 0; id < count; ++id)
    TIDEGATE_TRY(all->threads_.emplace_back(std::make_unique<Thread>())->open(trunk));
  service.use_threads(*all);
  for (SliceThreadId id = 0; id < count; ++id) all->threads_[id]->start(id, service.thread(id));
  return all;
}

SliceThreads::SliceThreads(Transport& trunk) : trunk_(trunk) {}

// Any thread may wake any other until it has stopped.
SliceThreads::~SliceThreads() {
  for (const auto& thread : threads_) thread->stop();
}

TransportCounters SliceThreads::counters() const {
  TransportCounters sum;
  for (const auto& thread : threads_) sum += thread->counters();
  return sum;
}

SliceThreadId SliceThreads::thread_count() const { return static_cast<SliceThreadId>(threads_.size()); }
Outbox& SliceThreads::outbox(SliceThreadId thread) { return threads_[thread]->outbox(); }
void SliceThreads::wake_thread(SliceThreadId thread) { threads_[thread]->wake(); }
Duration SliceThreads::time_used(SliceThreadId thread) const { return threads_[thread]->time_used(); }

}  // namespace tidegate
