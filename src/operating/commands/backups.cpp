#include "commands/backups.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "commands/output.h"
#include "commands/text_table.h"
#include "consensus/snapshots/backup.h"
#include "net/long_file.h"

namespace tidegate::commands {
namespace {

constexpr std::size_t kBlockBytes = std::size_t{1} << 20;

absl::Status not_saved(const absl::Status& cause) {
  return absl::UnavailableError("the answer was not saved: " + message_of(cause));
}

absl::StatusOr<std::string> get_bytes(ApiClient& client, std::string path, http::Fields query = {}) {
  TIDEGATE_ASSIGN(
      http::Response response,
      client.call({.method = "GET", .path = std::move(path), .query = std::move(query)}, kBulkAttempt));
  return std::move(response.body);
}

// Release 0.5.0 refuses the parameter.
std::string get_groups(ApiClient& client) {
  absl::StatusOr<std::string> answer = get_bytes(client, "/v1/backup", {{"without_usage", "true"}});
  if (absl::IsInvalidArgument(answer.status())) answer = get_bytes(client, "/v1/backup");
  std::string groups = or_fail(std::move(answer));
  if (const absl::Status sound = consensus::open_backup(groups).status(); !sound.ok()) fail(not_saved(sound));
  return groups;
}

// Nothing if the region has none to give. Release 0.5.0 lacks the route.
std::optional<std::string> get_first_part(ApiClient& client) {
  absl::StatusOr<std::string> part = get_bytes(client, "/v1/backup/usage");
  if (absl::IsAborted(part.status()) || absl::IsNotFound(part.status())) {
    remark(fmt::format("This backup has no usage: {}.\n", absl::IsAborted(part.status())
                                                              ? printable(message_of(part.status()))
                                                              : "the allocator's release is too old"));
    return std::nullopt;
  }
  if (!part.ok())
    fail({part.status().code(), message_of(part.status()) + "; --without-usage saves the groups alone"});
  return *std::move(part);
}

using Write = std::function<absl::Status(std::string_view)>;

// Returns the number of intervals.
absl::StatusOr<std::uint64_t> write_frames(ApiClient& client, std::string_view groups, std::string part,
                                           const Write& write) {
  consensus::BackupWriter writer;
  std::string out;
  writer.append(groups, out);
  for (std::uint64_t intervals = 0;;) {
    const absl::StatusOr<wire::UsagePart> opened = consensus::open_usage(part);
    if (!opened.ok()) return not_saved(opened.status());
    intervals += opened->intervals_size();
    writer.append(part, out);
    if (opened->next().empty()) writer.finish(out);
    TIDEGATE_TRY(write(std::exchange(out, {})));
    if (opened->next().empty()) return intervals;
    TIDEGATE_ASSIGN(part, get_bytes(client, "/v1/backup/usage", {{"after", opened->next()}}));
  }
}

[[noreturn]] void fail_to_read(const std::string& path) {
  fail(absl::InvalidArgumentError(errno_status("cannot read " + path).message()));
}

// It grows `bytes` only as far as the file goes, whatever a damaged length asks for.
void append_from(const Fd& file, const std::string& path, std::size_t most, std::string& bytes) {
  for (ssize_t count = 1; count > 0 && most > 0; most -= count) {
    const std::size_t held = bytes.size();
    bytes.resize(held + std::min(most, kBlockBytes));
    count = ::read(file.get(), bytes.data() + held, bytes.size() - held);
    if (count < 0) fail_to_read(path);
    bytes.resize(held + count);
  }
}

// A pipe cannot be read twice.
Fd spool(const Fd& pipe, const std::string& path, std::string bytes) {
  std::error_code ignored;
  std::string name = std::filesystem::temp_directory_path(ignored) / "tidegate-restore-XXXXXX";
  Fd copy(::mkostemp(name.data(), O_CLOEXEC));
  if (copy) ::unlink(name.c_str());
  while (!bytes.empty()) {
    if (!copy || !write_all(copy.get(), bytes))
      fail(absl::DataLossError(errno_status("cannot keep a copy of the backup in " + name).message()));
    bytes.clear();
    append_from(pipe, path, kBlockBytes, bytes);
  }
  return copy;
}

// Each replica keeps its own book. One that misses a part is dropped from `replicas`, and copies from the
// others at their pace.
Json post_part(ApiClient& client, std::vector<ApiClient>& replicas, std::string_view part) {
  const auto post = [part](ApiClient& to) {
    return to.call({.method = "POST",
                    .path = "/v1/restore/usage",
                    .headers = {{"content-type", "application/octet-stream"}},
                    .body = std::string(part)},
                   kBulkAttempt);
  };
  std::vector<std::future<absl::StatusOr<http::Response>>> calls;
  calls.reserve(replicas.size());
  for (ApiClient& replica : replicas)
    calls.push_back(std::async(std::launch::async, post, std::ref(replica)));
  Json best;
  std::vector<ApiClient> reached;
  for (std::size_t i = 0; i < calls.size(); ++i) {
    const absl::StatusOr<http::Response> response = calls[i].get();
    if (!response.ok()) continue;
    reached.push_back(std::move(replicas[i]));
    const Json counts = Json::parse(response->body).at("usage");
    if (best.is_null() || counts.at("added") > best.at("added")) best = counts;
  }
  replicas = std::move(reached);
  if (!best.is_null()) return best;
  const absl::StatusOr<http::Response> response = post(client);
  if (!response.ok()) fail(in_context("not all usage is restored", response.status()));
  return Json::parse(response->body).at("usage");
}

}  // namespace

bool is_standard_output(const std::string& file) {
  struct stat named{};
  struct stat output{};
  return file == "-" || (::stat(file.c_str(), &named) == 0 && ::fstat(STDOUT_FILENO, &output) == 0 &&
                         named.st_dev == output.st_dev && named.st_ino == output.st_ino);
}

// A file is replaced only by a whole backup, and not by a page that a gateway shows instead.
void write_backup(const Target& target, const std::string& file, bool without_usage) {
  ApiClient client = connect(target);
  const std::string groups = get_groups(client);
  std::optional<std::string> part = without_usage ? std::nullopt : get_first_part(client);
  std::uint64_t bytes = 0;
  std::optional<std::uint64_t> intervals;
  absl::Status filled;
  const auto fill = [&](const Write& write) {
    if (!part) return write(groups);
    TIDEGATE_ASSIGN(intervals, write_frames(client, groups, *std::move(part), write));
    return absl::OkStatus();
  };
  if (is_standard_output(file)) {
    filled = fill([](std::string_view piece) {
      print(std::string(piece));
      return absl::OkStatus();
    });
    if (!filled.ok()) fail(filled);
    return;
  }
  const absl::Status written = fill_private_file(file, [&](int fd) {
    return filled = fill([&](std::string_view piece) {
             bytes += piece.size();
             if (write_all(fd, piece)) return absl::OkStatus();
             return absl::DataLossError(errno_status("cannot write " + file).message());
           });
  });
  if (!written.ok()) fail(filled.ok() ? absl::DataLossError(written.message()) : filled);
  Json answer{{"file", file}, {"bytes", bytes}};
  if (intervals) answer["usage"] = {{"intervals", *intervals}};
  print(target.json ? to_text(answer)
                    : fmt::format("Wrote {} bytes to {}.\n{}", bytes, file,
                                  usage_in_words(answer.value("usage", Json()))));
}

BackupFile::BackupFile(const std::string& path)
    : path_(path), file_(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_) fail_to_read(path);
  start_ = ::lseek(file_.get(), 0, SEEK_CUR);
  append_from(file_, path, consensus::kBackupPrefixBytes, groups_);
  if (!consensus::has_usage(groups_)) {
    append_from(file_, path, SIZE_MAX, groups_);
    return;
  }
  if (start_ < 0) {
    file_ = spool(file_, path, groups_);
    start_ = 0;
  }
  usage_ = or_fail(consensus::check_backup(reader()));
  groups_ = or_fail(reader().next());
}

consensus::BackupReader BackupFile::reader() {
  if (::lseek(file_.get(), start_, SEEK_SET) < 0) fail_to_read(path_);
  return consensus::BackupReader([this](std::size_t bytes) -> std::string_view {
    block_.clear();
    append_from(file_, path_, bytes, block_);
    return block_;
  });
}

Json BackupFile::describe_usage() const {
  return {{"intervals", usage_->intervals}, {"whole", usage_->is_whole}};
}

Json BackupFile::restore_usage(ApiClient& client) {
  Json sums = describe_usage();
  std::vector<ApiClient> replicas;
  for (const std::string& endpoint : client.options().endpoints) {
    ClientOptions options = client.options();
    options.endpoints = {endpoint};
    options.patience = {};
    replicas.push_back(or_fail(ApiClient::create(std::move(options))));
  }
  consensus::BackupReader frames = reader();
  or_fail(frames.next());
  for (auto part = or_fail(frames.next()); !part.empty(); part = or_fail(frames.next())) {
    const Json counts = post_part(client, replicas, part);
    for (const char* name : {"added", "left_out"})
      sums[name] = sums.value(name, std::uint64_t{0}) + counts.at(name).get<std::uint64_t>();
  }
  return sums;
}

std::string usage_in_words(const Json& usage) {
  if (usage.is_null()) return "";
  std::string words = fmt::format("Intervals of usage: {}", cell(usage.at("intervals")));
  if (usage.contains("added")) words += fmt::format(", of which {} added to the bills", cell(usage["added"]));
  if (usage.value("left_out", 0) > 0)
    words += fmt::format(", and {} left out; see docs/usage.md", cell(usage["left_out"]));
  return words + (usage.value("whole", true) ? ".\n" : ". The backup lacks the older ones.\n");
}

}  // namespace tidegate::commands
