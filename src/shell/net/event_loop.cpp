#include "net/event_loop.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <array>
#include <cerrno>
#include <span>
#include <thread>
#include <utility>

#include "net/clock.h"

namespace tidegate {
namespace {

constexpr const char* kNoLoop = "cannot open an event loop";

int wait_for_events(const Fd& poller, std::span<epoll_event> events, Duration patience) {
  const timespec timeout = to_timespec(patience);
  const int capacity = static_cast<int>(events.size());
  const int count = epoll_pwait2(poller.get(), events.data(), capacity, &timeout, nullptr);
  if (count >= 0) return count;

  // Before Linux 5.11, and under some system call filters, only ppoll() has a timeout finer than 1 ms.
  pollfd nested{.fd = poller.get(), .events = POLLIN};
  if (errno != EINTR) ppoll(&nested, 1, &timeout, nullptr);

  // A wait that a pause interrupted reports nothing, however much came meanwhile: see signal(7).
  return epoll_wait(poller.get(), events.data(), capacity, 0);
}

}  // namespace

EventLoop::EventLoop()
    : urgent_(required(epoll_create1(EPOLL_CLOEXEC), kNoLoop)),
      bulk_(required(epoll_create1(EPOLL_CLOEXEC), kNoLoop)),
      wake_(required(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), kNoLoop)) {
  watch(bulk_, Lane::kUrgent, [this] { serve_bulk(); });
  watch(wake_, Lane::kBulk, [this] { serve_tasks(); });
}

void EventLoop::watch(const Fd& fd, Lane lane, Handler handler, std::uint32_t events) {
  if (fd.get() >= std::ssize(watches_)) watches_.resize(fd.get() + 1);
  const int poller = (lane == Lane::kUrgent ? urgent_ : bulk_).get();
  watches_[fd.get()] = {poller, events, std::make_shared<Handler>(std::move(handler))};
  if (tell_kernel(EPOLL_CTL_ADD, fd.get())) return;
  const absl::Status refusal = errno_status("polling sockets until the kernel can watch them");
  if (unwatched_.empty()) spdlog::error("{}", std::string(refusal.message()));
  set_aside(fd.get());
}

void EventLoop::change(const Fd& fd, std::uint32_t events) {
  watches_[fd.get()].events = events;
  if (!tell_kernel(EPOLL_CTL_MOD, fd.get())) rest(fd);
}

void EventLoop::forget(const Fd& fd) {
  std::ignore = tell_kernel(EPOLL_CTL_DEL, fd.get());
  watches_[fd.get()] = {};
  unwatched_.erase(fd.get());
}

void EventLoop::rest(const Fd& fd) {
  std::ignore = tell_kernel(EPOLL_CTL_DEL, fd.get());
  set_aside(fd.get());
}

bool EventLoop::tell_kernel(int operation, int fd) {
  epoll_event event{.events = watches_[fd].events, .data = {.fd = fd}};
  return epoll_ctl(watches_[fd].poller, operation, fd, &event) == 0;
}

void EventLoop::set_aside(int fd) {
  unwatched_.insert(fd);
  next_retry_ = std::min(next_retry_, local_now() + kTurnLength);
}

void EventLoop::serve_unwatched() {
  std::erase_if(unwatched_, [this](int fd) { return tell_kernel(EPOLL_CTL_ADD, fd); });
  for (const int fd : std::set(unwatched_)) dispatch(fd);  // Handlers change the set.
  next_retry_ = unwatched_.empty() ? kNever : local_now() + kTurnLength;
}

void EventLoop::post(Handler task) {
  const std::scoped_lock lock(tasks_mutex_);
  if (tasks_.empty()) eventfd_write(wake_.get(), 1);
  tasks_.push_back(std::move(task));
}

Instant EventLoop::run_once(Instant deadline) {
  std::array<epoll_event, 16> events;
  const Instant now = local_now();
  const int count = wait_for_events(urgent_, events, std::min(deadline, next_retry_) - now);
  const Instant woke = local_now();
  time_asleep_ += woke - now;
  for (int i = 0; i < count; ++i) dispatch(events[i].data.fd);
  if (woke >= next_retry_) serve_unwatched();
  return woke;
}

void EventLoop::sleep_until(Instant time) {
  const Instant now = local_now();
  std::this_thread::sleep_for(time - now);
  time_asleep_ += local_now() - now;
}

void EventLoop::dispatch(int fd) {
  if (const std::shared_ptr<Handler> handler = watches_[fd].handler) (*handler)();
}

void EventLoop::serve_bulk() {
  // Asking for one event at a time makes epoll serve the ready descriptors in rotation.
  const Instant turn_end = local_now() + kTurnLength;
  epoll_event event{};
  while (epoll_wait(bulk_.get(), &event, 1, 0) == 1) {
    dispatch(event.data.fd);
    if (local_now() >= turn_end) return;
  }
}

void EventLoop::serve_tasks() {
  const Instant turn_end = local_now() + kTurnLength;
  while (const Handler task = take_task()) {
    task();
    if (local_now() >= turn_end) return;
  }
}

EventLoop::Handler EventLoop::take_task() {
  const std::scoped_lock lock(tasks_mutex_);
  if (tasks_.empty()) {
    eventfd_t ignored = 0;
    eventfd_read(wake_.get(), &ignored);
    return nullptr;
  }
  Handler task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

}  // namespace tidegate
