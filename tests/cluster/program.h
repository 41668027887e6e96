#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>
#include <vector>

#include "net/fd.h"
#include "support/scratch_dir.h"

namespace tidegate {

// A child process, by default of `tidegate`. It is killed if it still runs when this ends.
class Program {
 public:
  struct Outcome {
    int exit_code = 0;   // Or 128 plus the signal that ended it.
    std::string output;  // Standard output and standard error together.
  };

  explicit Program(std::vector<std::string> words, const std::string& program = TIDEGATE_PROGRAM) {
    words.insert(words.begin(), program);
    std::vector<char*> arguments(words.size() + 1);
    for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
    std::array<int, 2> ends{};
    EXPECT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
    output_ = Fd(ends[0]);
    const Fd writer(ends[1]);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    for (const int fd : {STDOUT_FILENO, STDERR_FILENO})
      posix_spawn_file_actions_adddup2(&actions, writer.get(), fd);
    // A shell's background job ignores SIGINT, and its children would too.
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    sigset_t every_signal;
    sigfillset(&every_signal);
    posix_spawnattr_setsigdefault(&attributes, &every_signal);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
    EXPECT_EQ(posix_spawn(&pid_, program.c_str(), &actions, &attributes, arguments.data(), environ), 0);
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
  }
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;
  ~Program() {
    signal(SIGKILL);
    if (pid_ != 0) waitpid(pid_, nullptr, 0);
  }

  void signal(int number) const {
    if (pid_ != 0) kill(pid_, number);
  }

  // Reads until the output holds `text`, or ends.
  [[nodiscard]] bool prints(std::string_view text) {
    while (printed_.find(text) == std::string::npos) {
      if (!read_more()) return false;
    }
    return true;
  }

  // Reads to the end of the output, so it also waits for any descendant that has kept the pipe.
  Outcome finish() {
    while (read_more()) {
    }
    Outcome outcome{.output = std::exchange(printed_, {})};
    int status = 0;
    waitpid(std::exchange(pid_, 0), &status, 0);
    outcome.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    return outcome;
  }

 private:
  bool read_more() {
    std::array<char, 4096> block{};
    const ssize_t count = read(output_.get(), block.data(), block.size());
    if (count > 0) printed_.append(block.data(), count);
    return count > 0;
  }

  pid_t pid_ = 0;
  std::string printed_;
  Fd output_;
};

inline Program::Outcome run_tidegate(std::vector<std::string> words) {
  return Program(std::move(words)).finish();
}

}  // namespace tidegate
