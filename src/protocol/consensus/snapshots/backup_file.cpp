#include "consensus/snapshots/backup_file.h"

#include <xxhash.h>

#include <array>
#include <bit>
#include <cstring>

#include "absl/strings/str_cat.h"
#include "base/status.h"

namespace tidegate::consensus {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWord = sizeof(std::uint64_t);
constexpr std::string_view kUsageMagic = "tg-usage";
constexpr std::size_t kMaxGroupsBytes = std::size_t{2} << 30;

std::string word(std::uint64_t number) {
  const auto bytes = std::bit_cast<std::array<char, kWord>>(number);
  return {bytes.data(), bytes.size()};
}

std::string prefix() { return "tidegate" + word(kBackupFormatWithUsage); }

std::uint64_t checksum_of(std::string_view bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

absl::Status unreadable(std::string_view cause) {
  return absl::InvalidArgumentError(absl::StrCat("cannot read the backup: ", std::string(cause)));
}

absl::Status damaged() { return unreadable("its checksum is wrong, so it is damaged or cut short"); }

}  // namespace

bool has_usage(std::string_view backup) { return backup.starts_with(prefix()); }

std::string seal_usage(const wire::UsagePart& part) {
  std::string sealed(kUsageMagic);
  part.AppendToString(&sealed);
  sealed += word(checksum_of(sealed));
  return sealed;
}

absl::StatusOr<wire::UsagePart> open_usage(std::string_view sealed) {
  if (sealed.size() < kUsageMagic.size() + kWord || sealed.size() > kMaxUsagePartBytes ||
      !sealed.starts_with(kUsageMagic))
    return unreadable("it is no part of a backup's usage");
  std::string_view body = sealed.substr(0, sealed.size() - kWord);
  if (!sealed.ends_with(word(checksum_of(body)))) return damaged();
  body.remove_prefix(kUsageMagic.size());
  wire::UsagePart part;
  if (!part.ParseFromArray(body.data(), static_cast<int>(body.size())))
    return unreadable("its usage is malformed");
  return part;
}

void BackupWriter::append(std::string_view frame, std::string& out) {
  if (!checksum_) out += prefix();
  checksum_ = checksum_of(frame, checksum_.value_or(0));
  out += word(frame.size());
  out += frame;
  out += word(*checksum_);
}

BackupReader::BackupReader(std::string_view backup)
    : source_([backup](std::size_t bytes) mutable {
        const std::string_view taken = backup.substr(0, bytes);
        backup.remove_prefix(taken.size());
        return taken;
      }) {}

absl::StatusOr<std::string_view> BackupReader::next() {
  if (!checksum_ && source_(kBackupPrefixBytes) != prefix()) return unreadable("it is no backup with usage");
  const std::string_view length = source_(kWord);
  if (length.size() < kWord) return damaged();
  std::uint64_t size = 0;
  std::memcpy(&size, length.data(), kWord);
  if (size > (checksum_ ? kMaxUsagePartBytes : kMaxGroupsBytes)) return damaged();
  const std::string_view bytes = source_(size + kWord);
  if (bytes.size() < size + kWord) return damaged();
  checksum_ = checksum_of(bytes.substr(0, size), checksum_.value_or(0));
  if (!bytes.ends_with(word(*checksum_))) return damaged();
  if (size > 0) return bytes.substr(0, size);
  if (!source_(1).empty()) return unreadable("there are bytes after its end");
  return std::string_view();
}

absl::StatusOr<UsageExtent> check_backup(BackupReader reader) {
  TIDEGATE_TRY(reader.next().status());
  for (UsageExtent extent;;) {
    TIDEGATE_ASSIGN(const std::string_view frame, reader.next());
    if (frame.empty()) return extent;
    TIDEGATE_ASSIGN(const wire::UsagePart part, open_usage(frame));
    extent = {extent.intervals + part.intervals_size(), part.next().empty()};
  }
}

}  // namespace tidegate::consensus
