#pragma once

#include <thread>
#include <vector>

#include "lab/tap_link.h"
#include "lab/traffic.h"
#include "rehearsal/costs.h"
#include "rehearsal/lanes.h"

namespace tidegate::rehearsal {

// The lab's side of its links with the hosts; host.h has what they say.
class HostLinks final : public lab::Traffic {
 public:
  struct Results {
    std::vector<audit::PacketCount> counts;
    std::uint64_t skipped_packets = 0;
    Spending spending;
  };

  // `clock` is a bound UDP socket.
  HostLinks(const scenario::Scenario& scenario, std::uint32_t workers, Fd clock);

  // Waits until every node has a host, and has them all started.
  [[nodiscard]] absl::Status start_nodes(const Fd& listener, const std::vector<ServerLoad>& loads);
  [[nodiscard]] absl::Status await_ready() { return ask_all(nullptr); }
  [[nodiscard]] absl::Status apply(const scenario::ResolvedFault& fault);

  [[nodiscard]] Duration lead_time() const override { return 1s; }
  void start(const lab::RunClock& clock) override;
  void look(Duration /*now*/) override {}
  [[nodiscard]] std::string status() override;
  void finish(lab::Notebook& notebook, lab::Evidence& evidence) override;

  [[nodiscard]] Results take_results() { return std::move(results_); }

 private:
  struct Host {
    lab::TapLink link;
    std::vector<NodeId> nodes;  // Sorted.

    [[nodiscard]] absl::Status blame(const absl::Status& status) const;
  };
  struct Delivery;

  absl::Status gather(const Fd& listener);
  absl::Status ask_all(const scenario::ResolvedFault* fault);
  absl::Status await_answers();
  absl::StatusOr<Delivery> collect(Host& host) const;

  const scenario::Scenario& scenario_;
  std::uint32_t workers_;  // In each server.
  std::vector<Host> hosts_;
  Results results_;
  std::jthread clock_server_;
};

}  // namespace tidegate::rehearsal
