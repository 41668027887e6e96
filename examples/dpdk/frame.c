#include "frame.h"

#include <rte_arp.h>
#include <rte_ip.h>
#include <rte_udp.h>
#include <rte_vxlan.h>
#include <string.h>

#define HEADER_BYTES (RTE_ETHER_HDR_LEN + sizeof(struct rte_ipv4_hdr) + sizeof(struct rte_udp_hdr))

static struct rte_ether_hdr* ether_of(const struct rte_mbuf* frame) {
  return rte_pktmbuf_mtod(frame, struct rte_ether_hdr*);
}

static struct rte_ipv4_hdr* ip_of(const struct rte_mbuf* frame) { return (void*)(ether_of(frame) + 1); }

static struct rte_udp_hdr* udp_of(const struct rte_mbuf* frame) { return (void*)(ip_of(frame) + 1); }

static void turn_around(struct rte_ether_hdr* ether, const struct addresses* addresses) {
  ether->dst_addr = ether->src_addr;
  ether->src_addr = addresses->mac;
}

bool frame_is_vxlan(const struct rte_mbuf* frame, const struct addresses* addresses) {
  const struct rte_ipv4_hdr* ip = ip_of(frame);
  return frame->data_len >= HEADER_BYTES && ether_of(frame)->ether_type == RTE_BE16(RTE_ETHER_TYPE_IPV4) &&
         ip->version_ihl == RTE_IPV4_VHL_DEF && ip->next_proto_id == IPPROTO_UDP &&
         ip->dst_addr == addresses->own && udp_of(frame)->dst_port == RTE_BE16(RTE_VXLAN_DEFAULT_PORT);
}

struct datagram frame_datagram(const struct rte_mbuf* frame) {
  const struct rte_ipv4_hdr* ip = ip_of(frame);
  struct rte_udp_hdr* udp = udp_of(frame);
  const size_t length = rte_be_to_cpu_16(udp->dgram_len);
  /* A datagram with an IP packet in it needs no padding, so any other byte would travel uncharged. */
  const bool whole = (ip->fragment_offset & RTE_BE16(RTE_IPV4_HDR_MF_FLAG | RTE_IPV4_HDR_OFFSET_MASK)) == 0 &&
                     rte_be_to_cpu_16(ip->total_length) == sizeof *ip + length && frame->nb_segs == 1 &&
                     frame->data_len == RTE_ETHER_HDR_LEN + sizeof *ip + length;
  return (struct datagram){udp + 1, whole ? length - sizeof *udp : 0};
}

tidegate_tunnel frame_source(const struct rte_mbuf* frame) {
  tidegate_tunnel source = {.port = udp_of(frame)->src_port};
  memcpy(source.address, &ip_of(frame)->src_addr, sizeof(rte_be32_t));
  return source;
}

void frame_mark(struct rte_mbuf* frame) {
  struct rte_ipv4_hdr* ip = ip_of(frame);
  if (ip->type_of_service & RTE_IPV4_HDR_ECN_MASK) ip->type_of_service |= RTE_IPV4_HDR_ECN_CE;
}

/* The source port stays, so routers further on still tell the flows apart. So do DSCP and ECN. */
void frame_send_on(struct rte_mbuf* frame, const struct addresses* addresses) {
  turn_around(ether_of(frame), addresses);
  struct rte_ipv4_hdr* ip = ip_of(frame);
  ip->src_addr = addresses->own;
  ip->dst_addr = addresses->next_hop;
  ip->fragment_offset = RTE_BE16(RTE_IPV4_HDR_DF_FLAG);
  ip->time_to_live = IPDEFTTL;
  ip->hdr_checksum = 0;
  ip->hdr_checksum = rte_ipv4_cksum(ip);
  udp_of(frame)->dgram_cksum = 0; /* None, as RFC 7348 recommends. */
}

bool frame_answer_arp(struct rte_mbuf* frame, const struct addresses* addresses) {
  struct rte_ether_hdr* ether = ether_of(frame);
  struct rte_arp_hdr* arp = (void*)(ether + 1);
  if (frame->data_len < sizeof *ether + sizeof *arp || ether->ether_type != RTE_BE16(RTE_ETHER_TYPE_ARP) ||
      arp->arp_opcode != RTE_BE16(RTE_ARP_OP_REQUEST) || arp->arp_data.arp_tip != addresses->own) {
    return false;
  }
  turn_around(ether, addresses);
  arp->arp_opcode = RTE_BE16(RTE_ARP_OP_REPLY);
  arp->arp_data = (struct rte_arp_ipv4){.arp_sha = addresses->mac,
                                        .arp_sip = addresses->own,
                                        .arp_tha = arp->arp_data.arp_sha,
                                        .arp_tip = arp->arp_data.arp_sip};
  return true;
}
