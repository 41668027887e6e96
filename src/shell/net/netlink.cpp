#include "net/netlink.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "net/clock.h"
#include "net/fd.h"

namespace tidegate::netlink {

std::uint8_t number_of(Family family) { return family == Family::kIpv4 ? AF_INET : AF_INET6; }

std::string attribute(std::uint16_t type, const std::string& value) {
  return bytes_of(rtattr{static_cast<std::uint16_t>(sizeof(rtattr) + value.size()), type}) + value;
}

std::string text_attribute(std::uint16_t type, std::string_view text) {
  return attribute(type, std::string(text).append(4 - text.size() % 4, '\0'));
}

std::string_view find_attribute(std::string_view attributes, std::uint16_t type) {
  while (true) {
    const auto header = value_of<rtattr>(attributes);
    if (header.rta_len < sizeof header || header.rta_len > attributes.size()) return {};
    if ((header.rta_type & NLA_TYPE_MASK) == type)
      return attributes.substr(sizeof header, header.rta_len - sizeof header);
    attributes.remove_prefix(std::min<std::size_t>(RTA_ALIGN(header.rta_len), attributes.size()));
  }
}

std::string request(std::uint16_t type, std::uint16_t flags, const std::string& body) {
  return bytes_of(nlmsghdr{.nlmsg_len = static_cast<std::uint32_t>(sizeof(nlmsghdr) + body.size()),
                           .nlmsg_type = type,
                           .nlmsg_flags = static_cast<std::uint16_t>(NLM_F_REQUEST | flags)}) +
         body;
}

absl::Status dump(std::uint16_t type, const std::string& body, absl::FunctionRef<void(std::string_view)> take,
                  int protocol, bool is_filtered) {
  constexpr Duration kPatience = 5s;
  // Linux lists addresses without its lock, and marks a deletion only some time after it has made it. A
  // reading that skipped an entry for that is shorter than the one before.
  const bool may_lack_mark = protocol == NETLINK_ROUTE && type == RTM_GETADDR;
  std::size_t last_size = SIZE_MAX;
  for (const Instant end = local_now() + kPatience;;) {
    std::vector<std::string> entries;
    absl::Status status = dump_once(
        type, body, [&](std::string_view entry) { entries.emplace_back(entry); }, protocol, is_filtered);
    const std::size_t size_before = std::exchange(last_size, status.ok() ? entries.size() : SIZE_MAX);
    if (may_lack_mark && status.ok() && entries.size() != size_before)
      status = absl::AbortedError("cannot read the kernel's list of addresses: it keeps changing");
    if (status.ok()) std::ranges::for_each(entries, take);
    if (!absl::IsAborted(status) || local_now() >= end) return status;
  }
}

absl::Status dump_once(std::uint16_t type, const std::string& body,
                       absl::FunctionRef<void(std::string_view)> take, int protocol, bool is_filtered,
                       absl::FunctionRef<void()> on_part) {
  constexpr const char* kWhat = "cannot read a list of the kernel's";
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, protocol));
  const int on = 1;
  if (is_filtered && setsockopt(kernel.get(), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &on, sizeof on) != 0)
    return errno_status(kWhat);
  // A request that has a single answer is ended only by its acknowledgement.
  const std::string question = request(type, NLM_F_DUMP | NLM_F_ACK, body);
  if (!kernel || send(kernel.get(), question.data(), question.size(), 0) < 0) return errno_status(kWhat);

  std::array<char, 32'768> buffer;  // The kernel's datagrams are no longer than this.
  while (true) {
    on_part();
    const ssize_t size = TEMP_FAILURE_RETRY(recv(kernel.get(), buffer.data(), buffer.size(), 0));
    if (size < 0) return errno_status(kWhat);
    for (std::string_view rest(buffer.data(), size); !rest.empty();) {
      const auto header = value_of<nlmsghdr>(rest);
      if (header.nlmsg_len < sizeof header || header.nlmsg_len > rest.size())
        return absl::DataLossError(kWhat);
      if ((header.nlmsg_flags & NLM_F_DUMP_INTR) != 0)
        return absl::AbortedError(std::string(kWhat) + ": it keeps changing");
      const std::string_view entry = rest.substr(sizeof header, header.nlmsg_len - sizeof header);
      if (header.nlmsg_type == NLMSG_DONE || header.nlmsg_type == NLMSG_ERROR)
        return absl::ErrnoToStatus(-value_of<int>(entry), kWhat);
      take(entry);
      rest.remove_prefix(std::min<std::size_t>(NLMSG_ALIGN(header.nlmsg_len), rest.size()));
    }
  }
}

absl::StatusOr<Fd> subscribe(int protocol, std::uint32_t groups, std::string_view subject) {
  Fd notices(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, protocol));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = groups};
  if (!notices || bind(notices.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return errno_status("cannot watch " + std::string(subject));
  return notices;
}

bool read_notices(const Fd& notices, absl::FunctionRef<void(std::uint16_t, std::string_view)> take) {
  bool is_whole = true;
  std::array<char, 1024> buffer{};
  while (true) {
    const ssize_t size = recv(notices.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) return is_whole;
    is_whole &= size >= 0;
    if (std::cmp_less(size, sizeof(nlmsghdr))) continue;
    const std::string_view notice(buffer.data(), size);
    take(value_of<nlmsghdr>(notice).nlmsg_type, notice.substr(sizeof(nlmsghdr)));
  }
}

bool discard_notices(const Fd& notices) {
  bool any = false;
  while (recv(notices.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) any = true;
  return any;
}

}  // namespace tidegate::netlink
