// The `tidegate-wire` program, which `tidegate server` becomes for a server that has `wire`.
#include <fmt/core.h>

#include <exception>
#include <span>

#include "base/status.h"
#include "bump/wire_server.h"

namespace {

absl::Status run(std::span<char*> words) try {
  const auto self = words.size() == 3 ? tidegate::parse_node_id(words[2]) : std::nullopt;
  if (!self) return absl::InvalidArgumentError("start a wire server with `tidegate server`");
  TIDEGATE_ASSIGN(const tidegate::RegionFile file, tidegate::load_region_file(words[1]));
  return tidegate::bump::run(file, *self);
} catch (const std::exception& error) {
  return absl::InternalError(error.what());
}

}  // namespace

int main(int argc, char** argv) {
  const absl::Status status = run({argv, static_cast<std::size_t>(argc)});
  if (status.ok()) return 0;
  std::fputs(fmt::format("tidegate: {}\n", tidegate::message_of(status)).c_str(), stderr);
  return absl::IsInvalidArgument(status) ? 2 : 1;
}
