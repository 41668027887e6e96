#pragma once

#include <linux/netlink.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/address.h"
#include "net/fd.h"

// Messages to and from the kernel's routing socket: see rtnetlink(7).
namespace tidegate::netlink {

template <typename T>
[[nodiscard]] std::string bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Missing bytes read as zeros.
template <typename T>
[[nodiscard]] T value_of(std::string_view bytes) {
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

[[nodiscard]] inline std::string_view text_of(std::string_view bytes) {
  return bytes.substr(0, bytes.find('\0'));
}

// AF_INET or AF_INET6.
[[nodiscard]] std::uint8_t number_of(Family family);

// The value's size must be a multiple of four.
[[nodiscard]] std::string attribute(std::uint16_t type, const std::string& value);

[[nodiscard]] std::string text_attribute(std::uint16_t type, std::string_view text);

// Empty if there is none.
[[nodiscard]] std::string_view find_attribute(std::string_view attributes, std::uint16_t type);

[[nodiscard]] std::string request(std::uint16_t type, std::uint16_t flags, const std::string& body);

// Asks for a list, such as RTM_GETLINK, and calls `take` with the body of each entry. If it `is_filtered`,
// the kernel leaves out the entries that do not match `body`. A list that changed while it was read can lack
// entries that were there all along, so that one is read again. It fails if that goes on for seconds.
[[nodiscard]] absl::Status dump(std::uint16_t type, const std::string& body,
                                absl::FunctionRef<void(std::string_view)> take, int protocol = NETLINK_ROUTE,
                                bool is_filtered = false);

// One such reading, which keeps nothing in memory, and ends as `Aborted` if the kernel says that the list has
// changed. The kernel makes the list in parts, and `on_part` is called after each. Reading one makes the
// next, so `take` comes only after another wait for its lock.
[[nodiscard]] absl::Status dump_once(
    std::uint16_t type, const std::string& body, absl::FunctionRef<void(std::string_view)> take,
    int protocol = NETLINK_ROUTE, bool is_filtered = false, absl::FunctionRef<void()> on_part = [] {});

// As dump(), for a list whose entries, like the request, are a Header and then attributes.
template <typename Header>
[[nodiscard]] absl::Status list(std::uint16_t type, const Header& header, const auto& take) {
  return dump(type, bytes_of(header), [&](std::string_view entry) {
    if (entry.size() >= sizeof(Header)) take(value_of<Header>(entry), entry.substr(sizeof(Header)));
  });
}

// A socket that is readable after each of the kernel's notices to those groups, of which each has a bit.
[[nodiscard]] absl::StatusOr<Fd> subscribe(int protocol, std::uint32_t groups, std::string_view subject);

// Calls `take` with the type and the start of each. Returns false if the kernel had no room for some.
[[nodiscard]] bool read_notices(const Fd& notices,
                                absl::FunctionRef<void(std::uint16_t, std::string_view)> take);

// Returns whether there were any, also if the kernel had no room for them.
bool discard_notices(const Fd& notices);

}  // namespace tidegate::netlink
