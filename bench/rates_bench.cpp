// Times one sweep of rates, and the paging of its result, with all nodes on one thread and no network.
//   rates_bench SERVERS BUSY_GROUPS SERVERS_PER_CAP LOSING_GROUPS
#include <fmt/format.h>

#include <chrono>
#include <deque>
#include <random>

#include "base/check.h"
#include "telemetry/rates/ranking.h"
#include "telemetry/rates/sweep.h"

namespace tidegate::telemetry {
namespace {

constexpr Second kSecond = 1'800'000'000;

double millis_of(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
}

struct Server {
  Database database{":memory:"};
  ServerLog log{database};
};

class Fleet final : public Outbox {
 public:
  Fleet(std::size_t servers, Serial groups, std::size_t spread, Serial losing) : servers_(servers) {
    std::mt19937_64 random(std::random_device{}());
    std::vector<std::vector<Key>> keys(servers);
    for (Key key = 2; key < 2 * (groups + 1); ++key) {
      for (std::size_t step = 0, first = random() % servers; step < spread; ++step)
        keys[(first + step) % servers].push_back(key);
    }
    for (std::size_t index = 0; index < servers; ++index) {
      std::vector<Line> lines;
      for (const Key key : keys[index]) {
        const std::uint64_t bytes = 64 + random() % (std::uint64_t{1} << (8 + key % 20));
        const bool loses = losing > 0 && key % (2 * (groups / losing)) == 0;
        lines.push_back({.key = key,
                         .offered = bytes + (loses ? 1500 : 0),
                         .forwarded = bytes,
                         .dropped = {loses ? 1500U : 0U},
                         .cap = Rate{10'000'000'000 * (1 + key % 40)}});
        offered_ += lines.back().offered;
      }
      servers_[index].log.append(kSecond, {}, lines);
      ids_.push_back(server_id(index));
    }
  }

  void send(NodeId to, const wire::Envelope& message) override {
    questions_.emplace_back(to, message.telemetry());
  }

  Rates time_sweep(bool only_losing) {
    Gatherer gatherer(*this, 1);
    Rates result;
    double answering = 0;
    double longest = 0;
    std::size_t bytes = 0;
    const double all = millis_of([&] {
      sweep({}, gatherer, {kSecond, ids_, {}, only_losing},
            [&](Instant, Rates rates, std::size_t) { result = std::move(rates); });
      for (; !questions_.empty(); questions_.pop_front()) {
        const NodeId server = questions_.front().first;
        wire::TelemetryMessage& message = questions_.front().second;
        bytes += message.ByteSizeLong();
        wire::Answer answer;
        const double took = millis_of([&] {
          answer = answer_rates(message.question().rates(), servers_[server.index].log, servers_.size());
        });
        *message.mutable_answer() = std::move(answer);
        answering += took;
        longest = std::max(longest, took);
        bytes += message.ByteSizeLong();
        gatherer.receive({}, server, message);
      }
    });
    fmt::print("{} caps{}: the replica {:.0f} ms, a server {:.1f} ms (longest answer {:.1f}), {:.2f} MB\n",
               result.caps.size(), only_losing ? " with drops" : "", all - answering,
               answering / static_cast<double>(ids_.size()), longest, static_cast<double>(bytes) / 1e6);
    std::uint64_t offered = 0;
    for (const CapRate& cap : result.caps) offered += cap.offered;
    check(only_losing || offered == offered_, "every byte is counted once");
    return result;
  }

 private:
  std::deque<Server> servers_;
  std::vector<NodeId> ids_;
  std::deque<std::pair<NodeId, wire::TelemetryMessage>> questions_;
  std::uint64_t offered_ = 0;
};

}  // namespace
}  // namespace tidegate::telemetry

int main(int count, char** words) {
  using namespace tidegate::telemetry;
  if (count != 5) {
    fmt::print(stderr, "usage: rates_bench SERVERS BUSY_GROUPS SERVERS_PER_CAP LOSING_GROUPS\n");
    return 2;
  }
  Fleet fleet(std::stoul(words[1]), std::stoul(words[2]), std::stoul(words[3]), std::stoul(words[4]));
  const Rates rates = fleet.time_sweep(/*only_losing=*/false);
  fmt::print("a page of 10,000: {:.0f} ms\n",
             millis_of([&] { std::ignore = page_of(rates, {.offset = 10'000, .limit = 10'000}); }));
  fleet.time_sweep(/*only_losing=*/true);
}
