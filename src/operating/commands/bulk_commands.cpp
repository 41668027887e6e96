#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <future>
#include <nlohmann/json.hpp>

#include "base/time.h"
#include "commands/backups.h"
#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"
#include "net/fd.h"

namespace tidegate::commands {
namespace {

constexpr std::size_t kDifferencesShown = 100;

// An import or a restore. Its fields are filled in when the command is parsed.
struct Load {
  std::string file;
  bool dry_run = false;
  bool all = false;
  std::shared_ptr<WaitOptions> wait;
  std::shared_ptr<Target> target;
};

std::shared_ptr<Load> add_load_options(CLI::App& command, const std::string& about_file) {
  auto load = std::make_shared<Load>();
  command.add_option("file", load->file, about_file + ", or - for standard input")->required();
  command.add_flag("--dry-run", load->dry_run, "Show what would change, and change nothing");
  command.add_flag("--all", load->all, "Show every difference of a dry run");
  load->wait = add_wait_options(command);
  load->target = add_target_options(command);
  return load;
}

// Only the replica that runs the load knows its progress.
std::string progress_of(std::vector<ApiClient>& replicas) {
  for (ApiClient& replica : replicas) {
    const Json progress = Json::parse(replica.get("/v1/import").value_or(""), nullptr, false);
    if (!progress.contains("staged") || progress.at("phase") == "idle") continue;
    if (progress.at("phase") == "checking") return "Checking the file";
    return fmt::format("Staged {} of {} groups", cell(progress.at("staged")), cell(progress.at("groups")));
  }
  return "";
}

http::Response send_showing_progress(ApiClient& client, http::Request request) {
  std::vector<ApiClient> replicas;
  for (const std::string& endpoint : client.options().endpoints)
    replicas.push_back(or_fail(client.pinned_to(endpoint)));
  auto response =
      std::async(std::launch::async, [&] { return client.exchange(std::move(request), kBulkAttempt); });

  const bool terminal = ::isatty(STDERR_FILENO) != 0;
  while (response.wait_for(terminal ? 200ms : 1s) != std::future_status::ready) {
    const std::string progress = progress_of(replicas);
    if (!progress.empty()) remark(progress + (terminal ? "\033[K\r" : "\n"));
  }
  if (terminal) remark("\033[K");
  return or_fail(response.get());
}

[[noreturn]] void report_refusal(const Load& load, const http::Response& response) {
  if (load.target->json) print(response.body);
  const Json answer = Json::parse(response.body, nullptr, false);
  const Json::json_pointer problems("/error/problems");
  if (!answer.contains(problems)) fail(http::status_of(response));
  for (const Json& problem : answer[problems]) {
    const std::string line = problem.at("line") == 0 ? "" : ":" + cell(problem.at("line"));
    remark(fmt::format("{}{}: {}\n", load.file, line, printable(cell(problem.at("message")))));
  }
  fail(absl::InvalidArgumentError("nothing was changed"));
}

std::string counts_of(const Json& answer) {
  return fmt::format("{} created, {} changed, {} deleted, {} unchanged{}", cell(answer.at("created")),
                     cell(answer.at("changed")), cell(answer.at("deleted")), cell(answer.at("unchanged")),
                     answer.contains("outage_policy")
                         ? "; the outage policy goes back to " + printable(cell(answer["outage_policy"]))
                         : "");
}

void print_differences(const Json& answer, bool all) {
  const Json& differences = answer.at("differences");
  TextTable rows;
  for (const Json& difference : differences) {
    if (!all && rows.size() == kDifferencesShown) break;
    rows.push_back(
        {cell(difference.at("action")), cell(difference.at("group")), cell(difference.at("summary"))});
  }
  print(align_columns(rows));
  if (rows.size() < differences.size())
    print(fmt::format("and {} more; --all shows them\n", differences.size() - rows.size()));
  print(fmt::format("Dry run, so nothing was changed. Groups would be: {}.\n", counts_of(answer)));
  if (answer.contains("warning"))
    print(fmt::format("The import would be refused: {}.\n", printable(cell(answer["warning"]))));
}

// `backup` is null for an import, and if the usage is to stay as it is.
void run_load(const Load& load, http::Request request, BackupFile* backup = nullptr) {
  ApiClient client = connect(*load.target);
  request.method = "POST";
  request.query["dry_run"] = fmt::to_string(load.dry_run);
  const http::Response response = send_showing_progress(client, std::move(request));
  if (!http::status_of(response).ok()) report_refusal(load, response);

  Json answer = Json::parse(response.body);
  if (backup != nullptr && backup->has_usage())
    answer["usage"] = load.dry_run ? backup->describe_usage() : backup->restore_usage(client);
  const std::string usage = usage_in_words(answer.value("usage", Json()));
  for (const Json& column : answer.value("ignored_address_columns", Json::array())) {
    remark(fmt::format(
        "{}: the column {} is ignored, though it holds addresses. Only those under members get a cap\n",
        load.file, printable(cell(column))));
  }
  for (const Json& column : answer.value("ignored_quota_columns", Json::array())) {
    remark(
        fmt::format("{}: the column {} is ignored. Only quota, over_quota, quota_direction and quota_pool "
                    "change a quota\n",
                    load.file, printable(cell(column))));
  }
  if (load.dry_run) {
    print(load.target->json ? to_text(answer) : usage);
    if (!load.target->json) print_differences(answer, load.all);
    if (answer.contains("warning")) throw CLI::RuntimeError(1);  // As the import would.
    return;
  }
  report_rollout(
      client, *load.target, *load.wait,
      fmt::format("Saved at version {}: {}.\n{}", cell(answer.at("version")), counts_of(answer), usage),
      answer);
}

void add_import(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("import", "Create and replace groups from a CSV file, all or nothing");
  // --replace makes the region match the file in one step. Off, as a group that is missing from the file
  // loses its caps. Use it when the file is the whole truth. The gain was not measured. See "Which groups
  // come back" in journal/ceilings.md.
  const auto* replace =
      command.add_flag("--replace")->description("Also delete every group that the file does not name");
  // Lets a large clear-out through. Off, as a file that was cut short looks the same. Use it once a dry run
  // shows only the deletions that you mean. The gain was not measured. The review in
  // journal/bugs/dry-run-ignores-limits.md covers that dry run.
  const auto* allow = command.add_flag("--allow-mass-delete")
                          ->description("Let --replace delete more than a tenth of the groups");
  command.callback([replace, allow,
                    load = add_load_options(command, "A table of name,mode,ingress_cap,egress_cap,members")] {
    run_load(*load, {.path = "/v1/import",
                     .query = {{"replace", fmt::to_string(replace->as<bool>())},
                               {"allow_mass_delete", fmt::to_string(allow->as<bool>())}},
                     .headers = {{"content-type", "text/csv"}},
                     .body = read_input(load->file)});
  });
}

void add_restore(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("restore", "Put every group back as it is in a backup, and add its usage");
  // Lets the restore go ahead. Off, as it undoes acknowledged changes. Give it once a dry run has shown them.
  // The gain was not measured. See "Imports and restores" in journal/spreading-changes.md.
  const auto* consent = command.add_flag("--discard-later-changes")
                            ->description("Agree to lose every change to groups since the backup");
  // Keeps a backup's bytes out of this region's bills. Off, as a lost region's revenue would stay lost. Give
  // it when the backup's region still runs, and bills them itself. See journal/usage-in-backups.md.
  const auto* without_usage = command.add_flag("--without-usage")->description("Restore the groups alone");
  command.callback([consent, without_usage,
                    load = add_load_options(command, "What `tidegate backup` wrote")] {
    if (!load->dry_run && !consent->as<bool>()) {
      fail(absl::InvalidArgumentError(
          "a restore undoes every change to groups since the backup: see them with --dry-run, and agree with "
          "--discard-later-changes"));
    }
    BackupFile backup(load->file);
    run_load(*load,
             {.path = "/v1/restore",
              .query = {{"discard_later_changes", fmt::to_string(consent->as<bool>())}},
              .headers = {{"content-type", "application/octet-stream"}},
              .body = backup.take_groups()},
             without_usage->as<bool>() ? nullptr : &backup);
  });
}

absl::Status check_export(std::string_view bytes) {
  return bytes.starts_with("name,mode,") ? absl::OkStatus() : absl::DataLossError("it is no table of groups");
}

// A file is replaced only by a whole answer, and not by a page that a gateway shows instead.
void write_export(const Target& target, const std::string& file) {
  ApiClient client = connect(target);
  const std::string bytes = or_fail(client.call({.method = "GET", .path = "/v1/export"}, kBulkAttempt)).body;
  if (const absl::Status sound = check_export(bytes); !sound.ok())
    fail(absl::UnavailableError(fmt::format("the answer was not saved: {}", std::string(sound.message()))));
  if (is_standard_output(file)) {
    print(bytes);
    return;
  }
  if (const absl::Status written = write_private_file(file, bytes); !written.ok())
    fail(absl::DataLossError(written.message()));
  print(target.json ? to_text({{"file", file}, {"bytes", bytes.size()}})
                    : fmt::format("Wrote {} bytes to {}.\n", bytes.size(), file));
}

void add_export(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("export", "Write every group as CSV");
  const auto* file = command.add_option("file", "Where to; by default standard output")->default_str("-");
  command.callback(
      [file, target = add_target_options(command)] { write_export(*target, file->as<std::string>()); });
}

void add_backup(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Write a checksummed backup of a running region");
  const auto* file = command.add_option("file", "Where to, or - for standard output")->required();
  // Makes a backup small and quick: the usage of 30,000 busy groups takes 90 MB a day. Off, as usage is the
  // provider's revenue. Give it for a copy before a risky change. See journal/usage-in-backups.md.
  const auto* without_usage = command.add_flag("--without-usage")->description("Save the groups alone");
  command.callback([file, without_usage, target = add_target_options(command)] {
    write_backup(*target, file->as<std::string>(), without_usage->as<bool>());
  });
}

}  // namespace

void add_bulk_commands(CLI::App& app) {
  add_import(app);
  add_export(app);
  add_backup(app);
  add_restore(app);
}

}  // namespace tidegate::commands
