#include "bump/dpdk_port.h"

#include <fmt/core.h>
#include <rte_dev.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/status.h"
#include "bump/dpdk.h"
#include "bump/linux_device.h"

namespace tidegate::bump {
namespace {

constexpr std::uint16_t kJumboMtu = 9216;

// Linux keeps a part of each buffer, and DPDK's header another.
constexpr unsigned kLongestLinuxFrame = RTE_MBUF_DEFAULT_DATAROOM - 256;

using Mbufs = std::array<rte_mbuf*, DpdkPort::kLongestBurst>;

Mbufs mbufs_of(std::span<const ports::Frame> frames) {
  Mbufs mbufs;
  for (std::size_t i = 0; i < frames.size(); ++i) mbufs[i] = static_cast<rte_mbuf*>(frames[i].handle);
  return mbufs;
}

rte_eth_conf settings_for(const rte_eth_dev_info& facts) {
  rte_eth_conf settings{};
  // Addresses alone, so that a datagram's fragments stay in order with the rest of its flow.
  settings.rx_adv_conf.rss_conf.rss_hf = facts.flow_type_rss_offloads & RTE_ETH_RSS_IP;
  if (settings.rx_adv_conf.rss_conf.rss_hf != 0) settings.rxmode.mq_mode = RTE_ETH_MQ_RX_RSS;
  settings.txmode.offloads = facts.tx_offload_capa & RTE_ETH_TX_OFFLOAD_MULTI_SEGS;
  settings.rxmode.offloads = facts.rx_offload_capa & RTE_ETH_RX_OFFLOAD_SCATTER;
  if (settings.rxmode.offloads != 0) {
    constexpr unsigned kLinkBytes = RTE_ETHER_HDR_LEN + 2 * RTE_VLAN_HLEN + RTE_ETHER_CRC_LEN;
    settings.rxmode.mtu = std::min<unsigned>({kJumboMtu, facts.max_mtu, facts.max_rx_pktlen - kLinkBytes});
  }
  return settings;
}

}  // namespace

absl::StatusOr<std::unique_ptr<DpdkPort>> DpdkPort::open(const ports::Spelling& spelling) {
  const std::optional<std::string> card = pci_address_of(spelling.text);
  const std::string name = card.value_or(spelling.name);
  if (std::uint16_t id = 0; (card || rte_dev_probe(spelling.text.c_str()) == 0) &&
                            rte_eth_dev_get_port_by_name(name.c_str(), &id) == 0)
    return std::unique_ptr<DpdkPort>(new DpdkPort(id));
  if (card) {
    return absl::FailedPreconditionError(fmt::format(
        "DPDK has no card at {0}. Install its driver, and run `dpdk-devbind.py -b vfio-pci {0}`", name));
  }
  return absl::FailedPreconditionError(fmt::format(
      "DPDK cannot open \"{}\". Give a PCI address, or a virtual device whose driver is installed, "
      "such as \"net_af_xdp0,iface=eth0\" or \"net_memif0,role=server\"",
      spelling.text));
}

DpdkPort::~DpdkPort() {
  rte_eth_dev_stop(id_);
  rte_eth_dev_close(id_);
}

absl::Status DpdkPort::start(std::span<rte_mempool* const> pools) {
  rte_eth_dev_info facts{};
  TIDEGATE_TRY(dpdk_status(rte_eth_dev_info_get(id_, &facts), "cannot query it"));
  const auto queues = static_cast<std::uint16_t>(pools.size());
  if (const unsigned most = std::min(facts.max_rx_queues, facts.max_tx_queues); most < queues) {
    return absl::InvalidArgumentError(
        fmt::format("it has {} queue(s) for {} threads. AF_XDP takes `queue_count`", most, queues));
  }
  if (const std::string_view driver = facts.driver_name;
      driver == "net_af_xdp" || driver == "net_af_packet") {
    linux_index_ = facts.if_index;
    if (driver == "net_af_xdp") TIDEGATE_TRY(check_linux_queues(linux_index_, queues));
    TIDEGATE_TRY(prepare_linux_device(linux_index_, kLongestLinuxFrame));
  }

  const rte_eth_conf settings = settings_for(facts);
  if (settings.txmode.offloads == 0) longest_frame_ = RTE_MBUF_DEFAULT_DATAROOM;
  TIDEGATE_TRY(dpdk_status(rte_eth_dev_configure(id_, queues, queues, &settings), "cannot configure it"));
  std::uint16_t in_length = kQueueLength;
  std::uint16_t out_length = kQueueLength;
  TIDEGATE_TRY(
      dpdk_status(rte_eth_dev_adjust_nb_rx_tx_desc(id_, &in_length, &out_length), "cannot size its queues"));
  for (std::uint16_t queue = 0; queue < queues; ++queue) {
    TIDEGATE_TRY(dpdk_status(rte_eth_rx_queue_setup(id_, queue, in_length, socket(), nullptr, pools[queue]),
                             "cannot open a receive queue"));
    TIDEGATE_TRY(dpdk_status(rte_eth_tx_queue_setup(id_, queue, out_length, socket(), nullptr),
                             "cannot open a transmit queue"));
  }
  TIDEGATE_TRY(dpdk_status(rte_eth_dev_start(id_), "cannot start it"));
  // A device that has no such switch filters nothing.
  const int result = rte_eth_promiscuous_enable(id_);
  return dpdk_status(result == -ENOTSUP ? 0 : result, "cannot make it take other machines' frames");
}

std::size_t DpdkPort::receive(std::size_t queue, std::span<ports::Frame> frames) {
  Mbufs mbufs;
  const std::size_t count = rte_eth_rx_burst(id_, queue, mbufs.data(), frames.size());
  for (std::size_t i = 0; i < count; ++i) {
    frames[i].bytes = rte_pktmbuf_mtod(mbufs[i], void*);
    frames[i].size = mbufs[i]->pkt_len;
    frames[i].handle = mbufs[i];
    rte_prefetch0(frames[i].bytes);
  }
  return count;
}

// A driver may take frames that it cannot send, and they would be billed.
std::size_t DpdkPort::send(std::size_t queue, std::span<const ports::Frame> frames) {
  if (link_.load(std::memory_order_relaxed) != Link::kUp) return 0;
  return rte_eth_tx_burst(id_, queue, mbufs_of(frames).data(), frames.size());
}

void DpdkPort::free(std::size_t /*queue*/, std::span<const ports::Frame> frames) {
  rte_pktmbuf_free_bulk(mbufs_of(frames).data(), frames.size());
}

DpdkPort::Link DpdkPort::check_link() {
  if (linux_index_ == 0) {
    rte_eth_link link{};
    const bool is_up = rte_eth_link_get_nowait(id_, &link) == 0 && link.link_status == RTE_ETH_LINK_UP;
    return link_ = is_up ? Link::kUp : Link::kDown;
  }
  const std::optional<LinuxLink> link = link_of_linux_device(linux_index_);
  if (!link) return link_ = Link::kGone;
  longest_frame_ = link->longest_frame;
  return link_ = link->is_up ? Link::kUp : Link::kDown;
}

std::uint64_t DpdkPort::overflowed() const {
  rte_eth_stats counts{};
  return rte_eth_stats_get(id_, &counts) == 0 ? counts.imissed : 0;
}

}  // namespace tidegate::bump
