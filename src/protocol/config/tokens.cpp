#include "config/tokens.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/excerpt.h"

namespace tidegate {

std::string id_of(const wire::GroupToken& token) {
  constexpr std::size_t kIdBytes = 6;
  return absl::BytesToHexString(token.digest().substr(0, kIdBytes));
}

std::optional<Refusal> change_tokens(const wire::PassingChange& change, GroupTokens& tokens) {
  const std::string& revoked = change.revoke_token();
  wire::GroupTokens kept;
  for (const wire::GroupToken& token : tokens->all()) {
    const bool is_revoked = change.has_revoke_token() && (revoked.empty() || revoked == id_of(token));
    const bool has_expired = token.until_unix_ms() != 0 && token.until_unix_ms() <= change.reached_unix_ms();
    if (!is_revoked && !has_expired && token.digest() != change.add_token().digest()) *kept.add_all() = token;
  }
  if (!revoked.empty() && kept.all_size() == tokens->all_size())
    return Refusal{absl::StatusCode::kNotFound, "id",
                   fmt::format("the group has no token {}", excerpt(revoked))};
  if (change.has_add_token()) {
    wire::GroupToken& added = *kept.add_all() = change.add_token();
    if (tokens) added.set_cursor_key(tokens->all(0).cursor_key());
  }
  if (kept.all_size() > kMaxGroupTokens) {
    return Refusal{absl::StatusCode::kAborted, "tokens",
                   fmt::format("a group has at most {}; revoke one first", kMaxGroupTokens)};
  }
  tokens = GroupTokens(std::move(kept));
  return std::nullopt;
}

}  // namespace tidegate
