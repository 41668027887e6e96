#include "net/keyring.h"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "net/fd.h"
#include "net/secrets.h"

namespace tidegate {
namespace {

constexpr std::size_t kShortestKey = 32;
constexpr std::size_t kMaxKeys = 4;

const unsigned char* as_bytes(const char* text) { return reinterpret_cast<const unsigned char*>(text); }

}  // namespace

absl::StatusOr<Keyring::Key> Keyring::parse_key(std::string_view line) {
  Key key;
  if (line.starts_with(ServerKey::kPrefix)) {
    TIDEGATE_ASSIGN(key.secrets, ServerKey::parse(line));
  } else {
    key.secrets = ServerKey::of_cluster(line);
    key.may_speak_in_clear = !line.starts_with(kSealedKeyPrefix);
  }
  crypto_generichash(key.signing.data(), key.signing.size(), as_bytes(line.data()), line.size(), nullptr, 0);
  std::memcpy(&key.fingerprint, tag_under(key, "fingerprint").data(), sizeof key.fingerprint);
  return key;
}

absl::StatusOr<Keyring> Keyring::parse(std::string_view text) {
  static_assert(sizeof(Key::signing) == crypto_shorthash_siphashx24_KEYBYTES);
  static_assert(sizeof(Tag) == crypto_shorthash_siphashx24_BYTES);
  start_sodium();
  // Release 0.4.0 takes the mark for a part of the key, so either reading could cut a node off.
  if (text.starts_with(kByteOrderMark) || text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF"))
    return absl::InvalidArgumentError(
        "it begins with a byte order mark. If the other nodes run on this very file, put a line with only # "
        "before the mark, which keeps the key. If not, save it as ASCII");
  Keyring ring;
  int number = 0;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    if (line.size() < kShortestKey) {
      return absl::InvalidArgumentError(
          fmt::format("the key on line {} is shorter than {} characters", number, kShortestKey));
    }
    if (is_decoration({line.data(), line.size()}))
      return absl::InvalidArgumentError(fmt::format("line {} is no key; start a comment with #", number));
    absl::StatusOr<Key> key = parse_key({line.data(), line.size()});
    if (!key.ok())
      return absl::InvalidArgumentError(fmt::format("line {} is {}", number, message_of(key.status())));
    ring.keys_.push_back(*std::move(key));
  }
  if (ring.keys_.empty() || ring.keys_.size() > kMaxKeys) {
    return absl::InvalidArgumentError(fmt::format("it holds {} keys, not 1 to {}", ring.size(), kMaxKeys));
  }
  return ring;
}

absl::StatusOr<Keyring> Keyring::load(const std::filesystem::path& file) {
  const absl::StatusOr<std::string> text = read_small_file(file);
  if (!text.ok()) return text.status();
  absl::StatusOr<Keyring> ring = parse(*text);
  if (ring.ok()) return ring;
  return absl::InvalidArgumentError(file.string() + ": " + std::string(ring.status().message()));
}

absl::Status Keyring::check_owner(NodeId node) const {
  for (const Key& key : keys_) {
    if (const std::optional<Identity>& owner = key.secrets.owner(); owner && owner->node != node) {
      return absl::InvalidArgumentError(fmt::format("it holds the key of {}, which {} cannot use",
                                                    to_string(owner->node), to_string(node)));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> Keyring::issue(Identity server) const {
  std::string text;
  for (const Key& key : keys_) {
    if (key.secrets.owner()) return absl::FailedPreconditionError("only the cluster key can make a server's");
    text += key.secrets.issue(server) + "\n";
  }
  return text;
}

bool Keyring::has_cluster_key() const {
  return std::ranges::any_of(keys_, [](const Key& key) { return !key.secrets.owner(); });
}

bool Keyring::is_attested(std::string_view text, std::string_view signature) const {
  return std::ranges::any_of(keys_, [&](const Key& key) { return key.secrets.is_attested(text, signature); });
}

KeySerial Keyring::serial(std::size_t key) const {
  const std::optional<Identity>& owner = keys_[key].secrets.owner();
  return owner ? owner->serial : kClusterSerial;
}

std::optional<Secret> Keyring::pair_secret(std::size_t key, Identity self, Identity peer) const {
  return keys_[key].secrets.pair_secret(self, peer);
}

Keyring::Tag Keyring::tag_under(const Key& key, std::string_view bytes) {
  Tag tag;
  crypto_shorthash_siphashx24(tag.data(), as_bytes(bytes.data()), bytes.size(), key.signing.data());
  return tag;
}

Keyring::Tag Keyring::sign(std::string_view bytes) const { return tag_under(keys_.front(), bytes); }

bool Keyring::verifies(std::string_view bytes, std::string_view tag) const {
  if (tag.size() != kTagBytes && tag.size() != kShortTagBytes) return false;
  for (const Key& key : keys_) {
    if (sodium_memcmp(tag_under(key, bytes).data(), tag.data(), tag.size()) == 0) return true;
  }
  return false;
}

}  // namespace tidegate
