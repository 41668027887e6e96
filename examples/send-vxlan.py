#!/usr/bin/env python3
"""Sends VXLAN datagrams through the servers of a local cluster, and prints what reaches the next hop."""
import argparse
import ipaddress
import itertools
import json
import pathlib
import select
import socket
import struct
import sys
import time

PACKET_BYTES = 1250  # Of the inner IP packet, which is what a cap counts.
PACKETS_PER_MEGABIT = 1_000_000 // (8 * PACKET_BYTES)
OUTSIDER = ipaddress.IPv4Address("198.51.100.1")


def host_and_port(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def datagram_to(member: ipaddress.IPv4Address) -> bytes:
    """A UDP packet in an Ethernet frame in VXLAN network 1. Its checksums are left at zero."""
    vxlan = bytes.fromhex("08000000 00000100")
    ethernet = bytes.fromhex("020000000002 020000000001 0800")
    ip = struct.pack("!BxH4xBB2x", 0x45, PACKET_BYTES, 64, socket.IPPROTO_UDP)
    udp = struct.pack("!HHH2x", 9, 9, PACKET_BYTES - 20)
    return vxlan + ethernet + (ip + OUTSIDER.packed + member.packed + udp).ljust(PACKET_BYTES, b"\0")


def send_and_count(options: argparse.Namespace) -> None:
    cluster = json.loads((options.dir / "cluster.json").read_text())
    servers = itertools.cycle(host_and_port(server["data"]) for server in cluster["servers"])
    datagram, per_second = datagram_to(options.to), options.mbps * PACKETS_PER_MEGABIT
    with socket.socket(type=socket.SOCK_DGRAM) as sender, socket.socket(type=socket.SOCK_DGRAM) as next_hop:
        next_hop.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        next_hop.bind(options.next_hop)
        for _ in range(options.seconds):
            start, arrived = time.monotonic(), 0
            for sent in range(1, per_second + 1):
                sender.sendto(datagram, next(servers))
                due = start + sent / per_second
                while select.select([next_hop], [], [], max(0, due - time.monotonic()))[0]:
                    next_hop.recv(1)
                    arrived += 1
            scale = PACKETS_PER_MEGABIT * (time.monotonic() - start)
            print(f"sent {per_second / scale:.1f} Mbps, and {arrived / scale:.1f} arrived")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=pathlib.Path, required=True, help="the cluster's directory")
    parser.add_argument("--next-hop", type=host_and_port, required=True, help="the cluster's next hop")
    parser.add_argument("--to", type=ipaddress.IPv4Address, required=True, help="a member's address")
    parser.add_argument("--mbps", type=int, required=True, help="the rate to send")
    parser.add_argument("--seconds", type=int, default=5)
    try:
        send_and_count(parser.parse_args())
    except OSError as error:
        sys.exit(str(error))
