#include "daemon/attach/fault_report.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tidegate::attach {

void FaultReport::set(std::vector<std::string> faults) {
  faults.erase(std::ranges::unique(faults).begin(), faults.end());
  if (faults == faults_) return;
  for (const std::string& fault : faults) {
    if (std::ranges::count(faults_, fault) == 0) spdlog::error("{}", fault);
  }
  faults_ = std::move(faults);
  const std::scoped_lock lock(mutex_);
  news_ = faults_.empty() ? "" : faults_.front();
  if (faults_.size() > 1) *news_ += fmt::format(" (and {} more in its log)", faults_.size() - 1);
}

const std::string& FaultReport::summary() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && news_) summary_ = *std::exchange(news_, std::nullopt);
  return summary_;
}

}  // namespace tidegate::attach
