#include "net/secrets.h"

#include <sodium.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "base/check.h"

namespace tidegate {

void start_sodium() { check(sodium_init() >= 0, "libsodium starts"); }

std::uint64_t random_seed() {
  start_sodium();
  std::uint64_t seed = 0;
  randombytes_buf(&seed, sizeof seed);
  return seed;
}

std::string random_bytes(std::size_t count) {
  start_sodium();
  std::string bytes(count, '\0');
  randombytes_buf(bytes.data(), bytes.size());
  return bytes;
}

std::string random_secret() { return absl::BytesToHexString(random_bytes(kSecretCharacters / 2)); }

bool is_decoration(std::string_view line) { return std::ranges::none_of(line, absl::ascii_isalnum); }

}  // namespace tidegate
