#pragma once

#include <algorithm>
#include <chrono>
#include <string>

#include "absl/status/statusor.h"

namespace tidegate::http {

// When a server's chain of certificates ceases to be good.
struct CertificateLife {
  using Time = std::chrono::sys_seconds;

  Time from;  // Of the one that ends first.
  Time until;

  // An error unless a server could use the two files.
  [[nodiscard]] static absl::StatusOr<CertificateLife> load(const std::string& certificate_file,
                                                            const std::string& key_file);

  [[nodiscard]] static Time now() {
    return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  }

  // The last 30 days, or the last fifth of a short life, which is after its usual renewal.
  [[nodiscard]] std::chrono::seconds notice() const {
    return std::min<std::chrono::seconds>(std::chrono::days(30), (until - from) / 5);
  }
  [[nodiscard]] bool ends_soon(Time now) const { return now >= until - notice(); }
  [[nodiscard]] bool is_urgent(Time now) const { return now >= until - notice() / 4; }
};

}  // namespace tidegate::http
