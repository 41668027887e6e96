#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "csv/group_definition.h"
#include "http/connection.h"

namespace tidegate {

// How long one replica gets for an import, an export, a backup or a restore. Crowded servers slow an import.
inline constexpr std::chrono::minutes kBulkAttempt{60};

struct ClientOptions {
  std::vector<std::string> endpoints;  // One URL for each replica.
  std::string token;
  http::ConnectionOptions connection;
  std::chrono::milliseconds patience{10'000};  // A call starts no new attempt after this long.
  std::chrono::milliseconds attempt{3'000};    // How long one replica gets to answer an ordinary call.
  std::function<void()> on_saved;              // Is called whenever a write has succeeded.
};

// The endpoints and the token in DIR/cluster.json.
[[nodiscard]] absl::StatusOr<ClientOptions> local_cluster_options(const std::string& dir);

// Fields that are not set stay as they are.
struct GroupEdit {
  std::optional<Mode> mode;
  std::optional<bool> shadow;
  std::optional<Rate> ingress_cap;
  std::optional<Rate> egress_cap;
  std::vector<Prefix> add;
  std::vector<Prefix> remove;
  std::vector<Prefix> move;  // These leave whichever groups hold them, in the same change.
  std::vector<Prefix> remove_ceilings;
  std::vector<Ceiling> set_ceilings;  // A cap of zero stays as it is, or is unlimited in a new ceiling.
  std::optional<bool> is_protected;
  std::vector<Prefix> remove_minimums;
  std::vector<Minimum> set_minimums;  // A rate of zero stays as it is.
  std::optional<QuotaDirection> quota_direction;
  std::optional<std::uint64_t> quota;  // Zero removes it, as an empty name leaves the pool.
  std::optional<Rate> over_quota;
  std::optional<std::string> quota_pool;
};

// An idempotency key that no other call has.
[[nodiscard]] std::string random_key();

struct WriteOptions {
  std::optional<std::uint64_t> if_version;  // Zero: the group must not exist.
  std::string idempotency_key;              // Drawn at random if empty. Give one to retry across calls.
};

struct StoredGroup {
  GroupDefinition definition;
  std::uint64_t version = 0;
};

// How far a saved version has got.
struct Rollout {
  std::size_t servers = 0;
  std::vector<std::string> stragglers;  // The servers that are not known to have applied it.
  bool is_binding = false;              // There is none, and enough servers have it on their disks.
};

// A blocking client of a region's API, for one thread at a time. It moves on to the next replica when one
// does not answer, and a write that it repeats is applied once. After Unavailable, a write may or may not be
// saved.
class ApiClient {
 public:
  [[nodiscard]] static absl::StatusOr<ApiClient> create(ClientOptions options);

  // Writes return the version at which they were saved.
  absl::StatusOr<std::uint64_t> put_group(const GroupDefinition& group, const WriteOptions& options = {});
  absl::StatusOr<std::uint64_t> edit_group(std::string_view name, const GroupEdit& edit,
                                           const WriteOptions& options = {});
  absl::StatusOr<std::uint64_t> delete_group(std::string_view name, const WriteOptions& options = {});

  // For a group's `boost` or `suspension`.
  absl::StatusOr<std::uint64_t> write_state(std::string method, std::string_view name, std::string_view state,
                                            std::string body, const WriteOptions& options = {});

  // False if the last of those found all as it asks, and so returned the version that the group had.
  [[nodiscard]] bool last_write_changed() const { return last_write_changed_; }

  // Creates or replaces any number of groups, all or nothing.
  absl::StatusOr<std::uint64_t> load_groups(std::span<const GroupDefinition> groups);

  absl::StatusOr<StoredGroup> get_group(std::string_view name);
  absl::StatusOr<Rollout> rollout(std::uint64_t version);

  // Returns as soon as the version is binding, or else how things stand when the time is up.
  absl::StatusOr<Rollout> wait_until_applied(std::uint64_t version, std::chrono::milliseconds timeout);

  // The body of the answer to a GET, such as the JSON of /v1/status.
  absl::StatusOr<std::string> get(std::string path, http::Fields query = {});

  // Any call. An answer that is not 2xx becomes an error. `attempt` replaces the option, for a long call.
  // Such a call leaves a replica that has shown no sign of life for the longer of the two options.
  absl::StatusOr<http::Response> call(http::Request request,
                                      std::optional<std::chrono::milliseconds> attempt = std::nullopt);

  // As call(), but a refusal that a retry would not mend is returned as it came.
  absl::StatusOr<http::Response> exchange(http::Request request,
                                          std::optional<std::chrono::milliseconds> attempt = std::nullopt);

  // A client that tries one endpoint once, and briefly: for what each replica knows only of itself.
  [[nodiscard]] absl::StatusOr<ApiClient> pinned_to(const std::string& endpoint) const;

  // Moves on to a replica that says at once that it is ready, if there is one. A frozen or cut-off replica
  // otherwise costs the next call a whole attempt.
  void prefer_ready();

  // The next call starts at another replica than the one that answered last.
  void prefer_next() { current_ = (current_ + 1) % connections_.size(); }

  [[nodiscard]] const ClientOptions& options() const { return options_; }

 private:
  ApiClient() = default;

  [[nodiscard]] absl::StatusOr<std::uint64_t> version_in(const absl::StatusOr<http::Response>& response);

  [[nodiscard]] absl::StatusOr<http::Response> send_while_alive(http::Request& request,
                                                                std::chrono::milliseconds attempt);

  ClientOptions options_;
  std::vector<std::unique_ptr<http::Connection>> connections_;  // By endpoint.
  std::size_t current_ = 0;                                     // The one that answered last.
  bool last_write_changed_ = true;
};

}  // namespace tidegate
