// Takes the place of wire/levels.cpp in a program that poses as the next release. At its new level, a command
// names its actor in a field that this release does not know, on the wire and in the log.
#include <algorithm>
#include <string>

#include "base/check.h"
#include "base/status.h"
#include "wire/levels.h"
#include "wire/schema.h"

namespace tidegate {
namespace {

constexpr Level kNextLevel = 100;

// The field is a string, and comes last, as any that protobuf does not know. Its text begins with the mark.
constexpr std::string_view kTag = "\xc2\x3e";  // Field 1000.
constexpr std::string_view kMark = "written at the next level by ";

}  // namespace

Level newest_level() { return kNextLevel; }

void fit_to_level(Level level, wire::Command& command) {
  command.set_rules(std::min(command.rules(), newest_rules_at(level)));
  if (level < kNextLevel) return;
  const std::string text = std::string(kMark) + command.actor();
  command.clear_actor();
  check(command.MergeFromString(std::string(kTag) + static_cast<char>(text.size()) + text),
        "the actor is short");
}

absl::StatusOr<wire::Command> read_command(std::string_view bytes) {
  const std::size_t mark = bytes.rfind(kMark);
  const bool is_next =
      mark != std::string_view::npos && static_cast<unsigned char>(bytes[mark - 1]) == bytes.size() - mark;
  const std::string_view rest = is_next ? bytes.substr(0, mark - 1 - kTag.size()) : bytes;
  wire::Command command;
  if (!command.ParseFromString(std::string(rest)))
    return absl::InvalidArgumentError("the command is malformed");
  TIDEGATE_TRY(check_all_known("Command", rest));
  if (is_next) command.set_actor(std::string(bytes.substr(mark + kMark.size())));
  return command;
}

}  // namespace tidegate
