#include "ports/spelling.h"

#include <absl/strings/str_split.h>

namespace tidegate::ports {

Spelling::Spelling(const std::string& text) : text(text), name(text.substr(0, text.find(','))) {
  for (const auto setting : absl::StrSplit(text.c_str() + name.size(), ',', absl::SkipEmpty()))
    settings.insert(std::pair<std::string, std::string>(absl::StrSplit(setting, absl::MaxSplits('=', 1))));
}

std::string Spelling::get(const std::string& key, const std::string& otherwise) const {
  const auto found = settings.find(key);
  return found == settings.end() ? otherwise : found->second;
}

}  // namespace tidegate::ports
