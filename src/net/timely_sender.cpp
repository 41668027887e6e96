#include "net/timely_sender.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "base/check.h"
#include "net/clock.h"

namespace tidegate {

TimelySender::TimelySender(const Fd& socket, const Endpoint& to) : socket_(socket.get()), to_(to) {
  std::ignore = local_now();  // Its first call is not safe in a signal handler.
  struct sigaction action{};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(SIGRTMIN, &action, nullptr);
  sigset_t ours;
  sigemptyset(&ours);
  sigaddset(&ours, SIGRTMIN);
  pthread_sigmask(SIG_UNBLOCK, &ours, nullptr);

  sigevent event{
      .sigev_value = {.sival_ptr = this}, .sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  check(timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0, "a starting process can create a timer");
}

TimelySender::~TimelySender() { timer_delete(timer_); }

std::size_t TimelySender::send(std::span<const std::string_view> datagrams, Instant deadline) {
  std::size_t taken = 0;
  for (std::size_t first = 0; first < datagrams.size(); first += kBatchSize) {
    taken += send_batch(datagrams.subspan(first, std::min(kBatchSize, datagrams.size() - first)), deadline);
  }
  return taken;
}

std::size_t TimelySender::send_batch(std::span<const std::string_view> datagrams, Instant deadline) {
  for (std::size_t i = 0; i < datagrams.size(); ++i) {
    parts_[i] = {.iov_base = const_cast<char*>(datagrams[i].data()), .iov_len = datagrams[i].size()};
    headers_[i].msg_hdr = {.msg_name = const_cast<sockaddr*>(to_.data()),
                           .msg_namelen = to_.size(),
                           .msg_iov = &parts_[i],
                           .msg_iovlen = 1};
  }
  cancelled_ = false;
  deadline_ = deadline;
  // An alarm left from an earlier batch will do, as its handler sets the timer again.
  if (alarm_.load() > deadline || local_now() >= deadline) enforce_deadline();

  std::size_t taken = 0;
  for (std::size_t next = 0; next < datagrams.size() && !cancelled_;) {
    const int sent = sendmmsg(socket_, &headers_[next], datagrams.size() - next, MSG_DONTWAIT);
    if (sent < 0 && errno == EAGAIN) break;
    taken += std::max(sent, 0);
    next += std::max(sent, 1);
  }
  deadline_ = kNever;
  return taken;
}

void TimelySender::on_signal(int /*number*/, siginfo_t* info, void* /*context*/) {
  if (info->si_code != SI_TIMER) return;
  const int interrupted_errno = errno;
  auto* const sender = static_cast<TimelySender*>(info->si_value.sival_ptr);
  sender->alarm_ = kNever;
  if (sender->deadline_.load() != kNever) sender->enforce_deadline();
  errno = interrupted_errno;
}

void TimelySender::enforce_deadline() {
  const Instant deadline = deadline_;
  if (local_now() >= deadline) {
    cancelled_ = true;
    for (mmsghdr& header : headers_)
      header.msg_hdr.msg_iovlen = IOV_MAX + 1;  // sendmmsg() fails with EMSGSIZE.
    return;
  }
  // The time is absolute, so a pause before this call cannot push the alarm back.
  alarm_ = deadline;
  const itimerspec setting{.it_value = to_boot_time(deadline)};
  timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace tidegate
