#include "lab/clock_exchange.h"

#include <poll.h>

#include <algorithm>

#include "net/socket.h"

namespace tidegate::lab {
namespace {

constexpr Duration kPeriod = 20ms;
constexpr std::uint64_t kMagic = 0x3130'6b63'6f6c'6374;

// The answer is the question with `lab_ns` filled in.
struct Datagram {
  std::uint64_t magic = 0;
  std::int64_t asked_ns = 0;
  std::int64_t lab_ns = 0;
};

Duration unix_now() { return RunClock::Wall::now().time_since_epoch(); }

bool wait_to_read(const Fd& socket, Duration patience) {
  pollfd watched{socket.get(), POLLIN};
  return poll(&watched, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(patience) / 1ms)) >
         0;
}

}  // namespace

std::jthread serve_clock(Fd socket) {
  return std::jthread([socket = std::move(socket)](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      Datagram datagram;
      sockaddr_storage storage{};
      auto* const sender = reinterpret_cast<sockaddr*>(&storage);
      socklen_t size = sizeof storage;
      const ssize_t length = recvfrom(socket.get(), &datagram, sizeof datagram, MSG_TRUNC, sender, &size);
      if (length < 0) wait_to_read(socket, kPeriod);
      if (length != sizeof datagram || datagram.magic != kMagic || datagram.lab_ns != 0) continue;
      datagram.lab_ns = unix_now().count();
      sendto(socket.get(), &datagram, sizeof datagram, 0, sender, size);
    }
  });
}

ClockReader::ClockReader(const Endpoint& lab)
    : thread_([this, lab](const std::stop_token& stop) {
        const Fd socket = open_socket(lab.family(), SOCK_DGRAM);
        while (!stop.stop_requested()) ask_and_listen(lab, socket);
      }) {}

void ClockReader::ask_and_listen(const Endpoint& lab, const Fd& socket) {
  const auto next = RunClock::Steady::now() + kPeriod;
  Datagram datagram{kMagic, unix_now().count()};
  sendto(socket.get(), &datagram, sizeof datagram, 0, lab.data(), lab.size());
  for (Duration left = kPeriod; left > 0s && wait_to_read(socket, left);
       left = next - RunClock::Steady::now()) {
    if (recv(socket.get(), &datagram, sizeof datagram, MSG_TRUNC) != sizeof datagram) continue;
    const ClockExchange exchange{Duration{datagram.asked_ns}, Duration{datagram.lab_ns}, unix_now()};
    const std::scoped_lock lock(mutex_);
    const Duration last = exchanges_.empty() ? Duration{} : exchanges_.back().asked;
    if (datagram.magic != kMagic || datagram.lab_ns <= 0 || exchange.asked <= last ||
        exchange.asked > exchange.answered) {
      continue;
    }
    exchanges_.push_back(exchange);
    answered_.notify_all();
  }
}

bool ClockReader::await_answers(std::size_t count, Duration patience) {
  std::unique_lock lock(mutex_);
  const std::size_t wanted = exchanges_.size() + count;
  return answered_.wait_for(lock, patience, [&] { return exchanges_.size() >= wanted; });
}

std::vector<ClockExchange> ClockReader::exchanges(RunClock::Wall::time_point own_start,
                                                  RunClock::Wall::time_point lab_start) {
  const std::scoped_lock lock(mutex_);
  std::vector<ClockExchange> shifted = exchanges_;
  for (ClockExchange& exchange : shifted) {
    exchange.asked -= own_start.time_since_epoch();
    exchange.lab -= lab_start.time_since_epoch();
    exchange.answered -= own_start.time_since_epoch();
  }
  return shifted;
}

Duration ClockReader::offset() {
  const std::scoped_lock lock(mutex_);
  const auto recent = std::span(exchanges_).last(std::min<std::size_t>(exchanges_.size(), 1s / kPeriod));
  return std::ranges::min(recent, {}, &ClockExchange::round_trip).offset();
}

}  // namespace tidegate::lab
