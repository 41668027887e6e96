#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tidegate {

// Must come before any other use of libsodium. Any thread may call it, any number of times.
void start_sodium();

[[nodiscard]] std::uint64_t random_seed();

[[nodiscard]] std::string random_bytes(std::size_t count);

// 256 random bits in hexadecimal, fit for a cluster key or an API token.
[[nodiscard]] std::string random_secret();
inline constexpr std::size_t kSecretCharacters = 64;

// Some editors put these bytes at the start of a file.
inline constexpr char kByteOrderMark[] = "\xEF\xBB\xBF";

// Whether a line of a file of secrets has no letter or digit, like a row of dashes, and so is none.
[[nodiscard]] bool is_decoration(std::string_view line);

}  // namespace tidegate
