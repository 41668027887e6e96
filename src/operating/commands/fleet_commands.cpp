#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <thread>

#include "base/excerpt.h"
#include "base/node_id.h"
#include "base/status.h"
#include "base/time.h"
#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"
#include "net/fd.h"

namespace tidegate::commands {
namespace {

constexpr std::string_view kActive = "active";
constexpr std::string_view kCordoned = "cordoned";
constexpr std::string_view kRemoved = "removed";
constexpr std::string_view kUnknown = "unknown";

// A replica holds a change of replicas back until the one before has settled.
constexpr auto kStepAttempt = 8s;

constexpr auto kDeadAfter = 1s;
constexpr auto kLongestElection = 5s;

// Each refusal takes a place among the idempotency keys, and a step may be refused for hours.
constexpr auto kFirstRetryGap = 250ms;
constexpr auto kLongestRetryGap = 8'000ms;

// Filled in when the command is parsed.
struct Arguments {
  std::string node;
  std::string old_node;
  std::string address;
  std::string zone;
  std::vector<std::string> servers;
  std::string keys_to;
  bool all = false;
  bool unlisted = false;
  bool powered_off = false;
  bool wait = false;
  double idle_s = 2;
  double wait_s = 60;
  std::shared_ptr<Target> target;
};

NodeId node_named(const std::string& name) {
  const auto id = parse_node_id(name);
  if (!id) fail(absl::InvalidArgumentError(excerpt(name) + " is not a node's name, such as s3 or a1"));
  return *id;
}

NodeId server_only(NodeId id) {
  if (id.role != Role::kServer) fail(absl::InvalidArgumentError("name a server, such as s3"));
  return id;
}

std::string collection_of(NodeId id) { return id.role == Role::kServer ? "servers" : "allocators"; }

std::string path_of(NodeId id) { return fmt::format("/v1/{}/{}", collection_of(id), to_string(id)); }

std::string key_path_of(NodeId id) { return path_of(server_only(id)) + "/key"; }

// Null if the node is not in the region.
Json entry_of(const Json& status, NodeId id) {
  for (const Json& entry : status.at(collection_of(id))) {
    if (entry.at("id") == to_string(id)) return entry;
  }
  return nullptr;
}

// Whether a node in that state gets to the goal without another change.
bool is_on_the_way(std::string_view state, std::string_view goal) {
  if (state == kUnknown) return true;
  return goal == kRemoved ? state == "leaving" || state == "draining" || state == "drained"
                          : state == "joining";
}

// Takes steps, and sees each through before the next.
class FleetChange {
 public:
  explicit FleetChange(const Arguments& arguments)
      : arguments_(arguments), client_(connect(*arguments.target)) {}

  void add(NodeId id) {
    is_adding_ = true;
    const bool needs_key = !arguments_.keys_to.empty();  // It cannot be running yet.
    if (needs_key)
      print_unless_json(fmt::format("Wrote {}. Start {} with it.\n", save_key(id), to_string(id)));
    if (step(id, adding(id), kActive) == kActive && id.role == Role::kServer && !needs_key) await_ready(id);
  }

  void save_keys() {
    std::vector<std::string> names = arguments_.servers;
    if (arguments_.all) {
      const Json status = get_json(client_, "/v1/status");
      for (const Json& server : status.at("servers")) names.push_back(server.at("id"));
    }
    if (names.empty()) fail(absl::InvalidArgumentError("name the servers, or give --all"));
    Json files = Json::array();
    for (const std::string& name : names) {
      files.push_back(save_key(node_named(name)));
      print_unless_json(fmt::format("Wrote {}.\n", cell(files.back())));
    }
    if (arguments_.target->json) print(to_text({{"files", files}}));
  }

  void revoke(NodeId id) {
    if (!arguments_.unlisted && entry_of(get_json(client_, "/v1/status"), server_only(id)).is_null())
      fail(absl::NotFoundError(to_string(id) + " is not in the roster; if you mean it, add --unlisted"));
    const Json saved = Json::parse(or_fail(send({.method = "DELETE", .path = key_path_of(id)})).body);
    print(arguments_.target->json ? to_text({{"id", to_string(id)}, {"version", saved.at("version")}})
                                  : fmt::format("Saved at version {}. If {} has the cluster key, rotate that "
                                                "too, as it cannot be revoked.\n",
                                                cell(saved.at("version")), to_string(id)));
  }

  void remove(NodeId id) { step(id, removing(id), kRemoved); }

  void cordon(NodeId id) {
    step(server_only(id), {.method = "PUT", .path = path_of(id) + "/cordon"}, kCordoned);
    if (arguments_.wait) await_idle(id);
  }

  void uncordon(NodeId id) {
    step(server_only(id), {.method = "DELETE", .path = path_of(id) + "/cordon"}, kActive);
    await_ready(id);
  }

  // A dead replica goes first, as it only raises the majority. A live one stays until the new one can vote.
  void replace(NodeId old_id, NodeId new_id) {
    if (old_id.role != Role::kAllocator || new_id.role != Role::kAllocator || old_id == new_id) {
      fail(absl::InvalidArgumentError("name two different allocators, such as a2 and a3"));
    }
    if (entry_of(get_json(client_, "/v1/status"), old_id).is_null())
      fail(absl::NotFoundError(to_string(old_id) + " is not an allocator of this region"));
    bool alive = is_alive(old_id);
    auto saved = send(alive ? adding(new_id) : removing(old_id));
    // One that has only just died still looked healthy.
    if (alive && absl::IsAborted(saved.status()) && !is_alive(old_id)) {
      alive = false;
      saved = send(removing(old_id));
    }
    left_to_do_ = alive ? "remove " + to_string(old_id)
                        : fmt::format("add {} {}{}", to_string(new_id), arguments_.address,
                                      arguments_.zone.empty() ? "" : " --zone " + arguments_.zone);
    try {
      see_through(alive ? new_id : old_id, or_fail(std::move(saved)), alive ? kActive : kRemoved);
    } catch (const CLI::RuntimeError&) {
      if (saved_version_ != 0)
        remark(
            fmt::format("tidegate: once that is complete, finish with `tidegate fleet {}`.\n", left_to_do_));
      throw;
    }
    saved_step_ = alive ? to_string(new_id) + " was added" : to_string(old_id) + " was removed";
    alive ? remove(old_id) : add(new_id);
  }

 private:
  // Returns the file's name.
  std::string save_key(NodeId id) {
    const std::string key = get_json(client_, key_path_of(id)).at("key");
    const std::filesystem::path folder = arguments_.keys_to;
    const std::filesystem::path file = folder / (to_string(id) + ".key");
    absl::Status written = make_private_directory(folder);
    if (written.ok()) written = write_private_file(file, key);
    if (!written.ok()) fail(written);
    return file;
  }

  void print_unless_json(const std::string& text) const {
    if (!arguments_.target->json) print(text);
  }

  [[nodiscard]] http::Request adding(NodeId id) const {
    Json body = {{"address", arguments_.address}};
    if (!arguments_.zone.empty()) body["zone"] = arguments_.zone;
    return {.method = "PUT", .path = path_of(id), .body = to_text(body)};
  }

  [[nodiscard]] http::Request removing(NodeId id) const {
    http::Request request{.method = "DELETE", .path = path_of(id)};
    if (arguments_.powered_off) request.query["powered_off"] = "true";
    return request;
  }

  // During an election nobody is healthy, so an allocator is dead only once a leader has missed it for a
  // while.
  bool is_alive(NodeId id) {
    bool healthy = false;
    std::optional<std::chrono::steady_clock::time_point> missed_since;
    watch_status(
        [&](const Json& status) {
          const Json entry = entry_of(status, id);
          healthy = entry.is_object() && entry.at("healthy") == true;
          const auto now = std::chrono::steady_clock::now();
          const auto is_healthy = [](const Json& allocator) { return allocator.at("healthy") == true; };
          if (std::ranges::none_of(status.at("allocators"), is_healthy)) return false;
          if (!missed_since) missed_since = now;
          return healthy || now >= *missed_since + kDeadAfter;
        },
        kLongestElection);
    return healthy;
  }

  absl::StatusOr<http::Response> send(const http::Request& request) {
    return client_.call(request, kStepAttempt);
  }

  // These return the state that the node has come to.
  std::string step(NodeId id, const http::Request& request, std::string_view goal) {
    return see_through(id, saved_step_.empty() ? or_fail(send(request)) : insist(request), goal);
  }

  std::string see_through(NodeId id, const http::Response& saved, std::string_view goal) {
    const std::uint64_t version = Json::parse(saved.body).at("version");
    saved_version_ = version;
    const bool json = arguments_.target->json;
    if (!json) print(fmt::format("Saved at version {}.\n", version));
    const std::string state = follow(id, version, goal);
    if (json) print(to_text({{"id", to_string(id)}, {"version", version}, {"state", state}}));
    if (state == goal || (is_adding_ && state == kCordoned)) return state;
    if (!is_on_the_way(state, goal)) {
      remark(fmt::format("tidegate: {} is {}, as another change has taken the place of this one\n",
                         to_string(id), state));
      saved_version_ = 0;
      if (saved_step_.empty()) throw CLI::RuntimeError(1);
      remark(fmt::format("tidegate: {} before that.\n", saved_step_));
      still_pending();
    }
    remark(fmt::format("tidegate: {} is not {} yet, and the change goes on. {}\n", to_string(id), goal,
                       advice(id, goal)));
    still_pending();
  }

  // For the second half of a replacement, which may have to wait for a copy of the usage records.
  http::Response insist(http::Request request) {
    const auto deadline = std::chrono::steady_clock::now() + from_seconds(arguments_.wait_s);
    for (auto gap = kFirstRetryGap;; gap = std::min(2 * gap, kLongestRetryGap)) {
      request.headers.try_emplace("idempotency-key", random_key());
      auto response = send(request);
      if (response.ok()) return *std::move(response);
      const absl::Status& error = response.status();
      const bool refused = absl::IsAborted(error) || absl::IsFailedPrecondition(error);
      if (refused) request.headers.erase("idempotency-key");  // It would get the same refusal.
      if ((refused || absl::IsUnavailable(error)) && std::chrono::steady_clock::now() < deadline) {
        std::this_thread::sleep_until(std::min(deadline, std::chrono::steady_clock::now() + gap));
        continue;
      }
      remark(fmt::format("tidegate: {}, but the next step failed: {}. Finish with `tidegate fleet {}`.\n",
                         saved_step_, printable(message_of(error)), left_to_do_));
      still_pending();
    }
  }

  // A server's word from before this cordon, or from before it fell silent, says nothing of its traffic now.
  void await_idle(NodeId id) {
    bool idle = false;
    watch_status([&](const Json& status) {
      const Json entry = entry_of(status, id);
      idle = entry.is_object() && entry.at("state") == kCordoned && entry.at("lease") != "silent" &&
             entry.at("lease") != "unknown" && entry.at("applied_version") >= saved_version_ &&
             entry.at("idle_ms") >= 1000 * arguments_.idle_s;
      return idle;
    });
    if (!idle) {
      remark(fmt::format(
          "tidegate: {} still gets packets, or is silent. It stays cordoned. Check that the routers "
          "probe its /readyz.\n",
          to_string(id)));
      still_pending();
    }
    if (!arguments_.target->json)
      print(fmt::format("{} has had no packet for {} s.\n", to_string(id), arguments_.idle_s));
  }

  // A server becomes active on the others' word, whether or not it runs.
  void await_ready(NodeId id) {
    Json entry;
    watch_status([&](const Json& status) {
      entry = entry_of(status, id);
      return entry.is_object() && (entry.at("ready") == true || entry.at("last_heard_ms").is_null());
    });
    if (entry.is_object() && entry.at("ready") == true) {
      if (!arguments_.target->json) print(fmt::format("{} is ready for traffic.\n", to_string(id)));
      return;
    }
    if (entry.is_object() && entry.at("last_heard_ms").is_null()) {
      remark(fmt::format(
          "tidegate: {0} has not been heard from, and counts as dead until it is. If it runs, it may "
          "still be loading its table. Otherwise start it, or take it out with "
          "`tidegate fleet remove {0} --powered-off`.\n",
          to_string(id)));
    } else {
      remark(
          fmt::format("tidegate: {} is not ready for traffic yet. {}\n", to_string(id), advice(id, kActive)));
    }
    still_pending();
  }

  // Returns the node's state once it is no longer on the way to `goal`, or when the time is up.
  std::string follow(NodeId id, std::uint64_t version, std::string_view goal) {
    std::string state(kUnknown);
    watch_status([&](const Json& status) {
      if (status.at("version") < version) return false;
      const Json entry = entry_of(status, id);
      const std::string seen = entry.is_null() ? std::string(kRemoved) : cell(entry.at("state"));
      if (seen != state && !arguments_.target->json) print(fmt::format("{} is {}.\n", to_string(id), seen));
      state = seen;
      return !is_on_the_way(state, goal);
    });
    return state;
  }

  // Until `enough` says so, or the time is up.
  void watch_status(const std::function<bool(const Json&)>& enough, std::optional<Duration> time = {}) {
    const auto deadline = std::chrono::steady_clock::now() + time.value_or(from_seconds(arguments_.wait_s));
    for (;; std::this_thread::sleep_for(50ms)) {
      const Json status = Json::parse(client_.get("/v1/status").value_or(""), nullptr, false);
      if ((status.contains("allocators") && enough(status)) || std::chrono::steady_clock::now() >= deadline)
        return;
      client_.prefer_next();  // A replica that has been removed hears no more news.
    }
  }

  static std::string advice(NodeId id, std::string_view goal) {
    if (id.role == Role::kAllocator && goal == kActive) {
      return fmt::format(
          "It must run, and reach the servers that will need it: `tidegate status` names those that it "
          "misses. "
          "Or call the change off with `tidegate fleet remove {}`.",
          to_string(id));
    }
    if (id.role == Role::kServer && goal == kRemoved)
      return "If its machine is off for good, repeat with --powered-off.";
    return "`tidegate status` shows what holds it up.";
  }

  const Arguments& arguments_;
  ApiClient client_;
  bool is_adding_ = false;           // A cordon does not undo that.
  std::uint64_t saved_version_ = 0;  // Of the last step.

  // Of a replacement: the command that makes its second half, and its first half once that is complete.
  std::string left_to_do_;
  std::string saved_step_;
};

void add_common_options(CLI::App& command, Arguments& arguments) {
  add_wait_timeout(command, arguments.wait_s);
  arguments.target = add_target_options(command);
}

// Removes a node that can no longer confirm its stop. Off, as a server that is only cut off may still
// forward, past the cap. Use it once the node's power or traffic is cut. The gain was not measured. See
// journal/bugs/unheard-run-leaves-no-gap.md for what it does to bills.
void add_powered_off(CLI::App& command, Arguments& arguments) {
  command.add_flag("--powered-off", arguments.powered_off,
                   "Declare that a silent node is off and will not return");
}

void add_add(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("add", "Add a server or an allocator");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("node", arguments->node, "Its name, such as s96 or a3")->required();
  command.add_option("address", arguments->address, "Its control port")->type_name("HOST:PORT")->required();
  command.add_option("--zone", arguments->zone, "Its failure domain");
  command.add_option("--keys-to", arguments->keys_to, "Write a server's own key there, as NAME.key")
      ->type_name("FOLDER");
  add_common_options(command, *arguments);
  command.callback([arguments] { FleetChange(*arguments).add(node_named(arguments->node)); });
}

void add_keys(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("keys", "Write servers' own keys, each to a file NAME.key");
  const auto arguments = std::make_shared<Arguments>();
  CLI::Option* const servers = command.add_option("servers", arguments->servers, "Such as s0 s3");
  command.add_flag("--all", arguments->all, "Every server in the roster")->excludes(servers);
  command.add_option("--keys-to", arguments->keys_to, "Where the files go")->type_name("FOLDER")->required();
  arguments->target = add_target_options(command);
  command.callback([arguments] { FleetChange(*arguments).save_keys(); });
}

void add_revoke(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("revoke", "Cut off whoever has a server's own key, at once");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("node", arguments->node, "Its name")->required();
  command.add_flag("--unlisted", arguments->unlisted, "Although it is not in the roster");
  arguments->target = add_target_options(command);
  command.callback([arguments] { FleetChange(*arguments).revoke(node_named(arguments->node)); });
}

void add_remove(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("remove", "Drain a server and remove it, or remove an allocator");
  command.alias("drain");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("node", arguments->node, "Its name")->required();
  add_powered_off(command, *arguments);
  add_common_options(command, *arguments);
  command.callback([arguments] { FleetChange(*arguments).remove(node_named(arguments->node)); });
}

void add_cordon(CLI::App& fleet) {
  CLI::App& command =
      *fleet.add_subcommand("cordon", "Make a server fail its readiness check while it goes on forwarding");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("node", arguments->node, "Its name")->required();
  // Tells a script when the server can stop without losing a packet. Off, as it blocks for --idle at least.
  // Use it before a restart. The gain was not measured. See "Draining" in journal/ordinary-network.md.
  CLI::Option* wait = command.add_flag("--wait", arguments->wait, "Return once its traffic has left");
  command
      .add_option("--idle", arguments->idle_s,
                  "Traffic has left once no packet has come for this long (default 2)")
      ->type_name("SECONDS")
      ->check(CLI::Range(0.1, 3600.0).description(""))
      ->needs(wait);
  add_common_options(command, *arguments);
  command.callback([arguments] { FleetChange(*arguments).cordon(node_named(arguments->node)); });
}

void add_uncordon(CLI::App& fleet) {
  CLI::App& command = *fleet.add_subcommand("uncordon", "Let a cordoned server be ready again");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("node", arguments->node, "Its name")->required();
  add_common_options(command, *arguments);
  command.callback([arguments] { FleetChange(*arguments).uncordon(node_named(arguments->node)); });
}

void add_replace(CLI::App& fleet) {
  CLI::App& command =
      *fleet.add_subcommand("replace", "Replace an allocator, in the order that keeps a majority");
  const auto arguments = std::make_shared<Arguments>();
  command.add_option("old", arguments->old_node, "The allocator that goes")->required();
  command.add_option("new", arguments->node, "The one that comes, already started")->required();
  command.add_option("address", arguments->address, "The new one's control port")
      ->type_name("HOST:PORT")
      ->required();
  command.add_option("--zone", arguments->zone, "The new one's failure domain");
  add_powered_off(command, *arguments);
  add_common_options(command, *arguments);
  command.callback([arguments] {
    FleetChange(*arguments).replace(node_named(arguments->old_node), node_named(arguments->node));
  });
}

}  // namespace

void add_fleet_commands(CLI::App& app) {
  CLI::App& fleet =
      *app.add_subcommand(
              "fleet", "Add, cordon, drain, remove and replace nodes, and set their keys, zones and limits")
           ->require_subcommand(1);
  add_add(fleet);
  add_cordon(fleet);
  add_uncordon(fleet);
  add_remove(fleet);
  add_replace(fleet);
  add_keys(fleet);
  add_revoke(fleet);
  add_limits_commands(fleet);
}

}  // namespace tidegate::commands
