"""What customers may do over stock tunnels, each case in a network of its own.

Usage: test_customers.py TIDEGATE_PROGRAM [TEST]
"""
import array
import fcntl
import json
import pathlib
import random
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest

from network import (ANYCAST, INNER, SERVERS, SUBNETS, Network, enter_own_namespaces, eventually, health,
                     made_on, outer, run)

TCP_MD5SIG = 14
SIOCETHTOOL = 0x8946
ETHTOOL_SGRO = 0x2c
SIDES = {"customer": "10.9.9.1", "border": "10.9.9.2"}


class AnycastSides(Network):
    """On trial, with an anycast address for each side."""

    def lay_links(self) -> None:
        super().lay_links()
        for host, address in SIDES.items():
            run(f"ip address add {address}/32 dev lo", host)
            run(f"ip route add {address} via {outer(host)}")

    def write_region(self) -> None:
        super().write_region()
        file = self.folder / "region.json"
        file.write_text(json.dumps({**json.loads(file.read_text()), "trial": True,
                                    "next_hop": f"{SIDES['border']}:4789",
                                    "ingress_next_hop": f"{SIDES['customer']}:4789"}))


class Customers(unittest.TestCase):
    def lay(self, kind: type = Network) -> Network:
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        network = kind(program, pathlib.Path(scratch.name))
        self.addCleanup(network.close)
        eventually(lambda: all("leased" in (health(server, "/readyz") or "") for server in SERVERS))
        network.tidegate(f"group set acme --cap 10Gbps --members {' '.join(INNER['customer'])} --wait")
        return network

    def tcp_socket(self, host: str, address: str) -> socket.socket:
        made = made_on(host, lambda: socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET))
        self.addCleanup(made.close)
        made.settimeout(20)
        return made

    def expect_whole(self, listener: socket.socket, client: socket.socket, address: str,
                     sizes: list[int]) -> None:
        listener.bind((address, 0))
        listener.listen()
        client.connect(listener.getsockname()[:2])
        with listener.accept()[0] as server, server.makefile("rb") as reader:
            server.settimeout(20)
            for size in sizes:
                content = random.Random(size).randbytes(size)
                threading.Thread(target=client.sendall, args=(content,)).start()
                self.assertTrue(reader.read(size) == content, size)

    def test_tcp_in_an_overlay_or_behind_a_routing_header_arrives_whole(self) -> None:
        self.lay()
        for overlay, option in enumerate(["udpcsum", "noudpcsum"]):
            for near, far, number in (("customer", "border", 1), ("border", "customer", 2)):
                run(f"ip link add own{overlay} up type vxlan id 9 dstport 847{overlay} dev vx0 "
                    f"remote {INNER[far][0]} {option}", near)
                run(f"ip address add 10.77.{overlay}.{number}/24 dev own{overlay}", near)
            address = f"10.77.{overlay}.2"
            self.expect_whole(self.tcp_socket("border", address), self.tcp_socket("customer", address),
                              address, [1, 300_000])
        run("sysctl -w net.ipv6.conf.all.seg6_enabled=1 net.ipv6.conf.vx0.seg6_enabled=1", "border")
        address = INNER["border"][1]
        client = self.tcp_socket("customer", address)
        client.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RTHDR,
                          bytes([0, 2, 4, 0, 0, 0, 0, 0]) + socket.inet_pton(socket.AF_INET6, address))
        self.expect_whole(self.tcp_socket("border", address), client, address, [1, 300_000])
        self.assertRegex(run("nstat -asz TcpInCsumErrors UdpInCsumErrors", "border"),
                         r"(InCsumErrors +0 [^I]*){2}")

    def test_a_signed_segment_arrives_over_jumbo_links(self) -> None:
        self.lay()
        for host in SUBNETS:
            run(f"ip link set {host} mtu 9000")
            run("ip link set eth0 mtu 9000", host)
        ends = {host: self.tcp_socket(host, "") for host in INNER}
        for host, peer in (("customer", "border"), ("border", "customer")):
            run("ip link set vx0 mtu 8950", host)
            try:
                ends[host].setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, struct.pack(
                    "H2x4s120xBBHI80s", socket.AF_INET, socket.inet_aton(INNER[peer][0]), 0, 0, 6, 0,
                    b"secret"))
            except OSError as error:
                self.skipTest(f"this kernel signs no segments: {error}")
        off = array.array("I", [ETHTOOL_SGRO, 0])  # Or the receiver joins the pieces again.
        fcntl.ioctl(ends["customer"], SIOCETHTOOL, struct.pack("16sP16x", b"vx0", off.buffer_info()[0]))
        self.expect_whole(ends["customer"], ends["border"], INNER["customer"][0], [1600, 8000])
        self.assertRegex(run("nstat -asz TcpExtTCPMD5Failure", "customer"), r"Failure +0 ")

    def test_one_customers_arp_leaves_room_for_anothers(self) -> None:
        network = self.lay()
        network.tidegate("group set noisy --cap 10Mbps --members 100.65.0.0/24 --wait")
        for host in range(60):  # They make no more customers of it.
            network.tidegate(f"ceiling set noisy 100.65.0.{host} --cap 10Mbps")
        network.tidegate("rollout --wait")

        def request(mac: int, address: str) -> bytes:
            source = bytes([2, 0, 0, 0, 0, mac])
            return (bytes.fromhex("0800000000000100 ffffffffffff") + source
                    + bytes.fromhex("0806 000108000604 0001") + source + socket.inet_aton(address)
                    + bytes(6) + socket.inet_aton("100.66.0.1"))

        run("ip link delete vx0", "border")
        with made_on("customer", lambda: socket.socket(type=socket.SOCK_DGRAM)) as tunnel, \
                made_on("border", lambda: socket.socket(type=socket.SOCK_DGRAM)) as sink:
            sink.bind(("", 4789))
            sink.settimeout(5)
            for _ in range(10):
                for host in range(60):
                    tunnel.sendto(request(host, f"100.65.0.{host}"), (ANYCAST, 4789))
                quiet = request(200, INNER["customer"][0])
                tunnel.sendto(quiet, (ANYCAST, 4789))
                while sink.recv(100) != quiet:
                    pass
                time.sleep(0.1)

    def test_anycast_sides_get_none_of_their_own_packets_back(self) -> None:
        network = self.lay(AnycastSides)
        for node in network.nodes.values():  # A power cut, after which only the servers come back.
            node.kill()
            node.wait()
        for server in SERVERS:
            network.start(server)
        eventually(lambda: all(health(server, "/readyz") for server in SERVERS))
        for address in INNER["customer"]:
            run(f"ping -c 3 -i 0.05 -w 20 {address}", "border")

    def test_an_endpoint_that_is_no_next_hop_finds_a_member_over_ipv6(self) -> None:
        self.lay()
        run("ip address add 10.0.2.3/24 dev eth0", "border")
        run("ip link set vx0 type vxlan local 10.0.2.3", "border")
        run(f"ping -c 1 -w 20 {INNER['customer'][1]}", "border")


if __name__ == "__main__":
    if len(sys.argv) == 2:  # Each test in namespaces of its own.
        names = unittest.defaultTestLoader.getTestCaseNames(Customers)
        codes = [subprocess.run([sys.executable, "-B", *sys.argv, f"Customers.{name}"]).returncode
                 for name in names]
        sys.exit(next((code for code in codes if code != 0), 0))
    enter_own_namespaces()
    program = pathlib.Path(sys.argv.pop(1)).resolve()
    unittest.main(verbosity=2)
