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

std::string prefix() { return "tidegate" + word(1) + word(0) + "tg-parts" + word(kBackupFormatWithUsage); }

std::uint64_t checksum_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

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

std::string_view RunningChecksum::add(std::string_view bytes) {
  if (!state_) {
    state_.reset(XXH3_createState(), XXH3_freeState);
    XXH3_64bits_reset(state_.get());
  }
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  return bytes;
}

std::string RunningChecksum::word() const { return consensus::word(XXH3_64bits_digest(state_.get())); }

void BackupWriter::append(std::string_view frame, std::string& out) {
  if (!checksum_.has_begun()) out += checksum_.add(prefix());
  out += checksum_.add(word(frame.size()));
  out += checksum_.add(frame);
  out += checksum_.word();
  checksum_.add(checksum_.word());
}

// The last frame's checksum is the seal's.
void BackupWriter::finish(std::string& out) { append("", out); }

BackupReader::BackupReader(std::string_view backup)
    : source_([backup](std::size_t bytes) mutable {
        const std::string_view taken = backup.substr(0, bytes);
        backup.remove_prefix(taken.size());
        return taken;
      }) {}

absl::StatusOr<std::string_view> BackupReader::next() {
  const bool is_first = !checksum_.has_begun();
  if (is_first && checksum_.add(source_(kBackupPrefixBytes)) != prefix())
    return unreadable("it is no backup with usage");
  const std::string_view length = checksum_.add(source_(kWord));
  if (length.size() < kWord) return damaged();
  std::uint64_t size = 0;
  std::memcpy(&size, length.data(), kWord);
  if (size > (is_first ? kMaxGroupsBytes : kMaxUsagePartBytes)) return damaged();
  const std::string_view bytes = source_(size + kWord);
  if (bytes.size() < size + kWord) return damaged();
  checksum_.add(bytes.substr(0, size));
  if (!bytes.ends_with(checksum_.word())) return damaged();
  checksum_.add(bytes.substr(size));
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
