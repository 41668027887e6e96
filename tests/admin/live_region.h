#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "cluster/cluster.h"
#include "http/message.h"
#include "net/fd.h"
#include "support/scratch_dir.h"

namespace tidegate {

struct Answer {
  int status = 0;
  nlohmann::json json;  // Discarded unless the body is JSON.
  std::string body;
  http::Fields headers;

  [[nodiscard]] std::string error() const { return json.at("error").at("message"); }
};

struct Outcome {
  int exit_code = 0;
  std::string output;  // Standard output and standard error together.
};

// A region of real processes: three servers and three allocators, with no groups.
class LiveRegion : public ::testing::Test {
 protected:
  void SetUp() override;

  // One attempt at one replica. The test fails if the answer does not fit the OpenAPI description.
  Answer call(const std::string& method, const std::string& target, std::string body = "",
              http::Fields headers = {}, std::size_t replica = 0);

  // Runs the shell command in the scratch folder, where `tidegate` is the program and calls this region.
  Outcome run(const std::string& command);

  void fault(const std::string& action, const std::string& target = "", const std::string& value = "");

  // To the first server, from an address to one that is in no group.
  void send_packets(const std::string& from, int count, std::uint32_t bytes);

  // An empty one, in place of this.
  void start_another_region();

  // Whether `holds` comes true within half a minute.
  static bool eventually(const std::function<bool()>& holds);

  ScratchDir scratch;
  std::unique_ptr<Cluster> cluster;

 private:
  void start_region(const std::string& folder);

  Fd next_hop_;
};

}  // namespace tidegate
