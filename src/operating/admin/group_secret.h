#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "config/group.h"
#include "http/message.h"

// The secret of a group's token is this prefix, 48 hexadecimal digits, an underscore and the group's name.
namespace tidegate::admin {

inline constexpr std::string_view kGroupSecretPrefix = "tgc_";

// The region keeps no secret, only its random `salt` with the call's result. From that and the caller's own
// secret, a repeat of the call gets the same one on any replica.
[[nodiscard]] std::string group_secret_for(const http::Request& request, const std::string& salt);

[[nodiscard]] std::string digest_of_secret(std::string_view secret);
[[nodiscard]] std::string_view group_in_secret(std::string_view secret);

// Whether the group has a token of that digest which has not expired.
[[nodiscard]] bool accepts(const Group& group, const std::string& digest, std::int64_t unix_ms);

}  // namespace tidegate::admin
