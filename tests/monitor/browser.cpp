#include "monitor/browser.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <stdexcept>
#include <thread>

namespace tidegate::monitor {

using nlohmann::json;

Browser::Browser(const std::filesystem::path& profile) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw std::runtime_error("no socket pair");
  pipe_ = Fd(ends[0]);
  const Fd theirs(ends[1]);
  const timeval patience{.tv_sec = 120};
  setsockopt(pipe_.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);

  // Chromium's sandbox does not start as root, which is how containers run the tests.
  std::vector<std::string> words = {"/usr/bin/chromium",
                                    "--headless",
                                    "--no-sandbox",
                                    "--remote-debugging-pipe",
                                    "--disable-background-networking",
                                    "--no-proxy-server",
                                    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                                    "--user-data-dir=" + profile.string()};
  std::vector<char*> arguments(words.size() + 1);
  for (std::size_t index = 0; index < words.size(); ++index) arguments[index] = words[index].data();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int fd : {3, 4}) posix_spawn_file_actions_adddup2(&actions, theirs.get(), fd);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  const int error = posix_spawn(&pid_, arguments[0], &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::runtime_error("cannot start chromium; install its Debian package");

  const json tab = call("Target.createTarget", {{"url", "about:blank"}}).at("targetId");
  session_ = call("Target.attachToTarget", {{"targetId", tab}, {"flatten", true}}).at("sessionId");
  call("Runtime.enable");
  call("Log.enable");
}

// Chromium exits when its pipe closes.
Browser::~Browser() {
  pipe_ = Fd();
  waitpid(pid_, nullptr, 0);
}

void Browser::open(const std::string& url) { call("Page.navigate", {{"url", url}}); }

json Browser::evaluate(const std::string& script) {
  const json reply = call("Runtime.evaluate", {{"expression", script}, {"returnByValue", true}});
  return reply.value("/result/value"_json_pointer, json());
}

void Browser::type_and_enter(const std::string& selector, const std::string& text) {
  evaluate("document.querySelector(" + json(selector).dump() + ").select()");
  call("Input.insertText", {{"text", text}});
  call("Input.dispatchKeyEvent", {{"type", "keyDown"}, {"key", "Enter"}, {"text", "\r"}});
}

void Browser::resize(int width, int height) {
  call("Emulation.setDeviceMetricsOverride",
       {{"width", width}, {"height", height}, {"deviceScaleFactor", 1}, {"mobile", false}});
}

void Browser::click(const std::string& selector, std::chrono::milliseconds held) {
  // The page keeps still while a button is down. Its rows must not move between the aim and the press either.
  // A held click tests that very rule, and so gets no help.
  if (held.count() == 0) evaluate("dispatchEvent(new Event('pointerdown'))");
  json event =
      evaluate("{ const target = document.querySelector(" + json(selector).dump() +
               "); target.scrollIntoView({block: 'center'}); const box = target.getBoundingClientRect();"
               "({x: box.x + box.width / 2, y: box.y + box.height / 2, button: 'left', clickCount: 1}) }");
  event["type"] = "mousePressed";
  call("Input.dispatchMouseEvent", event);
  std::this_thread::sleep_for(held);
  event["type"] = "mouseReleased";
  call("Input.dispatchMouseEvent", event);
}

json Browser::call(const std::string& method, const json& parameters) {
  json request = {{"id", ++last_call_}, {"method", method}, {"params", parameters}};
  if (!session_.empty()) request["sessionId"] = session_;
  const std::string bytes = request.dump() + '\0';
  send(pipe_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  while (true) {
    const json message = json::parse(next_message());
    if (message.value("id", 0) == last_call_) return message.value("result", json::object());
    if (message.value("method", "") == "Runtime.exceptionThrown" ||
        message.value("/params/entry/source"_json_pointer, "") == "security") {
      faults_.push_back(message.dump());
    }
  }
}

std::string Browser::next_message() {
  while (unread_.find('\0') == std::string::npos) {
    std::array<char, 65536> block{};
    const ssize_t count = read(pipe_.get(), block.data(), block.size());
    if (count <= 0) throw std::runtime_error("chromium stopped answering");
    unread_.append(block.data(), count);
  }
  std::string message = unread_.substr(0, unread_.find('\0'));
  unread_.erase(0, message.size() + 1);
  return message;
}

}  // namespace tidegate::monitor
