#include <fmt/format.h>
#include <malloc.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <span>

#include "absl/cleanup/cleanup.h"
#include "absl/container/flat_hash_map.h"
#include "admin/calls.h"
#include "admin/importer.h"
#include "admin/limits.h"
#include "admin/routes.h"
#include "admin/usage_parts.h"
#include "base/status.h"
#include "client/api_client.h"
#include "config/quota.h"
#include "config/state/identity.h"
#include "consensus/snapshots/backup.h"
#include "consensus/snapshots/backup_file.h"
#include "csv/groups_file.h"
#include "node/allocator_node.h"
#include "wire/features.h"
#include "wire/image.pb.h"

namespace tidegate::admin {
namespace {

using http::Reply;
using http::Request;

constexpr std::chrono::seconds kLongestCount{5};

// Groups that are to be loaded, from a CSV file or from a backup.
struct Load {
  std::vector<ImportRow> rows;
  std::vector<std::size_t> lines;  // Of each row. A backup has none.
  std::vector<csv::Problem> problems;
  std::vector<std::string> ignored_columns;
  std::vector<std::string> ignored_quota_columns;
  std::uint32_t kept_terms = 0;
  ImportMode mode = ImportMode::kMerge;
  bool allow_mass_delete = false;
  std::optional<ConfigVersion> backup_version;
  Level level = kFirstLevel;  // A backup's, as are the next.
  std::optional<std::uint64_t> first_serial;
  std::optional<OutagePolicy> outage_policy;
  std::shared_ptr<const wire::BackupCounts> counts;
};

absl::StatusOr<Load> read_csv(const Request& request) {
  TIDEGATE_ASSIGN(const bool replace, query_flag(request, "replace"));
  Load load{.mode = replace ? ImportMode::kReplace : ImportMode::kMerge};
  TIDEGATE_ASSIGN(load.allow_mass_delete, query_flag(request, "allow_mass_delete"));
  csv::Findings found =
      csv::for_each_group(request.body, [&load](std::size_t line, const GroupDefinition& group) {
        load.rows.push_back({group.name, group.spec()});
        load.lines.push_back(line);
      });
  load.problems = std::move(found.problems);
  load.ignored_columns = std::move(found.ignored_columns);
  load.ignored_quota_columns = std::move(found.ignored_quota_columns);
  load.kept_terms = found.kept_terms;
  if (replace && load.rows.empty() && load.problems.empty()) {
    load.problems.push_back({0, "the file has no groups, so replacing with it would delete every one"});
  }
  return load;
}

absl::StatusOr<Load> read_backup(const Request& request) {
  TIDEGATE_ASSIGN(const bool dry_run, query_flag(request, "dry_run"));
  TIDEGATE_ASSIGN(const bool consent, query_flag(request, "discard_later_changes"));
  if (!dry_run && !consent) {
    return absl::InvalidArgumentError(
        "discard_later_changes: must be true, as a restore undoes every change to groups since the backup");
  }
  const auto groups = groups_in(request.body);
  const auto image = groups.ok() ? consensus::open_backup(*groups) : groups.status();
  const auto view = image.ok() ? read_image(*image) : image.status();
  if (!view.ok()) return in_context("backup", absl::InvalidArgumentError(view.status().message()));
  std::vector<ImportRow> rows = rows_of(view->groups);
  const std::int64_t unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  for (ImportRow& row : rows) {  // What has run out must not come back, even for a moment.
    if (row.spec.passing().boost().until_unix_ms() <= unix_ms) row.spec.mutable_passing()->clear_boost();
    if (row.spec.passing().quota().until_unix_ms() <= unix_ms) row.spec.mutable_passing()->clear_quota();
  }
  return Load{.rows = std::move(rows),
              .mode = ImportMode::kReplace,
              .allow_mass_delete = true,
              .backup_version = view->version,
              .level = view->region.level,
              .first_serial = view->first_serial,
              .outage_policy = view->region.outage_policy,
              .counts = view->counts && 1000 * start_of_month(view->counts->at(), 1) > unix_ms ? view->counts
                                                                                               : nullptr};
}

// For a backup of another region, whose usage this one lacks.
void carry_counts(const wire::BackupCounts& counts, std::vector<ImportRow>& rows) {
  absl::flat_hash_map<std::uint64_t, int> places;
  for (int i = 0; i < std::min({counts.serials_size(), counts.ingress_size(), counts.egress_size()}); ++i)
    places[counts.serials(i)] = i;
  for (ImportRow& row : rows) {
    const auto place = places.find(row.serial);
    if (place == places.end()) continue;
    wire::QuotaMonth& month = *row.spec.mutable_passing()->mutable_quota();
    month.set_until_unix_ms(1000 * start_of_month(counts.at(), 1));
    month.set_carried_at(counts.at());
    month.mutable_carried()->set_ingress(counts.ingress(place->second));
    month.mutable_carried()->set_egress(counts.egress(place->second));
  }
}

void add_faults(Load& load, const ImportPreview& preview) {
  for (const auto& [row, refusal] : preview.faults) {
    load.problems.push_back(
        {load.lines.empty() ? 0 : load.lines[row], std::string(to_status(to_result(refusal)).message())});
  }
  std::ranges::sort(load.problems);
  load.problems.resize(std::min(load.problems.size(), csv::kMaxProblems));
}

// Its answer lists the first `most` problems.
wire::CommandResult refusal_of(const std::vector<csv::Problem>& problems, std::size_t most = SIZE_MAX) {
  wire::CommandResult refusal = refusal_for(absl::InvalidArgumentError(to_string(problems.front())));
  Json list = Json::array();
  for (const csv::Problem& problem : std::span(problems).first(std::min(most, problems.size())))
    list.push_back({{"line", problem.line}, {"message", problem.cause}});
  refusal.set_answer(to_text(list));
  return refusal;
}

absl::Status check_deletions(const Load& load, const ImportPreview& preview) {
  if (preview.refusal) return to_status(to_result(*preview.refusal));
  const std::size_t deleted = preview.deleted.size();
  const auto refusal =
      tidegate::check_deletions(deleted, deleted + preview.changed.size() + preview.unchanged);
  return refusal && !load.allow_mass_delete ? to_status(to_result(*refusal)) : absl::OkStatus();
}

Json describe(const Load& load, const ImportPreview& preview, bool dry_run) {
  Json json{{"dry_run", dry_run},
            {"created", preview.created.size()},
            {"changed", preview.changed.size()},
            {"deleted", preview.deleted.size()},
            {"unchanged", preview.unchanged}};
  if (load.backup_version) json["backup_version"] = *load.backup_version;
  if (!load.ignored_columns.empty()) json["ignored_address_columns"] = load.ignored_columns;
  if (!load.ignored_quota_columns.empty()) json["ignored_quota_columns"] = load.ignored_quota_columns;
  if (!dry_run) return json;
  Json& differences = json["differences"] = Json::array();
  for (const auto& [action, groups] :
       {std::pair{"delete", &preview.deleted}, {"change", &preview.changed}, {"create", &preview.created}}) {
    for (const auto& [name, summary] : *groups) {
      differences.push_back({{"action", action}, {"group", name}, {"summary", summary}});
    }
  }
  return json;
}

wire::CommandResult unchanged_at(ConfigVersion version, const std::string& answer) {
  wire::CommandResult result;
  result.set_version(version);
  result.set_answer(answer);
  return result;
}

http::Response response_to(const wire::CommandResult& result) {
  if (const absl::Status outcome = outcome_of(result); !outcome.ok()) {
    http::Response response = http::error_response(outcome);
    if (result.answer().empty()) return response;
    Json body = Json::parse(response.body);
    body["error"]["problems"] = Json::parse(result.answer());
    return json_response(body, response.status);
  }
  // Earlier releases kept no counts.
  Json answer = result.answer().empty() ? describe({}, {}, /*dry_run=*/false) : Json::parse(result.answer());
  if (result.has_counts()) {
    const wire::ImportCounts& counts = result.counts();
    answer.update({{"created", counts.created()},
                   {"changed", counts.changed()},
                   {"deleted", counts.deleted()},
                   {"unchanged", counts.unchanged()}});
  }
  answer["version"] = result.version();
  answer["replayed"] = result.replayed();
  return json_response(answer);
}

// It follows a restore's groups, under a key of its own, so that a repeat of the call completes it. Returns
// its version.
absl::StatusOr<ConfigVersion> restore_policy(OutagePolicy policy, const NodeLink& link,
                                             const Request& request) {
  TIDEGATE_ASSIGN(wire::Command command, command_for(request));
  if (!command.idempotency_key().empty()) command.mutable_idempotency_key()->append("/policy");
  command.set_outage_policy(static_cast<std::uint32_t>(policy));
  const auto start = [command](Instant now, AllocatorNode& node, const auto& finish) {
    node.submit(now, command, [finish](Instant, auto result) { finish(std::move(result)); });
  };
  if (const auto result = link.await<wire::CommandResult>(start); outcome_of(result).ok())
    return result->version();
  return absl::DeadlineExceededError(
      fmt::format("the groups are restored and saved, but the outage policy may not be: set it to {}",
                  to_string(policy)));
}

// Runs one import or restore at a time, which bounds the memory that they take.
class Loader {
 public:
  using Reader = absl::StatusOr<Load> (*)(const Request&);

  explicit Loader(std::shared_ptr<UsageParts> usage) : usage_(std::move(usage)) {}

  absl::Status load(Reader read, const NodeLink& link, const Request& request, const Reply& reply) {
    TIDEGATE_ASSIGN(const bool without_usage, query_flag(request, "without_usage"));
    std::unique_lock lock(busy_, std::try_to_lock);
    if (!lock) return absl::ResourceExhaustedError("this replica is busy with another import or restore");
    absl::StatusOr<http::Response> response = read_and_apply(read, link, request);
    if (response.ok() && response->status == 200 && !without_usage && consensus::has_usage(request.body))
      response = add_usage(*response, link, request);
    lock.unlock();  // Before the answer, which the caller's next import may follow at once.
    reply(response.ok() ? *std::move(response) : http::error_response(response.status()));
    ::malloc_trim(0);  // Or each of the threads that take turns here would keep what it once needed.
    return absl::OkStatus();
  }

  [[nodiscard]] Json progress() const {
    return {{"phase", progress_.phase.load()},
            {"groups", progress_.groups.load()},
            {"staged", progress_.staged.load()}};
  }

 private:
  absl::StatusOr<http::Response> read_and_apply(Reader read, const NodeLink& link, const Request& request) {
    const absl::Cleanup end_progress = [this] { progress_.phase = "idle"; };
    progress_.groups = progress_.staged = 0;
    progress_.phase = "checking";
    TIDEGATE_ASSIGN(Load load, read(request));
    progress_.groups = load.rows.size();
    const std::optional<OutagePolicy> policy = load.outage_policy;
    TIDEGATE_ASSIGN(http::Response response, apply(std::move(load), link, request));
    TIDEGATE_ASSIGN(const bool dry_run, query_flag(request, "dry_run"));
    if (dry_run || !policy) return response;
    Json answer = Json::parse(response.body);
    if (!answer.value("replayed", true)) {  // The policy may have changed while the groups were staged.
      const auto view = current_view(link);
      if (!view.ok() || view->region.outage_policy != *policy) answer["outage_policy"] = to_string(*policy);
    }
    if (!answer.contains("outage_policy")) return response;
    TIDEGATE_ASSIGN(answer["version"], restore_policy(*policy, link, request));
    return json_response(answer);
  }

  // A repeat of the call does this again, and so completes it.
  absl::StatusOr<http::Response> add_usage(const http::Response& groups, const NodeLink& link,
                                           const Request& request) {
    Json answer = Json::parse(groups.body);
    TIDEGATE_ASSIGN(answer["usage"], usage_->restore_all(link, request));
    return json_response(answer);
  }

  absl::StatusOr<http::Response> apply(Load load, const NodeLink& link, const Request& request) {
    TIDEGATE_ASSIGN(const bool dry_run, query_flag(request, "dry_run"));
    TIDEGATE_ASSIGN(wire::Command stamp, command_for(request));
    TIDEGATE_ASSIGN(const ConfigView view, current_view(link));
    if (!dry_run && !stamp.idempotency_key().empty()) {
      TIDEGATE_ASSIGN(const auto first, earlier_result(link, stamp.idempotency_key()));
      if (first) return response_to(*first);
    }
    if (load.level > view.region.level) {
      return absl::AbortedError(
          fmt::format("backup: it is at level {}, and the region at {}; finish the upgrade first", load.level,
                      view.region.level));
    }
    const auto has_quota = [](const ImportRow& row) { return row.spec.over_quota() != 0; };
    if (!has(view.region.level, kPassingStates) && std::ranges::any_of(load.rows, has_quota))
      return absl::AbortedError(
          fmt::format("quotas need level {}; finish the upgrade first", kPassingStates.since));
    if (has(view.region.level, kPassingStates)) {
      for (ImportRow& row : load.rows) row.spec.set_kept_terms(load.kept_terms);
    }
    // The group of an unreadable line would keep its present members, and feign overlaps with other lines.
    const bool readable = load.problems.empty();
    if (load.counts && load.first_serial != view.first_serial) carry_counts(*load.counts, load.rows);
    keep_identities(view, load.rows, load.first_serial);
    const ImportPreview preview =
        preview_import(view, load.rows, readable ? load.mode : ImportMode::kReplace);
    add_faults(load, preview);
    if (!load.problems.empty()) {
      if (dry_run || !readable) return response_to(refusal_of(load.problems));
      TIDEGATE_ASSIGN(const wire::CommandResult first,
                      save_verdict(link, std::move(stamp), refusal_of(load.problems, kProblemsKept)));
      return response_to(first.replayed() ? first : refusal_of(load.problems));
    }

    Json answer = describe(load, preview, dry_run);
    if (load.outage_policy && *load.outage_policy != view.region.outage_policy)
      answer["outage_policy"] = to_string(*load.outage_policy);
    const absl::Status allowed = check_deletions(load, preview);
    if (dry_run) {
      if (!allowed.ok()) answer["warning"] = message_of(allowed);
      answer["version"] = view.version;
      return json_response(answer);
    }
    stamp.set_answer(to_text(answer));
    if (!allowed.ok() || preview.created.size() + preview.changed.size() + preview.deleted.size() == 0) {
      wire::CommandResult verdict =
          allowed.ok() ? unchanged_at(view.version, stamp.answer()) : refusal_for(allowed);
      TIDEGATE_ASSIGN(const wire::CommandResult first,
                      save_verdict(link, std::move(stamp), std::move(verdict)));
      return response_to(first);
    }
    if (stamp.idempotency_key().empty()) stamp.set_idempotency_key(random_key());
    Import import(std::move(load.rows), load.mode, std::move(stamp), preview.plan, view.last_serial);
    if (load.backup_version) import.as_restore();
    import.count_at_switch(load.allow_mass_delete);
    TIDEGATE_ASSIGN(const wire::CommandResult first,
                    run_import(link, std::move(import), progress_, request.abandoned));
    return response_to(first);
  }

  std::shared_ptr<UsageParts> usage_;
  std::mutex busy_;
  ImportProgress progress_;
};

absl::Status export_groups(const NodeLink& link, const Request& /*request*/, const Reply& reply) {
  TIDEGATE_ASSIGN(const ConfigView view, current_view(link));
  const std::vector<GroupPtr> groups = sorted_by_name(view.groups);
  csv::ExtraColumns extra{.last_row = !groups.empty()};
  for (const GroupPtr& group : groups) extra.add_for(*group);
  std::string text = csv::groups_header(extra);
  for (const GroupPtr& group : groups)
    csv::append_group(text, definition_of(*group), extra, group == groups.back());
  reply({.content_type = "text/csv", .body = std::move(text)});
  return absl::OkStatus();
}

absl::Status back_up(const CountQuotas& count_quotas, const std::shared_ptr<UsageParts>& usage,
                     const NodeLink& link, const Request& request, const Reply& reply) {
  TIDEGATE_ASSIGN(const bool without_usage, query_flag(request, "without_usage"));
  const auto start = [](Instant now, AllocatorNode& node, const auto& finish) {
    node.backup(now, [finish](Instant, auto bytes) { finish(std::move(bytes)); });
  };
  TIDEGATE_ASSIGN(std::string bytes, link.await<std::string>(start));
  // Without the counts, as while this replica's book is out of order, a backup still has the decisions.
  const auto counts = std::make_shared<std::promise<std::string>>();
  count_quotas([counts](std::string part) { counts->set_value(std::move(part)); });
  if (auto future = counts->get_future(); future.wait_for(kLongestCount) == std::future_status::ready)
    consensus::append_to_backup(future.get(), bytes);
  http::Response backup{.content_type = "application/octet-stream", .body = std::move(bytes)};
  if (!without_usage) TIDEGATE_TRY(usage->add_to_backup(link, request, backup));
  reply(std::move(backup));
  return absl::OkStatus();
}

}  // namespace

void add_bulk_routes(http::Router& router, const NodeLink& link, CountQuotas count_quotas,
                     UsageBackups* usage_backups) {
  using enum http::Access;
  const auto add_slow = [&router](http::Route route) {
    route.timeout = kBulkAttempt;
    route.slow = true;
    router.add(std::move(route));
  };
  const auto usage = std::make_shared<UsageParts>(usage_backups);
  const auto loader = std::make_shared<Loader>(usage);
  const Action import = std::bind_front(&Loader::load, loader, &read_csv);
  const Action restore = std::bind_front(&Loader::load, loader, &read_backup);
  add_slow({"POST", "/v1/import", kWrite, handler(link, import, {"dry_run", "replace", "allow_mass_delete"}),
            kMaxBulkBodyBytes});
  add_slow({"POST", "/v1/restore", kWrite,
            handler(link, restore, {"dry_run", "discard_later_changes", "without_usage"}),
            kMaxBulkBodyBytes});
  add_slow({"GET", "/v1/export", kRead, handler(link, export_groups)});
  add_slow({"GET", "/v1/backup", kRead,
            handler(link, std::bind_front(back_up, std::move(count_quotas), usage), {"without_usage"})});
  add_slow({"GET", "/v1/backup/usage", kRead,
            handler(link, std::bind_front(&UsageParts::give, usage), {"after"})});
  add_slow({"POST", "/v1/restore/usage", kWrite, handler(link, std::bind_front(&UsageParts::take, usage)),
            consensus::kMaxUsagePartBytes});
  const Action progress = [loader](const NodeLink&, const Request&, const Reply& reply) {
    reply(json_response(loader->progress()));
    return absl::OkStatus();
  };
  router.add({"GET", "/v1/import", kRead, handler(link, progress)});
}

}  // namespace tidegate::admin
