#include "admin/token_store.h"

#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/status.h"
#include "client/token_file.h"

namespace tidegate::admin {

absl::Status TokenStore::status() {
  const std::lock_guard lock(mutex_);
  follow_file();
  return file_.status();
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
  const bool first = callers_.empty();
  const std::optional<absl::Status> news = file_.follow([this] { return load(); });
  was_in_force_ = file_.status().ok();
  if (first || !news) return;
  if (news->ok()) {
    spdlog::info("read {} API tokens from {}", callers_.size(), file_.path().string());
  } else {
    spdlog::warn("keeping the old API tokens: {}", message_of(*news));
  }
}

absl::Status TokenStore::load() {
  TIDEGATE_ASSIGN(const std::vector<Token> tokens, load_tokens(file_.path()));
  std::map<Digest, http::Caller> callers;
  for (const Token& token : tokens) callers[digest_of(token.secret)] = {token.name, token.access};
  callers_ = std::move(callers);
  return absl::OkStatus();
}

}  // namespace tidegate::admin
