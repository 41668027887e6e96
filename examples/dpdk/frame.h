/* The outer Ethernet, IPv4 and UDP headers. The library sees only the VXLAN datagram inside them. */
#pragma once

#include <rte_ether.h>
#include <rte_mbuf.h>
#include <stdbool.h>
#include <tidegate/tidegate.h>

/* NOLINTBEGIN(readability-identifier-naming): this is C. */
struct addresses {
  struct rte_ether_addr mac;
  rte_be32_t own;
  rte_be32_t next_hop;
};

struct datagram {
  void* bytes;
  size_t size;
};
/* NOLINTEND(readability-identifier-naming) */

/* Whether it is for the VXLAN port of this server. */
bool frame_is_vxlan(const struct rte_mbuf* frame, const struct addresses* addresses);

/* The UDP payload of such a frame. It is empty if the frame is a fragment or its lengths are wrong. */
struct datagram frame_datagram(const struct rte_mbuf* frame);

/* The outer source of such a frame. */
tidegate_tunnel frame_source(const struct rte_mbuf* frame);

/* Sets "congestion experienced" in the outer header, if the tunnel carries ECN. */
void frame_mark(struct rte_mbuf* frame);

/* Addresses it to the next hop, by way of the router that it came from. */
void frame_send_on(struct rte_mbuf* frame, const struct addresses* addresses);

/* If it is an ARP request for this server's address, turns it into the reply and returns true. */
bool frame_answer_arp(struct rte_mbuf* frame, const struct addresses* addresses);
