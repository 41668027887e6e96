#include "ports/memif/settings.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <sys/un.h>

#include <set>

#include "ports/memif/layout.h"

namespace tidegate::ports::memif {

absl::StatusOr<Settings> Settings::read(const Spelling& spelling) {
  const auto refuse = [](std::string_view key, std::string_view cause) {
    return absl::InvalidArgumentError(fmt::format("{}: {}", key, cause));
  };
  // The last three change nothing: every buffer holds a jumbo frame, and a client never copies.
  const std::set<std::string> keys = {"role",  "id",        "socket", "socket-abstract", "secret", "rsize",
                                      "bsize", "zero-copy", "mac"};
  for (const auto& [key, value] : spelling.settings) {
    if (!keys.contains(key)) return refuse(key, "memif has no such setting");
  }

  Settings settings;
  const std::string role = spelling.get("role", "client");
  settings.is_server = role == "server";
  if (!settings.is_server && role != "client") return refuse("role", "it must be `server` or `client`");
  if (!absl::SimpleAtoi(spelling.get("id", "0"), &settings.id)) return refuse("id", "it must be a number");
  if (!absl::SimpleAtoi(spelling.get("rsize", "10"), &settings.ring_bits) || settings.ring_bits == 0 ||
      settings.ring_bits > kMostRingBits)
    return refuse("rsize", fmt::format("it must be from 1 to {}", kMostRingBits));
  settings.secret = spelling.get("secret");
  if (settings.secret.size() >= sizeof Init::secret)
    return refuse("secret", fmt::format("it may have {} bytes at most", sizeof Init::secret - 1));

  const std::string is_abstract = spelling.get("socket-abstract", "yes");
  if (is_abstract != "yes" && is_abstract != "no")
    return refuse("socket-abstract", "it must be `yes` or `no`");
  const std::string name = spelling.get("socket", "/run/memif.sock");
  if (name.empty() || name.size() >= sizeof sockaddr_un::sun_path)
    return refuse("socket", fmt::format("it must have 1 to {} bytes", sizeof sockaddr_un::sun_path - 1));
  settings.socket = is_abstract == "yes" ? '\0' + name : name;
  return settings;
}

}  // namespace tidegate::ports::memif
