#include "monitor/watched_cluster.h"

#include <sys/socket.h>

#include "admin/description.h"

namespace tidegate::monitor {
namespace {

constexpr std::uint32_t kPacketBytes = 1250;

}  // namespace

Flow::Flow(const std::string& data_port, Rate rate, Address destination, Address source)
    : sender_(
          [to = Endpoint::parse(data_port).value(), rate, destination, source](const std::stop_token& stop) {
            const Fd socket = bind_udp(Endpoint::loopback(0)).value();
            std::array<std::byte, kVxlanOverhead + kPacketBytes> datagram{};
            build_vxlan({source, destination, kPacketBytes}, datagram);
            if (destination.scope.has_network())
              datagram[6] = static_cast<std::byte>(destination.scope.network());
            const Duration gap = from_seconds(kPacketBytes * 8.0 / static_cast<double>(rate.bits_per_second));
            for (auto next = std::chrono::steady_clock::now(); !stop.stop_requested(); next += gap) {
              std::this_thread::sleep_until(next);
              sendto(socket.get(), datagram.data(), datagram.size(), 0, to.data(), to.size());
            }
          }) {}

void WatchedCluster::SetUp() {
  RunningCluster::SetUp();
  counter_ = std::jthread([this](const std::stop_token& stop) {
    for (std::size_t counted = 0; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      for (const auto& arrivals = sink.arrivals(); counted < arrivals.size(); ++counted) {
        sunk_bytes += arrivals[counted].size() - kVxlanOverhead;
        PacketHeader header;
        EXPECT_EQ(parse_vxlan(std::as_bytes(std::span(arrivals[counted])), header), PacketFault::kNone);
        const std::scoped_lock lock(sunk_mutex_);
        sunk_by_destination_[header.destination.in({})] += header.length;
      }
    }
  });
}

std::uint64_t WatchedCluster::sunk_bytes_for(Address destination) {
  const std::scoped_lock lock(sunk_mutex_);
  return sunk_by_destination_[destination];
}

nlohmann::json WatchedCluster::get(const std::string& path, const http::Fields& query, std::size_t replica) {
  const http::Request request{.method = "GET",
                              .path = path,
                              .query = query,
                              .headers = {{"authorization", "Bearer " + cluster->manifest().token}}};
  const auto response = http::Connection::create(cluster->manifest().allocators.at(replica).admin, {})
                            .value()
                            ->send(request, 10s);
  if (!response.ok()) return {};
  EXPECT_EQ(departure_from_description(request, *response), "") << path;
  return nlohmann::json::parse(response->body);
}

std::string WatchedCluster::run(std::vector<std::string> words, int exit_code) {
  words.insert(words.end(), {"--dir", layout.dir});
  const Program::Outcome outcome = run_tidegate(words);
  EXPECT_EQ(outcome.exit_code, exit_code) << outcome.output;
  return outcome.output;
}

}  // namespace tidegate::monitor
