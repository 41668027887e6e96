#include "lab/notebook.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace tidegate::lab {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

Notebook::Notebook(bool quiet) : quiet_(quiet), terminal_(isatty(STDERR_FILENO) != 0) {}

void Notebook::complain(std::string reason) {
  announce(reason);
  const std::scoped_lock lock(mutex_);
  complaints_.push_back(std::move(reason));
}

void Notebook::distrust(std::string reason) {
  complain(std::move(reason));
  const std::scoped_lock lock(mutex_);
  misleading_ = true;
}

void Notebook::add_complaints(Evidence& evidence) const {
  evidence.complaints.insert(evidence.complaints.end(), complaints_.begin(), complaints_.end());
  evidence.misleading |= misleading_;
}

void Notebook::announce(std::string_view line) const {
  if (!quiet_) std::fputs(fmt::format("{}{}\n", terminal_ ? kEraseLine : "", line).c_str(), stderr);
}

void Notebook::show_status(std::string_view line) {
  if (terminal_ && !quiet_) std::fputs(fmt::format("{}{}", kEraseLine, line).c_str(), stderr);
  if (!terminal_ && ++statuses_ % 5 == 0) announce(line);
}

audit::History Notebook::history() const {
  audit::History history = history_;
  std::ranges::stable_sort(history.changes, {}, &audit::ChangeRecord::sent);
  std::ranges::stable_sort(history.reads, {}, &audit::ReadRecord::asked);
  return history;
}

}  // namespace tidegate::lab
