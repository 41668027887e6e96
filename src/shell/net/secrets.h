#pragma once

#include <cstdint>
#include <string>

namespace tidegate {

// Must come before any other use of libsodium. Any thread may call it, any number of times.
void start_sodium();

[[nodiscard]] std::uint64_t random_seed();

// 256 random bits in hexadecimal, fit for a cluster key or an API token.
[[nodiscard]] std::string random_secret();

}  // namespace tidegate
