#include "net/challenge.h"

#include <fmt/core.h>

#include "net/secrets.h"

namespace tidegate {
namespace {

// The prefix keeps it from passing for a frame or an override, which the same key signs.
std::string signed_text(NodeId sender, NodeId receiver, std::string_view challenge) {
  return fmt::format("tidegate stream\n{} {}\n{}", to_string(sender), to_string(receiver), challenge);
}

}  // namespace

std::string make_challenge() { return random_bytes(kChallengeBytes); }

std::string make_proof(const Keyring& keys, NodeId sender, NodeId receiver, std::string_view challenge) {
  const Keyring::Tag tag = keys.sign(signed_text(sender, receiver, challenge));
  return {tag.begin(), tag.end()};
}

bool is_proof(const Keyring& keys, NodeId sender, NodeId receiver, std::string_view challenge,
              std::string_view proof) {
  return proof.size() == Keyring::kTagBytes && keys.verifies(signed_text(sender, receiver, challenge), proof);
}

}  // namespace tidegate
