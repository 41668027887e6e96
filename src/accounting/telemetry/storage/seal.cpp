#include "telemetry/storage/seal.h"

#include <xxhash.h>

namespace tidegate::telemetry {
namespace {

// Field 15, as a fixed32. No one flipped bit turns it into a tag of field 1, with which the others start.
constexpr char kSealTag = 15 << 3 | 5;
constexpr std::size_t kSealBytes = 5;

std::string seal_of(std::string_view body) {
  std::string head(1, kSealTag);
  for (std::uint32_t sum = checksum_of(body); head.size() < kSealBytes; sum >>= 8U) {
    head.push_back(static_cast<char>(sum));
  }
  return head;
}

}  // namespace

std::uint32_t checksum_of(std::string_view bytes) { return XXH32(bytes.data(), bytes.size(), 0); }

std::string seal(const std::string& serialized) { return seal_of(serialized) + serialized; }

bool is_sealed(std::string_view stored) { return stored.starts_with(kSealTag); }

std::optional<std::string_view> sealed_body(std::string_view stored) {
  if (!stored.empty() && static_cast<unsigned char>(stored.front()) >> 3U == 1) return stored;
  if (stored.size() < kSealBytes || !stored.starts_with(seal_of(stored.substr(kSealBytes))))
    return std::nullopt;
  return stored.substr(kSealBytes);
}

}  // namespace tidegate::telemetry
