#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/fixture.h"

namespace tidegate::monitor {

// Sends evenly paced packets to the group's member, or as told, through one server, for as long as it exists.
class Flow {
 public:
  Flow(const std::string& data_port, Rate rate, Address destination = kMember, Address source = kOutsider);

 private:
  std::jthread sender_;
};

// A small region with the group `acme`, capped at 10 Mbps, whose next hop counts bytes.
class WatchedCluster : public RunningCluster {
 protected:
  void SetUp() override;

  // Also checks the answer against the API's description. Null if the replica gave none.
  nlohmann::json get(const std::string& path, const http::Fields& query = {}, std::size_t replica = 0);

  // Runs a command against the region, and returns what it printed.
  std::string run(std::vector<std::string> words, int exit_code = 0);

  [[nodiscard]] std::unique_ptr<Flow> flow(std::size_t via, std::uint64_t mbps) const {
    return std::make_unique<Flow>(server(via).data, Rate{mbps * 1'000'000});
  }

  // Until whatever was sent before the call has been recorded.
  static void let_seconds_end() { std::this_thread::sleep_for(1700ms); }

  std::atomic<std::uint64_t> sunk_bytes = 0;

  [[nodiscard]] std::uint64_t sunk_bytes_for(Address destination);

 private:
  std::mutex sunk_mutex_;
  std::map<Address, std::uint64_t> sunk_by_destination_;
  std::jthread counter_;
};

}  // namespace tidegate::monitor
