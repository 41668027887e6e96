#include "net/datagram_sender.h"

#include <pthread.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <iterator>
#include <system_error>

#include "net/socket.h"

namespace tidegate {
namespace {

constexpr std::size_t kBatchSize = 64;

// A smaller batch is sent about as soon as a thread is woken.
constexpr std::size_t kWorthHandingOver = 20;

constexpr std::size_t kMostHanded = 8192;

}  // namespace

DatagramSender::~DatagramSender() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

void DatagramSender::add(const Endpoint& to, std::string bytes) {
  added_.push_back({to, std::move(bytes)});
  if (added_.size() == kBatchSize) flush();
}

void DatagramSender::flush() {
  if (added_.empty()) return;
  if (!has_thread() || !hand_over()) return send(added_);
  added_.clear();
  wake_.notify_one();
}

bool DatagramSender::has_thread() try {
  if (may_use_thread_ && !thread_.joinable() && added_.size() >= kWorthHandingOver)
    thread_ = std::thread(&DatagramSender::serve, this);
  return thread_.joinable();
} catch (const std::system_error&) {
  return false;
}

bool DatagramSender::hand_over() {
  const std::scoped_lock lock(mutex_);
  if (!busy_ && added_.size() < kWorthHandingOver) return false;
  busy_ = true;
  if (handed_.size() < kMostHanded) {
    std::ranges::move(added_, std::back_inserter(handed_));
  } else {
    lost_ += added_.size();
  }
  return true;
}

void DatagramSender::serve() {
  pthread_setname_np(pthread_self(), "sender");
  std::vector<Datagram> in_hand;
  for (;;) {
    {
      std::unique_lock lock(mutex_);
      busy_ = !handed_.empty();
      wake_.wait(lock, [this] { return busy_ || stopping_; });
      if (!busy_) return;
      in_hand.swap(handed_);
    }
    send(in_hand);
  }
}

void DatagramSender::send(std::vector<Datagram>& datagrams) {
  std::array<iovec, kBatchSize> parts;
  std::array<mmsghdr, kBatchSize> headers;
  const Fd* socket = &socket_;
  bool fresh = false;  // The spare is new and has sent nothing, so another would do no better.
  for (std::size_t next = 0; next < datagrams.size();) {
    const std::size_t count = std::min(kBatchSize, datagrams.size() - next);
    for (std::size_t i = 0; i < count; ++i) {
      Datagram& datagram = datagrams[next + i];
      parts[i] = {.iov_base = datagram.bytes.data(), .iov_len = datagram.bytes.size()};
      headers[i].msg_hdr = {.msg_name = datagram.to.data(),
                            .msg_namelen = datagram.to.size(),
                            .msg_iov = &parts[i],
                            .msg_iovlen = 1};
    }
    const int sent = sendmmsg(socket->get(), headers.data(), count, 0);
    if (sent < 0 && errno == EAGAIN && !fresh) {
      fresh = socket == &spare_ || !spare_;
      if (fresh) spare_ = open_udp_sender(Endpoint::of_socket(socket_.get()));
      socket = &spare_;
      continue;
    }
    fresh = fresh && sent <= 0;
    if (sent <= 0) ++lost_;
    next += std::max(sent, 1);
  }
  datagrams.clear();
}

}  // namespace tidegate
