#include "admin/token_store.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "base/status.h"
#include "client/token_file.h"

namespace tidegate::admin {

TokenStore::TokenStore(const std::string& path)
    : file_(std::bind_front(load, path), path),
      follower_([this](const std::stop_token& stop) { follow_between_calls(stop); }) {}

absl::Status TokenStore::status() {
  const std::lock_guard lock(mutex_);
  follow_file();
  return file_.status();
}

std::optional<http::Caller> TokenStore::authenticate(std::string_view secret) {
  const Digest digest = digest_of(secret);
  const std::lock_guard lock(mutex_);
  follow_file();
  const auto found = file_.contents().find(digest);
  return found == file_.contents().end() ? std::nullopt : std::optional(found->second);
}

std::vector<http::Caller> TokenStore::callers() {
  const std::lock_guard lock(mutex_);
  follow_file();
  std::vector<http::Caller> callers;
  callers.reserve(file_.contents().size());
  for (const auto& [digest, caller] : file_.contents()) callers.push_back(caller);
  std::ranges::sort(callers, {}, &http::Caller::name);
  return callers;
}

TokenStore::Digest TokenStore::digest_of(std::string_view secret) {
  Digest digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const unsigned char*>(secret.data()),
                     secret.size(), nullptr, 0);
  return digest;
}

void TokenStore::follow_file() {
  if (!file_.follow()) return;
  was_in_force_ = file_.status().ok();
  if (was_in_force_) {
    spdlog::info("read {} API tokens from {}", file_.contents().size(), file_.path().string());
  } else {
    spdlog::warn("keeping the old API tokens: {}", message_of(file_.status()));
  }
}

// On a slow file system, a call goes by an earlier look, which must not be old.
void TokenStore::follow_between_calls(const std::stop_token& stop) {
  std::condition_variable_any stopped;
  for (std::unique_lock lock(mutex_);
       !stopped.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); });) {
    try {
      follow_file();
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next look tries again.
    }
  }
}

absl::StatusOr<TokenStore::Callers> TokenStore::load(const std::string& path) {
  TIDEGATE_ASSIGN(const std::vector<ApiToken> tokens, load_tokens(path));
  Callers callers;
  for (const ApiToken& token : tokens) callers[digest_of(token.secret)] = {token.name, token.access};
  return callers;
}

}  // namespace tidegate::admin
