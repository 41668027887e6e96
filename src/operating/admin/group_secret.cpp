#include "admin/group_secret.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "http/server.h"

namespace tidegate::admin {
namespace {

constexpr std::size_t kSecretBytes = 24;

}  // namespace

std::string group_secret_for(const http::Request& request, const std::string& salt) {
  const std::string seed = fmt::format("group token\n{}\n{}", salt, http::bearer_token(request).value_or(""));
  return fmt::format("{}{}_{}", kGroupSecretPrefix, absl::BytesToHexString(digest_of_secret(seed)),
                     request.path_parameters.at("name"));
}

std::string digest_of_secret(std::string_view secret) {
  std::string digest(kSecretBytes, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), digest.size(),
                     reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), nullptr, 0);
  return digest;
}

std::string_view group_in_secret(std::string_view secret) {
  return secret.substr(std::min(secret.size(), kGroupSecretPrefix.size() + 2 * kSecretBytes + 1));
}

bool accepts(const Group& group, const std::string& digest, std::int64_t unix_ms) {
  return std::ranges::any_of(group.tokens->all(), [&](const wire::GroupToken& token) {
    return token.digest() == digest && (token.until_unix_ms() == 0 || unix_ms < token.until_unix_ms());
  });
}

}  // namespace tidegate::admin
