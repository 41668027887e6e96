#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "daemon/region_file.h"
#include "http/certificate.h"
#include "http/watched_file.h"

namespace tidegate {

// Follows the life of an allocator's API certificate, if it has one.
class CertificateWatch {
 public:
  CertificateWatch(const RegionFile& file, NodeId self);

  // Call it often. It does not wait for the disk.
  void look(Instant now);

  // From any thread.
  [[nodiscard]] std::optional<http::CertificateLife> life() const;

  // Adds a line for `status`, which is a problem if it is urgent and a note before that.
  void add_warning(bool as_problem, std::vector<std::string>& lines) const;

 private:
  NodeId self_;
  std::optional<http::WatchedFile<http::CertificateLife>> file_;
  Instant next_look_ = kLongAgo;
  mutable std::mutex mutex_;
  std::optional<http::CertificateLife> life_;
};

}  // namespace tidegate
