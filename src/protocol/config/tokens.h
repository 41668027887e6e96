#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "config/boxed.h"
#include "config/state/refusal.h"
#include "wire/config.pb.h"

// The tokens that read one group. They are part of that group, so they go with it. No import or restore
// brings any, and so none that was revoked comes back. See journal/customer-tokens.md.
namespace tidegate {

inline constexpr int kMaxGroupTokens = 32;

using GroupTokens = Boxed<wire::GroupTokens>;

// What operators call it. It gives nothing of the secret away.
[[nodiscard]] std::string id_of(const wire::GroupToken& token);

// Adds one, revokes some, or drops those that have expired.
[[nodiscard]] std::optional<Refusal> change_tokens(const wire::PassingChange& change, GroupTokens& tokens);

}  // namespace tidegate
