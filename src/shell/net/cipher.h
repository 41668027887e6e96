#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/node_id.h"

// The primitives of control traffic, all libsodium's.
namespace tidegate {

using Secret = std::array<unsigned char, 32>;

[[nodiscard]] inline std::string_view text_of(const Secret& secret) {
  return {reinterpret_cast<const char*>(secret.data()), secret.size()};
}

[[nodiscard]] std::string big_endian(std::uint32_t number);
[[nodiscard]] std::uint32_t read_big_endian(std::string_view bytes);  // Its first four.
[[nodiscard]] std::string name_bytes(NodeId node);

// Keyed BLAKE2b of a label and some fields. For one label, all fields but the last have one length.
[[nodiscard]] Secret derive(const Secret& key, std::string_view label,
                            std::initializer_list<std::string_view> fields);

// In constant time.
[[nodiscard]] bool are_same_secret(std::string_view left, std::string_view right);

// Ed25519, with the secret key that comes of `seed`.
[[nodiscard]] Secret public_key_of(const Secret& seed);
[[nodiscard]] std::string signature_of(const Secret& seed, std::string_view text);
[[nodiscard]] bool is_signature(const Secret& public_key, std::string_view text, std::string_view signature);

// ChaCha20-Poly1305 (RFC 8439). The caller seals one text at most under each `nonce`.
class Cipher {
 public:
  static constexpr std::size_t kTagBytes = 16;

  Cipher() = default;
  explicit Cipher(const Secret& key) : key_(key) {}

  // Encrypts `bytes` from `from` on, and appends the tag.
  void seal(std::uint64_t nonce, std::string& bytes, std::size_t from = 0) const;

  // False if `sealed` is not what seal() made, or there is no memory for `text`.
  [[nodiscard]] bool open(std::uint64_t nonce, std::string_view sealed, std::string& text) const;

 private:
  Secret key_{};
};

}  // namespace tidegate
