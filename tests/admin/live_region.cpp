#include "admin/live_region.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <thread>

#include "admin/description.h"
#include "http/connection.h"
#include "net/datagram_batch.h"
#include "net/peer.h"
#include "net/socket.h"
#include "packet/vxlan.h"

namespace tidegate {

void LiveRegion::SetUp() {
  next_hop_ = bind_udp(Endpoint::loopback(0)).value();
  start_region("cluster");
}

void LiveRegion::start_another_region() {
  cluster.reset();
  start_region("another");
}

void LiveRegion::start_region(const std::string& folder) {
  auto started = Cluster::up({.dir = scratch / folder,
                              .next_hops = {Endpoint::of_socket(next_hop_.get()).to_string()},
                              .program = TIDEGATE_PROGRAM});
  ASSERT_TRUE(started.ok()) << started.status();
  cluster = *std::move(started);
}

Answer LiveRegion::call(const std::string& method, const std::string& target, std::string body,
                        http::Fields headers, std::size_t replica) {
  http::Request request{.method = method, .headers = std::move(headers), .body = std::move(body)};
  request.headers.try_emplace("authorization", "Bearer " + cluster->manifest().token);
  EXPECT_TRUE(http::parse_target(target, request).ok());
  const auto connection =
      http::Connection::create(cluster->manifest().allocators.at(replica).admin, {}).value();
  const http::Response response = connection->send(request, 60s).value();
  EXPECT_EQ(departure_from_description(request, response), "")
      << method << ' ' << target << ": " << response.body;
  return {response.status, nlohmann::json::parse(response.body, nullptr, false), response.body,
          response.headers};
}

Outcome LiveRegion::run(const std::string& command) {
  const std::string script =
      fmt::format("cd '{}'; export TIDEGATE_DIR=cluster PATH=\"$(dirname '{}'):$PATH\"; ({}) >output 2>&1",
                  scratch.path().string(), TIDEGATE_PROGRAM, command);
  const int status = std::system(script.c_str());
  return {WEXITSTATUS(status), read_small_file(scratch / "output").value()};
}

void LiveRegion::fault(const std::string& action, const std::string& target, const std::string& value) {
  const auto applied = cluster->apply(scenario::parse_fault(action, target, value).value());
  ASSERT_TRUE(applied.ok()) << applied.status();
}

void LiveRegion::send_packets(const std::string& from, int count, std::uint32_t bytes) {
  std::string datagram(kVxlanOverhead + bytes, '.');
  build_vxlan({parse_address(from).value(), parse_address("198.51.100.7").value(), bytes},
              std::as_writable_bytes(std::span(datagram)));
  for (int i = 0; i < count; ++i)
    send_datagram(Endpoint::parse(cluster->manifest().servers.at(0).data).value(), datagram);
}

bool LiveRegion::eventually(const std::function<bool()>& holds) {
  for (const auto end = std::chrono::steady_clock::now() + 30s; std::chrono::steady_clock::now() < end;) {
    if (holds()) return true;
    std::this_thread::sleep_for(20ms);
  }
  return false;
}

}  // namespace tidegate
