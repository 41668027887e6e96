#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "absl/strings/ascii.h"
#include "cluster/program.h"
#include "cluster/traffic.h"
#include "cluster/unused_address.h"

namespace tidegate {

// The file of a region with one allocator and one server, neither of them started.
class ByHand : public testing::Test {
 protected:
  ByHand() {
    for (std::string& port : ports) port = unused_address();
    const std::string text = fmt::format(
        R"({{"data_dir": "disks", "min_cap": "10Mbps", "next_hop": "{}",  // The router.
            "allocators": [{{"id": "a0", "control": "{}", "admin": "{}"}}],
            "servers": [{{"id": "s0", "control": "{}", "data": "{}", "health": "{}"}}]}})",
        sink.address(), ports[0], ports[1], ports[2], ports[3], ports[4]);
    EXPECT_TRUE(write_private_file(config, text).ok());
  }

  [[nodiscard]] std::vector<std::string> command(const std::string& name, const std::string& id) const {
    return {name, "--config", config, "--id", id};
  }

  [[nodiscard]] ApiClient api(std::chrono::milliseconds patience) const {
    std::string token = read_small_file(scratch.path() / "tokens").value();
    absl::StripAsciiWhitespace(&token);
    return ApiClient::create({.endpoints = {"http://" + ports[1]}, .token = token, .patience = patience})
        .value();
  }

  ScratchDir scratch;
  std::string config = scratch.path() / "region.json";
  std::array<std::string, 5> ports;
  Sink sink;
};

}  // namespace tidegate
