#pragma once

#include <array>
#include <filesystem>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace tidegate {

// The cluster keys in force. The first signs and any verifies, so a key can be rotated one node at a time.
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

  [[nodiscard]] Tag sign(std::string_view bytes) const;
  [[nodiscard]] bool verifies(std::string_view bytes, std::string_view tag) const;

  [[nodiscard]] std::size_t size() const { return keys_.size(); }
  bool operator==(const Keyring&) const = default;

 private:
  using Key = std::array<unsigned char, 16>;

  Keyring() = default;
  [[nodiscard]] static Tag tag_under(const Key& key, std::string_view bytes);

  std::vector<Key> keys_;
};

}  // namespace tidegate
