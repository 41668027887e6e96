#include "net/timely_sender.h"

#include <absl/base/config.h>
#include <linux/net_tstamp.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <system_error>

#include "net/clock.h"
#include "net/control_message.h"
#include "net/socket.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
// The sanitizer reads a send's arguments only after the call, when cancel() may have spoilt them.
extern "C" const char* __asan_default_options() { return "intercept_send=0"; }
#endif

namespace tidegate {
namespace {

constexpr std::size_t kLongestMessage = 65'000;
constexpr Duration kNearAlarm = 50ms;
constexpr int kStampNumber = 81;  // SCM_TS_OPT_ID, which is newer than Debian 12's headers.

std::size_t run_length(std::span<const std::string_view> datagrams, std::size_t longest_segment) {
  const std::size_t size = datagrams.front().size();
  if (size == 0 || size > longest_segment) return 1;
  std::size_t run = 1;
  while (run < datagrams.size() && datagrams[run].size() == size && (run + 1) * size <= kLongestMessage)
    ++run;
  // The last segment may be shorter.
  const bool tail = run < datagrams.size() && !datagrams[run].empty() && datagrams[run].size() < size &&
                    (run + 1) * size <= kLongestMessage;
  return run + (tail ? 1 : 0);
}

}  // namespace

TimelySender::TimelySender() {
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
  if (timer_create(CLOCK_BOOTTIME, &event, &timer_) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot create a timer");
}

TimelySender::~TimelySender() { timer_delete(timer_); }

// The flag, which the kernel calls MSG_PROBE, has it send nothing. Older kernels find the message invalid.
bool TimelySender::can_number_stamps() {
  const Fd probe = open_socket(AF_INET, SOCK_DGRAM);
  sockaddr_in to{.sin_family = AF_INET, .sin_port = htobe16(9), .sin_addr = {htobe32(INADDR_LOOPBACK)}};
  Control control{};
  msghdr message{.msg_name = &to, .msg_namelen = sizeof to, .msg_control = control.bytes.data()};
  append_control<std::uint32_t>(message, SOL_SOCKET, kStampNumber, 0);
  return set_option(probe, SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_OPT_ID) &&
         (sendmsg(probe.get(), &message, MSG_PROXY) == 0 || errno == ENETUNREACH);
}

std::size_t TimelySender::send(const Path& path, std::span<const std::string_view> datagrams,
                               Instant deadline, Revoked revoked) {
  if (retry_segments_at_ != kNever && local_now() >= retry_segments_at_) {
    longest_segment_ = SIZE_MAX;
    retry_segments_at_ = kNever;
  }
  const std::size_t count = datagrams.size();
  std::size_t taken = 0;
  int failures = 0;  // Of the first message that is left.
  refused_.clear();
  while (!datagrams.empty()) {
    const std::size_t messages =
        prepare(path, count - datagrams.size(), datagrams.first(std::min(kBatchSize, datagrams.size())));
    const int sent = send_prepared(path.socket, messages, deadline, revoked);
    if (sent < 0 && (cancelled_ || errno == EAGAIN)) break;
    if (sent < 0 && may_be_about_an_earlier_datagram(errno) && ++failures < kMostSendTries) continue;
    failures = 0;
    if (sent < 0 && run_lengths_[0] > 1 && (errno == EMSGSIZE || errno == EINVAL || errno == EIO)) {
      // The path's MTU is too small for such segments, or its device cannot segment at all.
      longest_segment_ = datagrams.front().size() - 1;
      retry_segments_at_ = local_now() + kSegmentationRetry;
      continue;
    }
    std::size_t passed = 0;
    for (int i = 0; i < sent; ++i) passed += run_lengths_[i];
    taken += passed;
    std::size_t failed = 0;
    if (passed == 0) failed = errno == ENOBUFS || errno == ENETDOWN ? run_lengths_[0] : 1;
    for (std::size_t i = 0; i < failed; ++i) refused_.push_back(count - datagrams.size() + i);
    datagrams = datagrams.subspan(passed + failed);
  }
  late_ = cancelled_ ? datagrams.size() : 0;
  for (std::size_t i = count - datagrams.size(); i < count - late_; ++i) refused_.push_back(i);
  return taken;
}

// A run of datagrams of one size becomes one message, which the kernel or the device cuts up again (UDP GSO).
// Only a call's first message may be one. The error of any other is lost, so that is sent again, and some
// devices report a run as dropped when part of it has left.
std::size_t TimelySender::prepare(const Path& path, std::size_t done,
                                  std::span<const std::string_view> datagrams) {
  for (std::size_t i = 0; i < datagrams.size(); ++i) {
    parts_[i] = {.iov_base = const_cast<char*>(datagrams[i].data()), .iov_len = datagrams[i].size()};
  }
  const std::size_t longest_segment = path.stamps == 0 ? longest_segment_ : 0;
  std::size_t messages = 0;
  for (std::size_t first = 0; first < datagrams.size(); first += run_lengths_[messages++]) {
    const std::size_t run = run_lengths_[messages] = run_length(datagrams.subspan(first), longest_segment);
    if (run > 1 && messages > 0) break;
    msghdr& header = headers_[messages].msg_hdr;
    header = {.msg_name = const_cast<sockaddr*>(path.to.data()),
              .msg_namelen = path.to.size(),
              .msg_iov = &parts_[first],
              .msg_iovlen = run,
              .msg_control = controls_[messages].bytes.data()};
    append_traffic_class(header, path.to, path.traffic_class);
    if (path.stamps != 0) append_control(header, SOL_SOCKET, SO_TIMESTAMPING, path.stamps);
    if (path.first_number)
      append_control<std::uint32_t>(header, SOL_SOCKET, kStampNumber, *path.first_number + done + first);
    if (run > 1) append_control<std::uint16_t>(header, SOL_UDP, UDP_SEGMENT, datagrams[first].size());
  }
  return messages;
}

int TimelySender::send_prepared(const Fd& socket, std::size_t messages, Instant deadline, Revoked revoked) {
  cancelled_ = false;
  deadline_ = deadline;
  // An alarm left from an earlier batch will do, as its handler sets the timer again. But putting off one
  // that is near costs less than being woken by it.
  const Instant alarm = alarm_;
  const Instant now = local_now();
  const bool worth_putting_off = alarm < now + kNearAlarm && deadline > now + kNearAlarm;
  if (alarm > deadline || now >= deadline || worth_putting_off) enforce_deadline();
  if (revoked()) cancel();
  const int sent = sendmmsg(socket.get(), headers_.data(), messages, MSG_DONTWAIT);
  deadline_ = kNever;
  return sent;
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
  if (local_now() >= deadline) return cancel();
  // The time is absolute, so a pause before this call cannot push the alarm back. It may come early.
  alarm_ = deadline;
  const itimerspec setting{.it_value = to_boot_time(deadline)};
  timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

void TimelySender::cancel() {
  cancelled_ = true;
  headers_[0].msg_hdr.msg_iovlen = IOV_MAX + 1;  // sendmmsg() stops at a message that it cannot send.
}

}  // namespace tidegate
