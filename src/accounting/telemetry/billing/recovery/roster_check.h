#pragma once

#include <algorithm>
#include <cstdint>

#include "telemetry/gatherer.h"
#include "telemetry/lines.h"

// A replica that may be behind asks the servers whether it has missed one of them, or a group.
namespace tidegate::telemetry {

// A server's answer to a question for its inventory. Its digests are these two numbers.
[[nodiscard]] inline wire::Answer server_inventory(std::uint64_t roster_version, Serial newest_serial) {
  wire::Answer answer;
  answer.mutable_inventory()->add_digests(roster_version);
  answer.mutable_inventory()->add_digests(newest_serial);
  return answer;
}

struct ServersKnow {
  std::uint64_t roster_version = 0;
  Serial newest_serial = 0;  // Of the groups that have had traffic.
};

[[nodiscard]] inline ServersKnow newest_in(const Answers& inventories) {
  ServersKnow newest;
  for (const auto& [server, heard] : inventories) {
    const auto& digests = heard.answer.inventory().digests();
    if (digests.size() < 2) continue;
    newest = {std::max(newest.roster_version, digests[0]), std::max(newest.newest_serial, digests[1])};
  }
  return newest;
}

}  // namespace tidegate::telemetry
