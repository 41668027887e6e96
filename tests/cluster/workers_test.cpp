// The library's workers, in a region with a real allocator.
#include <thread>

#include "cluster/embedded_server.h"

namespace tidegate {
namespace {

constexpr std::int64_t kSecond = 1'000'000'000;
constexpr std::uint32_t kLength = 1250;  // A thousand a second are 10 Mbps.

struct Outcome {
  std::vector<std::int64_t> departures;
  std::size_t holds = 0;
  tidegate_groups groups{};
};

// Offers 15 Mbps, and keeps the packets' groups as a flow table would.
void forward(tidegate_worker* worker, std::int64_t start, std::int64_t end, Outcome& outcome) {
  const tidegate_packet packet = packet_to_member(kLength);
  std::array<tidegate_decision, 64> decisions{};
  for (std::int64_t due = start; own_clock() < end; std::this_thread::sleep_for(100us)) {
    const std::int64_t now = own_clock();
    std::size_t count = tidegate_worker_release(worker, now, decisions.data(), decisions.size() / 2);
    for (; due <= now && count < decisions.size(); due += kSecond / 1500)
      tidegate_worker_admit_known(worker, now, &packet, &outcome.groups, 1, &decisions.at(count++));
    const std::int64_t left = own_clock();
    for (const tidegate_decision& decision : std::span(decisions).first(count)) {
      outcome.holds += decision.verdict == TIDEGATE_HOLD ? 1 : 0;
      if (decision.verdict == TIDEGATE_FORWARD && left < tidegate_worker_deadline_ns(worker))
        outcome.departures.push_back(left);
    }
    tidegate_worker_sent(worker, own_clock());
  }
}

class Workers : public ByHand, public testing::WithParamInterface<bool> {};

TEST_P(Workers, ShareACapOnTheDataPlanesOwnClock) {
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const Program allocator(command("allocator", "a0"));
  ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
  std::array<char, 256> error{};
  tidegate_options options{.workers = 2, .never_hold = GetParam(), .clock_ns = own_clock};
  const std::unique_ptr<tidegate_server, void (*)(tidegate_server*)> server(
      tidegate_open_with(config.c_str(), "s0", &options, error.data(), error.size()), tidegate_close);
  ASSERT_NE(server, nullptr) << error.data();
  EXPECT_NEAR(tidegate_now_ns(), own_clock(), 10 * kSecond);
  EXPECT_EQ(tidegate_worker_at(server.get(), 2), nullptr);
  const std::jthread control([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); tidegate_serve(server.get())) tidegate_wait(server.get());
  });
  ASSERT_TRUE(wait_until(kPatience, [&] { return http_status("http://" + ports[4], "/readyz") == 200; }));

  std::array<Outcome, 2> outcomes;
  const std::int64_t start = own_clock();
  std::jthread other(forward, tidegate_worker_at(server.get(), 1), start, start + 3 * kSecond,
                     std::ref(outcomes[1]));
  forward(tidegate_worker_at(server.get(), 0), start, start + 3 * kSecond, outcomes[0]);
  other.join();

  std::vector<std::int64_t> times = outcomes[0].departures;
  times.insert(times.end(), outcomes[1].departures.begin(), outcomes[1].departures.end());
  std::ranges::sort(times);
  std::ptrdiff_t fullest = 0;
  for (auto first = times.begin(); first != times.end(); ++first)
    fullest = std::max(fullest, std::ranges::lower_bound(times, *first + kSecond) - first);
  RecordProperty("fullest", static_cast<int>(fullest));
  EXPECT_LE(fullest, 1010);
  EXPECT_GT(fullest, 600) << "more than the default slice";
  EXPECT_EQ(outcomes[0].holds + outcomes[1].holds == 0, GetParam());
  EXPECT_NE(outcomes[0].groups.destination, 0);

  options.clock_ns = nullptr;
  EXPECT_EQ(tidegate_open_with(config.c_str(), "s0", &options, error.data(), error.size()), nullptr);
  EXPECT_STREQ(error.data(), "all servers of a process must have the same clock");
}

INSTANTIATE_TEST_SUITE_P(NeverHold, Workers, testing::Bool());

}  // namespace
}  // namespace tidegate
