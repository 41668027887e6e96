#pragma once

#include <map>
#include <string>

namespace tidegate::ports {

// A port as DPDK spells it: "NAME,KEY=VALUE,KEY=VALUE".
struct Spelling {
  explicit Spelling(const std::string& text);

  [[nodiscard]] std::string get(const std::string& key, const std::string& otherwise = "") const;
  [[nodiscard]] bool is_memif() const { return name.starts_with("net_memif"); }

  std::string text;
  std::string name;
  std::map<std::string, std::string> settings;
};

}  // namespace tidegate::ports
