#include "rehearsal/host_links.h"

#include <future>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/status.h"
#include "lab/archive.h"
#include "lab/clock_exchange.h"
#include "rehearsal/host.h"
#include "scenario/words.h"

namespace tidegate::rehearsal {
namespace {

using Json = nlohmann::json;
using lab::TapLink;
using scenario::invalid;
using Steady = lab::RunClock::Steady;

constexpr Duration kGatherPatience = 1min;
constexpr Duration kHelloPatience = 5s;
constexpr Duration kHostPatience = 3min;  // Longer than a host waits for its nodes and the clock.

// Takes the host's nodes out of `missing`.
absl::StatusOr<std::vector<NodeId>> greet(TapLink& link, std::vector<NodeId>& missing) try {
  TIDEGATE_ASSIGN(const Json hello, link.receive(kHelloPatience));
  if (hello.at("format") != kFormat)
    return invalid("the lab is running something else, or is of another version");
  TIDEGATE_ASSIGN(const scenario::NodeList list,
                  scenario::parse_node_list(hello.at("nodes").get<std::string>()));
  if (list.nodes.empty() || !std::ranges::includes(missing, list.nodes))
    return invalid("one of its nodes has a host already, or is not in the scenario");
  std::erase_if(missing, [&](NodeId node) { return std::ranges::binary_search(list.nodes, node); });
  return list.nodes;
} catch (const Json::exception& error) {
  return invalid("{}", error.what());
}

}  // namespace

struct HostLinks::Delivery {
  lab::Evidence evidence;
  std::uint64_t skipped_packets = 0;
  Spending spending;
  std::vector<std::vector<audit::PacketCount>> counts;
};

absl::Status HostLinks::Host::blame(const absl::Status& status) const {
  return status.ok() ? status : in_context("the host of " + to_string(scenario::NodeList{nodes}), status);
}

HostLinks::HostLinks(const scenario::Scenario& scenario, std::uint32_t workers, Fd clock)
    : scenario_(scenario), workers_(workers), clock_server_(lab::serve_clock(std::move(clock))) {}

absl::Status HostLinks::gather(const Fd& listener) {
  std::vector<NodeId> missing;
  missing.reserve(scenario_.servers + scenario_.allocators);
  for (std::uint16_t i = 0; i < scenario_.servers + scenario_.allocators; ++i)
    missing.push_back(i < scenario_.servers ? server_id(i) : allocator_id(i - scenario_.servers));
  for (const auto deadline = Steady::now() + kGatherPatience; !missing.empty();) {
    auto link = TapLink::accept(listener, deadline - Steady::now());
    if (!link.ok())
      return in_context("waiting for the hosts of " + to_string(scenario::NodeList{missing}), link.status());
    if (auto nodes = greet(*link, missing); nodes.ok()) {
      hosts_.push_back({*std::move(link), *std::move(nodes)});
    } else {
      link->send_error(nodes.status());
    }
  }
  std::ranges::sort(hosts_, {}, &Host::nodes);
  return absl::OkStatus();
}

absl::Status HostLinks::start_nodes(const Fd& listener, const std::vector<ServerLoad>& loads) {
  TIDEGATE_TRY(gather(listener));
  for (Host& host : hosts_) {
    TIDEGATE_TRY(
        host.blame(host.link.send({{"duration_ms", scenario_.duration / 1ms}, {"workers", workers_}})));
    for (const NodeId node : host.nodes) {
      if (node.role != Role::kServer) continue;
      TIDEGATE_TRY(host.blame(host.link.send_bytes(encode(loads[node.index]))));
    }
  }
  return await_answers();
}

absl::Status HostLinks::apply(const scenario::ResolvedFault& fault) { return ask_all(&fault); }

absl::Status HostLinks::ask_all(const scenario::ResolvedFault* fault) {
  Json order = Json::object();
  if (fault != nullptr) {
    const scenario::Fault named = as_fault(*fault);
    order = {{"action", to_string(named.action)},
             {"target", to_string(named.target)},
             {"value", value_text(named)}};
  }
  for (Host& host : hosts_) {
    TIDEGATE_TRY(host.blame(host.link.send(order)));
  }
  return await_answers();
}

absl::Status HostLinks::await_answers() {
  for (Host& host : hosts_) {
    TIDEGATE_TRY(host.blame(host.link.receive(kHostPatience).status()));
  }
  return absl::OkStatus();
}

// A host that cannot be told is found out in finish().
void HostLinks::start(const lab::RunClock& clock) {
  const Duration start = clock.wall_start().time_since_epoch();
  for (Host& host : hosts_) host.link.send({{"start_unix_ns", start.count()}}).IgnoreError();
}

std::string HostLinks::status() {
  return fmt::format("playing on {} host{}", hosts_.size(), hosts_.size() == 1 ? "" : "s");
}

absl::StatusOr<HostLinks::Delivery> HostLinks::collect(Host& host) const try {
  TIDEGATE_TRY(host.link.send(Json::object()));
  TIDEGATE_ASSIGN(const Json message, host.link.receive(kHostPatience));
  Delivery delivery{.skipped_packets = message.at("skipped_packets")};
  TIDEGATE_ASSIGN(delivery.evidence, lab::parse_evidence(scenario_, message.at("evidence")));
  for (const NodeId node : host.nodes) {
    for (const Json& sample : message.at("spent").at(to_string(node)))
      delivery.spending[node].push_back({sample.at(0), sample.at(1), sample.at(2), sample.at(3)});
    for (std::uint32_t worker = 0; node.role == Role::kServer && worker < workers_; ++worker) {
      TIDEGATE_ASSIGN(std::string bytes, host.link.receive_bytes(kHostPatience));
      std::istringstream packed(std::move(bytes));
      TIDEGATE_ASSIGN(delivery.counts.emplace_back(),
                      lab::read_counts(scenario_, packed, packed.view().size()));
    }
  }
  return delivery;
} catch (const Json::exception& error) {
  return invalid("{}", error.what());
}

void HostLinks::finish(lab::Notebook& notebook, lab::Evidence& evidence) {
  notebook.announce("Collecting the counts");
  std::vector<std::future<absl::StatusOr<Delivery>>> coming;
  coming.reserve(hosts_.size());
  for (Host& host : hosts_)
    coming.push_back(std::async(std::launch::async, &HostLinks::collect, this, std::ref(host)));
  std::vector<std::vector<audit::PacketCount>> parts;
  for (std::size_t i = 0; i < hosts_.size(); ++i) {
    absl::StatusOr<Delivery> delivery = coming[i].get();
    if (!delivery.ok()) {
      notebook.complain(message_of(hosts_[i].blame(delivery.status())));
      continue;
    }
    const lab::Evidence& own = delivery->evidence;
    for (const std::string& complaint : own.complaints) notebook.complain(complaint);
    std::ranges::copy(own.failures, std::back_inserter(evidence.failures));
    std::ranges::copy(own.taps, std::back_inserter(evidence.taps));
    evidence.lateness_p99_ms = std::max(evidence.lateness_p99_ms, own.lateness_p99_ms);
    evidence.lateness_max_ms = std::max(evidence.lateness_max_ms, own.lateness_max_ms);
    results_.skipped_packets += delivery->skipped_packets;
    results_.spending.merge(delivery->spending);
    std::ranges::move(delivery->counts, std::back_inserter(parts));
  }
  std::size_t total = 0;
  for (const auto& part : parts) total += part.size();
  results_.counts.reserve(total);
  for (auto& part : parts) {
    const std::vector<audit::PacketCount> taken = std::move(part);  // Freed as soon as it is copied.
    results_.counts.insert(results_.counts.end(), taken.begin(), taken.end());
  }
}

}  // namespace tidegate::rehearsal
