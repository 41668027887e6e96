#include "daemon/attach/nft_sets.h"

#include <endian.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <sys/socket.h>

#include <array>

#include "base/status.h"
#include "net/netlink.h"
#include "net/socket.h"

namespace tidegate::attach {
namespace {

using netlink::attribute, netlink::bytes_of, netlink::request;

constexpr std::size_t kMostListBytes = 32'768;  // An attribute's length has 16 bits.

// NFPROTO_INET and NFPROTO_BRIDGE, whose header clashes with the C library's.
constexpr std::array<std::uint8_t, 2> kFamilies = {1, 7};

constexpr std::uint16_t type_of(unsigned message) { return NFNL_SUBSYS_NFTABLES << 8U | message; }

std::string nested(unsigned type, const std::string& value) { return attribute(type | NLA_F_NESTED, value); }

std::string filling(std::uint8_t family, const std::string& name, const std::set<int>& devices) {
  const std::string target = bytes_of(nfgenmsg{.nfgen_family = family}) +
                             netlink::text_attribute(NFTA_SET_ELEM_LIST_TABLE, "tidegate") +
                             netlink::text_attribute(NFTA_SET_ELEM_LIST_SET, name);
  std::string messages = request(type_of(NFT_MSG_DELSETELEM), 0, target);
  std::string list;
  for (const int device : devices) {
    list += nested(NFTA_LIST_ELEM, nested(NFTA_SET_ELEM_KEY, attribute(NFTA_DATA_VALUE, bytes_of(device))));
    if (list.size() < kMostListBytes && device != *devices.rbegin()) continue;
    messages += request(type_of(NFT_MSG_NEWSETELEM), NLM_F_CREATE,
                        target + nested(NFTA_SET_ELEM_LIST_ELEMENTS, list));
    list.clear();
  }
  return messages;
}

}  // namespace

absl::StatusOr<std::uint32_t> read_nft_generation() {
  std::uint32_t generation = 0;
  const auto take = [&](std::string_view entry) {
    entry.remove_prefix(std::min(entry.size(), sizeof(nfgenmsg)));
    generation = be32toh(netlink::value_of<std::uint32_t>(netlink::find_attribute(entry, NFTA_GEN_ID)));
  };
  TIDEGATE_TRY(netlink::dump(type_of(NFT_MSG_GETGEN), bytes_of(nfgenmsg{}), take, NETLINK_NETFILTER));
  return generation;
}

absl::Status fill_nft_sets(const std::map<std::string, std::set<int>>& sets, std::uint32_t generation) {
  constexpr const char* kWhat = "cannot change the barrier's sets";
  const std::string header = bytes_of(nfgenmsg{.res_id = htobe16(NFNL_SUBSYS_NFTABLES)});
  std::string batch =
      request(NFNL_MSG_BATCH_BEGIN, 0, header + attribute(NFNL_BATCH_GENID, bytes_of(htobe32(generation))));
  for (const std::uint8_t family : kFamilies) {
    for (const auto& [name, devices] : sets) batch += filling(family, name, devices);
  }
  batch += request(NFNL_MSG_BATCH_END, 0, header);
  const Fd kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_NETFILTER));
  if (kernel) enlarge_buffers(kernel, static_cast<int>(batch.size()));
  if (!kernel || send(kernel.get(), batch.data(), batch.size(), 0) < 0) return errno_status(kWhat);
  // By now the kernel has done it, or has sent its errors.
  const bool has_failed = netlink::discard_notices(kernel);
  return has_failed ? absl::AbortedError(kWhat) : absl::OkStatus();
}

}  // namespace tidegate::attach
