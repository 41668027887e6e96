#include "daemon/certificate_watch.h"

#include <absl/time/time.h>
#include <fmt/core.h>

namespace tidegate {

CertificateWatch::CertificateWatch(const RegionFile& file, NodeId self) : self_(self) {
  if (file.tls_certificate_file.empty()) return;
  file_.emplace(std::bind_front(&http::CertificateLife::load, file.tls_certificate_file.string(),
                                file.tls_key_file.string()),
                file.tls_certificate_file, file.tls_key_file);
  look(kLongAgo);
}

void CertificateWatch::look(Instant now) {
  if (!file_) return;
  file_->take_news();
  if (const std::scoped_lock lock(mutex_); file_->status().ok()) life_ = file_->contents();
  if (now < next_look_) return;
  next_look_ = now + 1s;
  file_->look(0s);
}

std::optional<http::CertificateLife> CertificateWatch::life() const {
  const std::scoped_lock lock(mutex_);
  return life_;
}

void CertificateWatch::add_warning(bool as_problem, std::vector<std::string>& lines) const {
  const http::CertificateLife::Time now = http::CertificateLife::now();
  if (!life_ || !life_->ends_soon(now) || life_->is_urgent(now) != as_problem) return;
  lines.push_back(fmt::format(
      "the API's certificate {} at {}; replace it: {}", now < life_->until ? "expires" : "expired",
      absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromTimeT(life_->until.time_since_epoch().count()),
                       absl::UTCTimeZone()),
      to_string(self_)));
}

}  // namespace tidegate
