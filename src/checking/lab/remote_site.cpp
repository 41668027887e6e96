#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/status.h"
#include "cluster/process.h"
#include "lab/site.h"
#include "scenario/words.h"

namespace tidegate::lab {
namespace {

using scenario::FaultAction;
using scenario::invalid;
using scenario::ProcessState;
using Wall = std::chrono::system_clock;

constexpr std::size_t kSinkSockets = 16;
constexpr auto kSettlePatience = 120s;
constexpr Duration kTimeToLease = 2s;
constexpr Duration kElectionPatience = 10s;

absl::Status run_hook(std::vector<std::string> words) {
  const std::vector<char*> arguments = as_arguments(words);
  pid_t child = 0;
  errno = posix_spawnp(&child, arguments.front(), nullptr, nullptr, arguments.data(), environ);
  if (errno != 0) return errno_status("cannot run " + words.front());
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  return status == 0 ? absl::OkStatus() : absl::UnavailableError(words.front() + " failed");
}

absl::StatusOr<nlohmann::json> region_status(ApiClient& client) {
  TIDEGATE_ASSIGN(const std::string body, client.get("/v1/status"));
  nlohmann::json status = nlohmann::json::parse(body, nullptr, false);
  if (!status.is_object()) return absl::InternalError("/v1/status did not answer with an object");
  return status;
}

// A region that has just been started has no roster until its first election.
absl::StatusOr<nlohmann::json> status_once_founded(ApiClient& client) {
  for (const auto deadline = Wall::now() + kElectionPatience;; std::this_thread::sleep_for(100ms)) {
    TIDEGATE_ASSIGN(nlohmann::json status, region_status(client));
    if (!status["servers"].empty() || Wall::now() >= deadline) return status;
  }
}

class RemoteSite final : public Site {
 public:
  RemoteSite(Access access, ApiClient client, RemoteOptions options, std::size_t allocators)
      : Site(std::move(access)), client_(std::move(client)), options_(std::move(options)) {
    fleet_.servers.resize(this->access().servers.size(), ProcessState::kRunning);
    fleet_.allocators.resize(allocators, ProcessState::kRunning);
  }

  absl::Status settle(std::uint64_t version) override {
    TIDEGATE_ASSIGN(const Rollout rollout, client_.wait_until_applied(version, kSettlePatience));
    if (!rollout.stragglers.empty())
      return absl::UnavailableError(rollout.stragglers.front() + " has not applied the groups");
    std::this_thread::sleep_for(kTimeToLease);
    return absl::OkStatus();
  }

  absl::StatusOr<AppliedFault> apply(const scenario::Fault& fault) override {
    if (fault.target.names_a_role() || fault.others.names_a_role()) find_leader();
    AppliedFault applied;
    TIDEGATE_ASSIGN(applied.fault, scenario::resolve(fault, fleet_));
    applied.before = Wall::now();
    TIDEGATE_TRY(options_.apply ? options_.apply(applied.fault) : call_hook(applied.fault));
    applied.after = Wall::now();
    for (const NodeId node : applied.fault.target) {
      follow(fault.action, (node.role == Role::kServer ? fleet_.servers : fleet_.allocators)[node.index]);
    }
    return applied;
  }

  bool is_ready(NodeId /*node*/) const override { return false; }
  std::optional<NodeReport> report(NodeId /*node*/) const override { return std::nullopt; }

 private:
  static std::string one_by_one(const std::vector<NodeId>& nodes) {
    std::string text;
    for (const NodeId node : nodes) text += (text.empty() ? "" : " ") + to_string(node);
    return text;
  }

  absl::Status call_hook(const scenario::ResolvedFault& fault) const {
    const scenario::Fault named = scenario::as_fault(fault);
    return run_hook({options_.hook, std::string(to_string(named.action)), one_by_one(fault.target),
                     named.others.empty() ? value_text(named) : one_by_one(fault.others)});
  }

  static void follow(FaultAction action, ProcessState& state) {
    const bool starts = action == FaultAction::kStart && state == ProcessState::kDown;
    const bool resumes = action == FaultAction::kResume && state == ProcessState::kPaused;
    if (starts || resumes || action == FaultAction::kWipe || action == FaultAction::kRewind)
      state = ProcessState::kRunning;
    if (action == FaultAction::kKill || action == FaultAction::kStop) state = ProcessState::kDown;
    if (action == FaultAction::kPause && state == ProcessState::kRunning) state = ProcessState::kPaused;
  }

  void find_leader() {
    fleet_.owner.reset();
    fleet_.leader.reset();
    for (const auto deadline = Wall::now() + kElectionPatience; Wall::now() < deadline;
         std::this_thread::sleep_for(50ms)) {
      auto status = region_status(client_);
      if (status.ok() && (*status)["leader"].is_string())
        fleet_.leader = parse_node_id((*status)["leader"].get<std::string>());
      if (status.ok() && (*status)["slice_owner"].is_string())
        fleet_.owner = parse_node_id((*status)["slice_owner"].get<std::string>());
      if (fleet_.leader && fleet_.leader->index < fleet_.allocators.size()) return;
    }
    fleet_.leader.reset();
  }

  ApiClient client_;
  RemoteOptions options_;
  scenario::FleetState fleet_;
};

absl::Status read_manifest(const scenario::Scenario& scenario, const std::filesystem::path& path,
                           Site::Access& access) try {
  TIDEGATE_ASSIGN(const std::string text, read_small_file(path));
  const nlohmann::json json = nlohmann::json::parse(text);
  if (json.at("servers").size() != scenario.servers || json.at("allocators").size() != scenario.allocators) {
    return invalid("the scenario needs {} servers and {} allocators", scenario.servers, scenario.allocators);
  }
  access.api.token = json.at("token");
  for (const auto& allocator : json.at("allocators")) access.api.endpoints.push_back(allocator.at("admin"));
  for (const auto& server : json.at("servers")) {
    if (server.at("id") != fmt::format("s{}", access.servers.size()))
      return invalid("the servers must be s0, s1, ... in order");
    TIDEGATE_ASSIGN(access.servers.emplace_back(), Endpoint::resolve(server.at("data").get<std::string>()));
    if (access.servers.back().family() != access.servers.front().family())
      return invalid("the data ports must all be IPv4 or all IPv6");
  }
  return absl::OkStatus();
} catch (const nlohmann::json::parse_error&) {
  return invalid(
      "this is not valid JSON");  // The library's message would quote the text, which holds the token.
} catch (const nlohmann::json::exception& error) {
  return invalid("{}", error.what());
}

}  // namespace

absl::StatusOr<std::unique_ptr<Site>> open_remote_site(const scenario::Scenario& scenario,
                                                       const RemoteOptions& options) {
  const auto is_fault = [](const scenario::Event& event) {
    return std::holds_alternative<scenario::Fault>(event.what);
  };
  if (options.hook.empty() && !options.apply && std::ranges::any_of(scenario.events, is_fault))
    return invalid("the scenario has faults, so it needs --hook");
  Site::Access access;
  if (auto status = read_manifest(scenario, options.manifest, access); !status.ok())
    return in_context(options.manifest.string(), status);
  access.api.connection = options.connection;
  if (options.taps.empty()) {
    if (options.sink.empty()) return invalid("--region needs --sink or --taps");
    TIDEGATE_ASSIGN(const Endpoint sink, Endpoint::resolve(options.sink));
    TIDEGATE_ASSIGN(access.sinks, Sinks::open(sink, kSinkSockets));
  }
  TIDEGATE_ASSIGN(ApiClient client, ApiClient::create(access.api));
  TIDEGATE_ASSIGN(nlohmann::json status, status_once_founded(client));
  if (status["servers"].size() != scenario.servers)
    return invalid("the region's roster has {} servers, not {}", status["servers"].size(), scenario.servers);
  const nlohmann::json& zones = status["counted_zones"];
  if (!zones.is_null() && (!scenario.tolerates_zone || zones["names"].size() != scenario.zones))
    return invalid(R"(the scenario needs the region's "zones": {}, and "tolerated_dead": "zone")",
                   zones["names"].size());
  access.tolerance = zones.is_null() ? audit::Tolerance{status.value("tolerated_dead", 0U)}
                                     : audit::Tolerance{zones["tolerated_dead"], scenario.zones};
  return std::make_unique<RemoteSite>(std::move(access), std::move(client), options, scenario.allocators);
}

}  // namespace tidegate::lab
