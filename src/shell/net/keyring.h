#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "net/server_key.h"

namespace tidegate {

// A cluster key that begins so was made for a region that encrypts. Its holder never speaks in the clear.
inline constexpr std::string_view kSealedKeyPrefix = "sealed-";

// The keys in a node's key file. The first signs and any verifies, so a key can be rotated one node at a
// time. Each is a *cluster key*, from which all others derive, or a server's *own key* (net/server_key.h).
class Keyring {
 public:
  static constexpr std::size_t kTagBytes = 16;

  // The start of a tag is a tag too. A guess at this much can be tried only by sending it: at ten million a
  // second, one succeeds in 58,000 years for each key.
  static constexpr std::size_t kShortTagBytes = 8;
  using Tag = std::array<unsigned char, kTagBytes>;

  // One to four keys of at least 32 characters, one a line. Blank lines and lines that start with # are
  // skipped.
  [[nodiscard]] static absl::StatusOr<Keyring> parse(std::string_view text);
  [[nodiscard]] static absl::StatusOr<Keyring> load(const std::filesystem::path& file);

  // An error if one of the keys is another node's.
  [[nodiscard]] absl::Status check_owner(NodeId node) const;

  // The text of a key file for that server. It takes cluster keys.
  [[nodiscard]] absl::StatusOr<std::string> issue(Identity server) const;

  // For orders to one server, and for frames in the clear. A cluster key's tags are not those of an own key.
  [[nodiscard]] Tag sign(std::string_view bytes) const;
  [[nodiscard]] bool verifies(std::string_view bytes, std::string_view tag) const;

  [[nodiscard]] bool has_cluster_key() const;
  [[nodiscard]] bool may_speak_in_clear() const { return keys_.front().may_speak_in_clear; }

  // The serial under which the holder of key number `key` speaks.
  [[nodiscard]] KeySerial serial(std::size_t key = 0) const;

  // What `self` shares with `peer` alone, under that key. Nothing if that is not a key of `self`.
  [[nodiscard]] std::optional<Secret> pair_secret(std::size_t key, Identity self, Identity peer) const;

  // As ServerKey's.
  [[nodiscard]] std::string attest(std::string_view text) const { return keys_.front().secrets.attest(text); }
  [[nodiscard]] bool is_attested(std::string_view text, std::string_view signature) const;

  // It tells keys apart, and reveals nothing of them.
  [[nodiscard]] std::uint64_t fingerprint(std::size_t key) const { return keys_[key].fingerprint; }

  [[nodiscard]] std::size_t size() const { return keys_.size(); }
  bool operator==(const Keyring& other) const { return keys_ == other.keys_; }

 private:
  struct Key {
    std::array<unsigned char, 16> signing{};
    std::uint64_t fingerprint = 0;
    bool may_speak_in_clear = false;
    ServerKey secrets;

    bool operator==(const Key& other) const { return signing == other.signing; }
  };

  Keyring() = default;
  [[nodiscard]] static absl::StatusOr<Key> parse_key(std::string_view line);
  [[nodiscard]] static Tag tag_under(const Key& key, std::string_view bytes);

  std::vector<Key> keys_;
};

}  // namespace tidegate
