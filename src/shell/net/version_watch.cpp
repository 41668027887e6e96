#include "net/version_watch.h"

#include <fmt/core.h>

namespace tidegate {
namespace {

// A node that gets no answer tries again well within this.
constexpr Duration kMemory = 10s;

}  // namespace

bool VersionWatch::admits(Instant now, const Frame& frame) {
  if (frame.version == kControlVersion) {
    others_.erase(frame.sender);
    return true;
  }
  others_[frame.sender] = {frame.version, now};
  return false;
}

std::vector<std::string> VersionWatch::problems(Instant now) const {
  std::map<unsigned, std::string> names;
  for (const auto& [node, heard] : others_) {
    if (now < heard.at + kMemory) names[heard.version] += " " + to_string(node);
  }
  std::vector<std::string> problems;
  problems.reserve(names.size());
  for (const auto& [version, list] : names) {
    if (version == kWrongKey) {
      problems.push_back("refused, as their keys and this node's do not match:" + list);
      continue;
    }
    problems.push_back(fmt::format("on another release, and refused (control format {}, not {}):{}", version,
                                   kControlVersion, list));
  }
  return problems;
}

}  // namespace tidegate
