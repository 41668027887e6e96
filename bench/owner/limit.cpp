#include "limit.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/check.h"
#include "net/clock.h"
#include "net/datagram_batch.h"
#include "net/socket.h"

namespace tidegate::bench {
namespace {

struct FlatBucket {
  Instant paid_until;
  std::uint32_t ns_per_byte = 3000;
  std::uint32_t depth_ns = 20'000'000;

  bool try_pay(Instant now, std::uint32_t bytes) {
    const Instant paid = std::max(paid_until, now) + Duration{std::int64_t{bytes} * ns_per_byte};
    const bool fits = paid <= now + Duration{depth_ns};
    paid_until = fits ? paid : paid_until;
    return fits;
  }
};

std::string_view bytes_of(std::span<const FlatAsk> asks) {
  return {reinterpret_cast<const char*>(asks.data()), asks.size_bytes()};
}

}  // namespace

Duration time_flat_buckets(const Recording& recording) {
  std::vector<FlatAsk> asks;  // In one piece, so that reading them misses no cache.
  std::vector<std::pair<std::size_t, Keyring::Tag>> frames;
  for (const std::vector<FlatAsk>& batch : recording.batches) {
    asks.insert(asks.end(), batch.begin(), batch.end());
    frames.emplace_back(batch.size(), keys().sign(bytes_of(batch)));
  }
  std::vector<FlatBucket> buckets(std::ranges::max(asks, {}, &FlatAsk::cap).cap + 1);
  const Duration gap = (time_of(recording.arrivals.size()) - time_of(kWarmUpSteps)) / std::ssize(frames);

  const Instant start = local_now();
  Instant now = kStart;
  std::span<const FlatAsk> rest = asks;
  std::string answers;
  for (const auto& [count, tag] : frames) {
    check(keys().sign(bytes_of(rest.first(count))) == tag, "a batch is authentic");
    answers.resize(count);
    for (std::size_t i = 0; i < count; ++i)
      answers[i] = buckets[rest[i].cap].try_pay(now, rest[i].bytes) ? 1 : 0;
    std::ignore = keys().sign(answers);
    rest = rest.subspan(count);
    now += gap;
  }
  return local_now() - start;
}

DatagramCost time_datagrams() {
  constexpr int kBatch = 64;
  constexpr int kRounds = 1000;
  const Fd socket = bind_udp(Endpoint::loopback(0)).value();
  Endpoint self = Endpoint::of_socket(socket.get());
  std::array<char, 256> payload{};
  iovec buffer{payload.data(), payload.size()};
  std::vector<mmsghdr> headers(
      kBatch, {{.msg_name = self.data(), .msg_namelen = self.size(), .msg_iov = &buffer, .msg_iovlen = 1}});
  DatagramBatch reader(kBatch, 2 * payload.size());

  DatagramCost sum;
  for (int round = 0; round < kRounds; ++round) {
    const Instant start = local_now();
    check(sendmmsg(socket.get(), headers.data(), kBatch, 0) == kBatch, "loopback takes a batch");
    const Instant sent = local_now();
    std::ignore = reader.read(socket);
    sum.in += local_now() - sent;
    sum.out += sent - start;
  }
  return {sum.in / kRounds / kBatch, sum.out / kRounds / kBatch};
}

}  // namespace tidegate::bench
