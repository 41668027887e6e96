#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/cluster.h"
#include "cluster/files.h"
#include "cluster/memory.h"
#include "cluster/program.h"
#include "cluster/traffic.h"

namespace tidegate {

// Three servers and three allocators with one group, which end with the test however it ends.
class RunningCluster : public testing::Test {
 protected:
  void SetUp() override {
    auto started = Cluster::up({.dir = layout.dir,
                                .next_hops = {sink.address()},
                                .tolerated_dead = tolerated_dead,
                                .zones = zones,
                                .networks = networks,
                                .program = TIDEGATE_PROGRAM});
    ASSERT_TRUE(started.ok()) << started.status();
    cluster = *std::move(started);
    api.emplace(ApiClient::create(local_cluster_options(layout.dir).value()).value());
    ASSERT_TRUE(set_cap(Rate{10'000'000}));
  }

  void TearDown() override {
    if (!cluster) return;
    const auto memory = attach_memory(layout).value();
    for (const NodeId node : memory->nodes())
      EXPECT_EQ(cluster->report(node).crashes, 0) << last_words(layout, node);
  }

  // Waits until every running node has the change.
  testing::AssertionResult set_cap(Rate cap) {
    const absl::StatusOr<std::uint64_t> saved = api->put_group(group_with_cap(cap));
    if (!saved.ok()) return testing::AssertionFailure() << saved.status();
    version = *saved;
    return settles();
  }

  [[nodiscard]] testing::AssertionResult settles() const {
    const absl::Status settled = cluster->wait_until_settled(version, kPatience);
    return settled.ok() ? testing::AssertionSuccess() : testing::AssertionFailure() << settled;
  }

  // Runs `tidegate cluster fault`, and returns what it printed.
  std::string fault(std::vector<std::string> words) {
    words.insert(words.begin(), {"cluster", "fault", "--dir", layout.dir});
    const Program::Outcome outcome = run_tidegate(words);
    EXPECT_EQ(outcome.exit_code, 0) << outcome.output;
    return outcome.output;
  }

  [[nodiscard]] const ClusterManifest::Server& server(std::size_t index) const {
    return cluster->manifest().servers.at(index);
  }
  [[nodiscard]] Gauges gauges(NodeId node) const { return cluster->report(node).gauges; }

  std::optional<std::string> tolerated_dead;  // A fixture's constructor may set these.
  std::uint16_t zones = 0;
  std::uint16_t networks = 1;
  ScratchDir scratch;
  ClusterLayout layout{scratch.path()};
  Sink sink;
  std::unique_ptr<Cluster> cluster;
  std::optional<ApiClient> api;
  std::uint64_t version = 0;
};

}  // namespace tidegate
