#include "consensus/snapshots/snapshot_format.h"

#include <xxhash.h>

#include <bit>
#include <cstring>

#include "absl/strings/str_cat.h"
#include "consensus/snapshots/backup.h"

namespace tidegate::consensus {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kMagic = "tidegate";
constexpr std::uint64_t kVersion = 1;
constexpr std::size_t kWord = sizeof(std::uint64_t);
constexpr std::size_t kPrefixBytes = kMagic.size() + 2 * kWord;

void append_word(std::string& out, std::uint64_t word) {
  out.resize(out.size() + kWord);
  std::memcpy(out.data() + out.size() - kWord, &word, kWord);
}

std::uint64_t word_at(std::string_view bytes, std::size_t offset) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.data() + offset, kWord);
  return word;
}

}  // namespace

std::string seal_snapshot(const wire::SnapshotHeader& header, std::string_view state) {
  const std::string header_bytes = header.SerializeAsString();
  std::string out;
  out.reserve(kPrefixBytes + header_bytes.size() + state.size() + kWord);
  out += kMagic;
  append_word(out, kVersion);
  append_word(out, header_bytes.size());
  out += header_bytes;
  out += state;
  append_word(out, XXH3_64bits(out.data(), out.size()));
  return out;
}

absl::StatusOr<OpenedSnapshot> open_snapshot(std::string_view bytes) {
  if (bytes.size() < kPrefixBytes + kWord || !bytes.starts_with(kMagic)) {
    return absl::DataLossError("it is not a tidegate snapshot or backup");
  }
  if (const std::uint64_t version = word_at(bytes, kMagic.size()); version != kVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("its format is version ", version, ", and this program reads version ", kVersion));
  }
  std::string_view body = bytes.substr(0, bytes.size() - kWord);
  if (XXH3_64bits(body.data(), body.size()) != snapshot_checksum(bytes)) {
    return absl::DataLossError("its checksum is wrong, so it is damaged or cut short");
  }
  const std::uint64_t header_size = word_at(bytes, kMagic.size() + kWord);
  body.remove_prefix(kPrefixBytes);
  OpenedSnapshot opened;
  if (header_size > body.size() || !opened.header.ParseFromString(std::string(body.substr(0, header_size)))) {
    return absl::DataLossError("its header is malformed");
  }
  opened.state = body.substr(header_size);
  return opened;
}

std::uint64_t snapshot_checksum(std::string_view bytes) {
  return bytes.size() < kWord ? 0 : word_at(bytes, bytes.size() - kWord);
}

absl::StatusOr<std::string_view> open_backup(std::string_view backup) {
  const absl::StatusOr<OpenedSnapshot> opened = open_snapshot(backup);
  if (!opened.ok()) {
    return absl::InvalidArgumentError(absl::StrCat("cannot read the backup: ", opened.status().message()));
  }
  return opened->state;
}

void append_to_backup(std::string_view more, std::string& backup) {
  backup.replace(backup.size() - kWord, kWord, more);
  append_word(backup, XXH3_64bits(backup.data(), backup.size()));
}

}  // namespace tidegate::consensus
