#include "net/cipher.h"

#include <sodium.h>

#include <new>

namespace tidegate {
namespace {

static_assert(sizeof(Secret) == crypto_aead_chacha20poly1305_ietf_KEYBYTES);
static_assert(Cipher::kTagBytes == crypto_aead_chacha20poly1305_ietf_ABYTES);

using Nonce = std::array<unsigned char, crypto_aead_chacha20poly1305_ietf_NPUBBYTES>;

Nonce nonce_of(std::uint64_t number) {
  Nonce nonce{};
  for (std::size_t i = 0; i < sizeof number; ++i) nonce[i] = static_cast<unsigned char>(number >> 8 * i);
  return nonce;
}

const unsigned char* as_bytes(const char* text) { return reinterpret_cast<const unsigned char*>(text); }

struct SigningPair {
  static_assert(sizeof(Secret) == crypto_sign_SEEDBYTES);
  static_assert(sizeof(Secret) == crypto_sign_PUBLICKEYBYTES);

  explicit SigningPair(const Secret& seed) {
    crypto_sign_seed_keypair(public_key.data(), secret_key.data(), seed.data());
  }

  Secret public_key{};
  std::array<unsigned char, crypto_sign_SECRETKEYBYTES> secret_key{};
};

}  // namespace

std::string big_endian(std::uint32_t number) {
  return {static_cast<char>(number >> 24U), static_cast<char>(number >> 16U), static_cast<char>(number >> 8U),
          static_cast<char>(number)};
}

std::uint32_t read_big_endian(std::string_view bytes) {
  std::uint32_t number = 0;
  for (const unsigned char byte : bytes.substr(0, sizeof number)) number = number << 8U | byte;
  return number;
}

std::string name_bytes(NodeId node) {
  return big_endian(static_cast<std::uint32_t>(node.role) << 16U | node.index);
}

Secret derive(const Secret& key, std::string_view label, std::initializer_list<std::string_view> fields) {
  std::string text(label);
  text += '\0';
  for (const std::string_view field : fields) text += field;
  Secret derived;
  crypto_generichash(derived.data(), derived.size(), as_bytes(text.data()), text.size(), key.data(),
                     key.size());
  return derived;
}

bool are_same_secret(std::string_view left, std::string_view right) {
  return left.size() == right.size() && sodium_memcmp(left.data(), right.data(), left.size()) == 0;
}

Secret public_key_of(const Secret& seed) { return SigningPair(seed).public_key; }

std::string signature_of(const Secret& seed, std::string_view text) {
  std::string signature(crypto_sign_BYTES, '\0');
  crypto_sign_detached(reinterpret_cast<unsigned char*>(signature.data()), nullptr, as_bytes(text.data()),
                       text.size(), SigningPair(seed).secret_key.data());
  return signature;
}

bool is_signature(const Secret& public_key, std::string_view text, std::string_view signature) {
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(as_bytes(signature.data()), as_bytes(text.data()), text.size(),
                                     public_key.data()) == 0;
}

void Cipher::seal(std::uint64_t nonce, std::string& bytes, std::size_t from) const {
  const std::size_t size = bytes.size() - from;
  bytes.resize(bytes.size() + kTagBytes);
  auto* const text = reinterpret_cast<unsigned char*>(&bytes[from]);
  crypto_aead_chacha20poly1305_ietf_encrypt(text, nullptr, text, size, nullptr, 0, nullptr,
                                            nonce_of(nonce).data(), key_.data());
}

bool Cipher::open(std::uint64_t nonce, std::string_view sealed, std::string& text) const try {
  if (sealed.size() < kTagBytes) return false;
  text.resize(sealed.size() - kTagBytes);
  return crypto_aead_chacha20poly1305_ietf_decrypt(reinterpret_cast<unsigned char*>(text.data()), nullptr,
                                                   nullptr, as_bytes(sealed.data()), sealed.size(), nullptr,
                                                   0, nonce_of(nonce).data(), key_.data()) == 0;
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace tidegate
