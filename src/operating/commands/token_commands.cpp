#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "client/token_file.h"
#include "commands/families.h"
#include "commands/output.h"
#include "commands/text_table.h"
#include "net/fd.h"
#include "net/secrets.h"

namespace tidegate::commands {
namespace {

// Keeps other commands from changing the file between this one's reading and writing. It locks the folder, as
// the file itself is replaced.
Fd lock_folder_of(const std::string& file) {
  const std::filesystem::path folder =
      std::filesystem::weakly_canonical(std::filesystem::absolute(file)).parent_path();
  Fd lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock) std::ignore = TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX));  // Not every file system can.
  return lock;
}

// Refuses to write a file that an allocator would not take. One that could read the old file must be able to
// read the new one, or it would keep the old tokens.
void store(const std::string& file, const std::vector<ApiToken>& tokens) {
  if (tokens.empty()) fail(absl::InvalidArgumentError("that is the file's last token; add another first"));
  const std::string text = write_tokens(tokens, read_small_file(file).value_or(""));
  if (or_fail(parse_tokens(text)).size() != tokens.size())
    fail(absl::InvalidArgumentError("a name must not start with #"));
  const absl::Status written = write_private_file(file, text, Others::kReadAsBefore);
  // It is in place even if only the sync of its folder has failed.
  if (written.ok() || read_small_file(file).value_or("") == text) note_saved();
  if (!written.ok()) fail(written);
}

void add_add(CLI::App& parent) {
  CLI::App& command =
      *parent.add_subcommand("add", "Add a token to an allocator's token file, and print its secret");
  const auto* file = command.add_option("file", "The token file; created if it is missing")->required();
  const auto* name = command.add_option("name", "Who holds it, for the record of changes")->required();
  const auto* access =
      command.add_option("access", "What it may do")->required()->check(CLI::IsMember({"read", "write"}));
  command.callback([=] {
    const auto path = file->as<std::string>();
    const Fd lock = lock_folder_of(path);
    auto tokens = std::filesystem::exists(path) ? or_fail(load_tokens(path)) : std::vector<ApiToken>{};
    const ApiToken token{name->as<std::string>(),
                         access->as<std::string>() == "read" ? http::Access::kRead : http::Access::kWrite,
                         random_secret()};
    if (std::ranges::count(tokens, token.name, &ApiToken::name) > 0) {
      fail(absl::AlreadyExistsError(fmt::format("{} already has a token named {}", path, token.name)));
    }
    tokens.push_back(token);
    store(path, tokens);
    print(token.secret + "\n");
  });
}

void add_remove(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("remove", "Remove a token from an allocator's token file");
  const auto* file = command.add_option("file", "The token file")->required();
  const auto* name = command.add_option("name", "The token's name")->required();
  command.callback([=] {
    const auto path = file->as<std::string>();
    const Fd lock = lock_folder_of(path);
    auto tokens = or_fail(load_tokens(path));
    if (std::erase_if(tokens,
                      [name](const ApiToken& token) { return token.name == name->as<std::string>(); }) == 0) {
      fail(absl::NotFoundError(fmt::format("{} has no token named {}", path, name->as<std::string>())));
    }
    store(path, tokens);
  });
}

Json tokens_by_endpoint(const ApiClient& client) {
  Json replicas = Json::object();
  for (const std::string& endpoint : client.options().endpoints) {
    const auto answer = or_fail(client.pinned_to(endpoint)).get("/v1/tokens");
    replicas[endpoint] =
        answer.ok() ? Json::parse(*answer)
                    : Json{{"tokens", Json::array()}, {"problem", std::string(answer.status().message())}};
  }
  return replicas;
}

void add_list(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("list", "Show which tokens each allocator accepts");
  command.callback([target = add_target_options(command)] {
    const Json replicas = tokens_by_endpoint(connect(*target));
    TextTable rows{{"ENDPOINT", "TOKEN", "ACCESS"}};
    bool all_well = true;
    for (const auto& [endpoint, replica] : replicas.items()) {
      for (const Json& token : replica.at("tokens"))
        rows.push_back({endpoint, cell(token.at("name")), cell(token.at("access"))});
      if (replica.at("problem").is_null()) continue;
      rows.push_back({endpoint, "?", cell(replica.at("problem"))});
      all_well = false;
    }
    print(target->json ? to_text(replicas) : align_columns(rows));
    if (!all_well) throw CLI::RuntimeError(1);
  });
}

}  // namespace

void add_token_commands(CLI::App& app) {
  CLI::App& token = *app.add_subcommand("token", "Add, remove and list API tokens")->require_subcommand(1);
  add_add(token);
  add_remove(token);
  add_list(token);
}

}  // namespace tidegate::commands
