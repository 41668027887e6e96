#include "admin/token_store.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/token_file.h"

namespace tidegate::admin {

absl::Status TokenStore::status() {
  const std::lock_guard lock(mutex_);
  follow_file();
  return *loaded_;
}

std::optional<http::Caller> TokenStore::authenticate(std::string_view secret) {
  const Digest digest = digest_of(secret);
  const std::lock_guard lock(mutex_);
  follow_file();
  const auto found = callers_.find(digest);
  return found == callers_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<http::Caller> TokenStore::callers() {
  const std::lock_guard lock(mutex_);
  follow_file();
  std::vector<http::Caller> callers;
  callers.reserve(callers_.size());
  for (const auto& [digest, caller] : callers_) callers.push_back(caller);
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
  if (!file_.changed() && loaded_) return;
  const auto tokens = load_tokens(file_.path());
  if (loaded_ && tokens.ok()) spdlog::info("read {} API tokens from {}", tokens->size(), file_.path());
  if (loaded_ && !tokens.ok())
    spdlog::warn("keeping the old API tokens: {}", std::string(tokens.status().message()));
  loaded_ = tokens.status();
  if (!tokens.ok()) return;
  callers_.clear();
  for (const Token& token : *tokens) callers_[digest_of(token.secret)] = {token.name, token.access};
}

}  // namespace tidegate::admin
