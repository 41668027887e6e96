#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/node_id.h"
#include "net/keyring.h"

// How a connection opens in the clear, below level 3.
//
// Anybody who has seen a frame can repeat it, and so a connection's greeting too. The listener therefore
// answers a greeting with random bytes, and the sender goes on with a proof that only the key can make.
namespace tidegate {

inline constexpr std::size_t kChallengeBytes = 16;

[[nodiscard]] std::string make_challenge();

[[nodiscard]] std::string make_proof(const Keyring& keys, NodeId sender, NodeId receiver,
                                     std::string_view challenge);

[[nodiscard]] bool is_proof(const Keyring& keys, NodeId sender, NodeId receiver, std::string_view challenge,
                            std::string_view proof);

}  // namespace tidegate
