#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "net/fd.h"

namespace tidegate::monitor {

// One tab of a headless Chromium, driven over its DevTools pipe. It can reach loopback only.
class Browser {
 public:
  explicit Browser(const std::filesystem::path& profile);
  Browser(const Browser&) = delete;
  Browser& operator=(const Browser&) = delete;
  ~Browser();

  void open(const std::string& url);
  nlohmann::json evaluate(const std::string& script);
  void type_and_enter(const std::string& selector, const std::string& text);
  void resize(int width, int height);

  // The mouse's button goes down over the element, and comes up in the same place.
  void click(const std::string& selector, std::chrono::milliseconds held = {});

  // Uncaught exceptions, and anything that the page's security policy refused.
  [[nodiscard]] const std::vector<std::string>& faults() const { return faults_; }

 private:
  nlohmann::json call(const std::string& method, const nlohmann::json& parameters = nlohmann::json::object());
  std::string next_message();

  pid_t pid_ = 0;
  Fd pipe_;
  std::string unread_;
  std::string session_;
  int last_call_ = 0;
  std::vector<std::string> faults_;
};

}  // namespace tidegate::monitor
