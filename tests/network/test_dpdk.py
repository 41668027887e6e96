"""Real packets through examples/dpdk, which shares a cap with an ordinary server.

    sender --VXLAN--> s0 (DPDK, two workers, af_packet on a veth pair) or s1 (tidegate server) --> sink

Usage: test_dpdk.py TIDEGATE_PROGRAM [DPDK_FORWARDER [TEST...]]
"""
import collections
import ipaddress
import json
import os
import pathlib
import re
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest

from host import floor
from network import SKIPPED, enter_own_namespaces, eventually, health, outer, run

ROUTER, DPDK, ORDINARY = "10.0.1.1", "10.0.1.2", "10.0.2.2"
MEMBERS = {4: "100.64.0.1", 6: "2001:db8::1"}
OUTSIDERS = {4: "198.51.100.7", 6: "2001:db8:1::7"}
LENGTH = 1250  # So a second of 10 Mbps is 1,000 packets.
FLOWS = 32
ECT, CE, DSCP = 2, 3, 0x28
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35

Arrival = collections.namedtuple("Arrival", "time_ns server port tos flow number datagram")


def datagram(flow, number, tos):
    """Even flows are IPv4, and odd ones IPv6."""
    version = 6 if flow % 2 else 4
    ends = b"".join(ipaddress.ip_address(end[version]).packed for end in (OUTSIDERS, MEMBERS))
    if version == 6:
        header = struct.pack("!IHBB", 6 << 28 | tos << 20, LENGTH - 40, 17, 64) + ends
    else:
        header = struct.pack("!BBHIBB", 0x45, tos, LENGTH, 0, 64, 17)
        header += struct.pack("!H", -int.from_bytes(header + ends, "big") % 0xffff) + ends
    packet = header + struct.pack("!4H", 1000 + flow, 9, LENGTH - len(header), 0)
    ethernet = bytes.fromhex("020000000002 020000000001" + ("86dd" if version == 6 else "0800"))
    tag = struct.pack("!II", flow, number)
    return bytes.fromhex("0800000000000100") + ethernet + packet.ljust(LENGTH - len(tag), b".") + tag


def most_in_a_second(arrivals):
    times = sorted(arrival.time_ns for arrival in arrivals)
    first = most = 0
    for last, end in enumerate(times):
        while end - times[first] >= 10**9:
            first += 1
        most = max(most, last - first + 1)
    return most


class Forwarder(unittest.TestCase):
    def setUp(self):
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.region = self.folder / "region.json"
        self.region.write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps", "next_hop": f"{ROUTER}:4789",
            "allocators": [{"id": "a0", "control": "127.0.0.1:7400", "admin": "127.0.0.1:7443"}],
            "servers": [{"id": server, "control": f"127.0.0.1:{port}", "data": f"{data}:4789",
                         "health": f"{outer(server)}:7480"}
                        for server, port, data in (("s0", 7401, DPDK), ("s1", 7402, ORDINARY))]}))
        self.sink = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.sink.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.sink.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
        self.sink.bind((ROUTER, 4789))
        self.senders = [self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(FLOWS)]

    def start(self, words):
        process = self.enterContext(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.kill)
        return process

    def start_region(self, cap):
        run([program, "init", "--config", self.region, "--id", "a0"])
        for role, node in (("allocator", "a0"), ("server", "s1")):
            self.start([program, role, "--config", self.region, "--id", node])
        # A ring holds all that a test sends, as af_packet moves flows off a ring that is nearly full.
        cpus = ",".join(map(str, os.sched_getaffinity(0)))
        self.forwarder = self.start([
            forwarder, "--no-huge", "--no-pci", "--no-shconf", "--no-telemetry", "-m", "512",
            "--lcores", f"(0-2)@({cpus})", "--vdev", "net_af_packet0,iface=dpdk0,qpairs=2,framecnt=16384",
            "--", self.region, "s0", DPDK, ROUTER])
        eventually(lambda: health("s0", "/readyz") and health("s1", "/readyz"))
        run([program, *f"group set acme --cap {cap} --members {' '.join(MEMBERS.values())} --wait".split(),
             "--endpoint", "http://127.0.0.1:7443", "--token-file", self.folder / "tokens"])
        # The router learns the forwarder's MAC address from the forwarder alone.
        run("ip neighbour flush dev router0")
        self.senders[0].sendto(b"", (DPDK, 9))
        eventually(lambda: "lladdr" in run(f"ip neighbour show {DPDK}"))

    def stop_forwarder(self):
        """What each worker has done."""
        self.forwarder.terminate()
        output = self.forwarder.communicate(timeout=60)[0]
        self.assertEqual(self.forwarder.returncode, 0)
        workers = [{name: int(count) for name, count in re.findall(r"(\w+) (\d+)", line)}
                   for line in re.findall(r"^worker \d+: (.*)", output, re.M)]
        self.assertEqual(len(workers), 2)
        return workers

    def offer(self, count, per_second, tos, server_of=lambda flow: DPDK):
        for sender in self.senders:
            sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, tos)
        datagrams = [datagram(number % FLOWS, number, tos) for number in range(count)]
        start = time.monotonic()
        for number, each in enumerate(datagrams):
            time.sleep(max(0, start + number / per_second - time.monotonic()))
            self.senders[number % FLOWS].sendto(each, (server_of(number % FLOWS), 4789))

    def collect(self):
        """All that comes until there is silence. Each flow must be in order, with no packet twice."""
        arrivals, last = [], collections.defaultdict(lambda: -1)
        self.sink.settimeout(2)
        while True:
            try:
                data, notes, _, (server, port) = self.sink.recvmsg(2000, 100)
            except TimeoutError:
                return arrivals
            notes = {level: note for level, _, note in notes}
            seconds, nanoseconds = struct.unpack("qq", notes[socket.SOL_SOCKET])
            flow, number = struct.unpack("!II", data[-8:])
            self.assertGreater(number, last[flow], f"flow {flow} through {server} is out of order")
            last[flow] = number
            arrivals.append(Arrival(seconds * 10**9 + nanoseconds, server, port,
                                    notes[socket.IPPROTO_IP][0], flow, number, data))

    def test_traffic_under_the_cap_crosses_unchanged_and_malformed_datagrams_are_counted(self):
        self.start_region("10Gbps")
        good = datagram(0, 0, 0)
        for bad in (b"", good[:-1], good + bytes(100), bytes(8) + good[8:]):
            self.senders[0].sendto(bad, (DPDK, 4789))
        self.offer(1000, 1000, DSCP)
        arrivals = self.collect()
        self.assertEqual(sorted(arrival.number for arrival in arrivals), list(range(1000)))
        for each in arrivals:
            self.assertEqual((each.server, each.port, each.tos, each.datagram),
                             (DPDK, self.senders[each.flow].getsockname()[1], DSCP,
                              datagram(each.flow, each.number, DSCP)))
        eventually(lambda: 'lost_packets_total{cause="malformed"} 4\n' in health("s0", "/metrics"))
        self.assertEqual(sum(worker["sent"] for worker in self.stop_forwarder()), 1000)

    def test_two_workers_and_another_server_keep_one_cap_and_each_flow_in_order(self):
        self.start_region("10Mbps")
        self.offer(12000, 3000, 0, lambda flow: DPDK if flow < 24 else ORDINARY)
        arrivals = self.collect()
        self.assertLessEqual(most_in_a_second(arrivals), 1010)
        with floor(self):
            self.assertGreaterEqual(most_in_a_second(arrivals), 900)
        for each in arrivals:
            self.assertEqual(each.datagram, datagram(each.flow, each.number, 0))
        by_server = collections.Counter(arrival.server for arrival in arrivals)
        self.assertGreater(by_server[ORDINARY], 0)
        workers = self.stop_forwarder()
        self.assertEqual(sum(worker["sent"] for worker in workers), by_server[DPDK])
        for worker in workers:
            self.assertGreater(min(worker["sent"], worker["held"], worker["dropped"]), 0, workers)

    def test_a_flood_that_allows_ecn_is_marked_in_both_headers_and_still_capped(self):
        self.start_region("10Mbps")
        self.offer(6000, 1500, DSCP | ECT)
        arrivals = self.collect()
        self.assertLessEqual(most_in_a_second(arrivals), 1010)
        for each in arrivals:
            self.assertIn(each.tos, (DSCP | ECT, DSCP | CE))
            self.assertEqual(each.datagram, datagram(each.flow, each.number, each.tos))
        self.assertEqual({each.flow % 2 for each in arrivals if each.tos == DSCP | CE}, {0, 1})


def lay_links():
    """The kernel has no address on dpdk0, so it leaves that link's frames to the forwarder."""
    for step in ["link set lo up", "link add router0 up type veth peer name dpdk0",
                 "link set dpdk0 up arp off", f"address add {ROUTER}/24 dev router0",
                 *(f"address add {address}/32 dev lo" for address in (ORDINARY, outer("s0"), outer("s1")))]:
        run(f"ip {step}")
    run("sysctl -w net.ipv4.ip_forward=0")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        print("skipped: the build found no DPDK (libdpdk-dev)")
        sys.exit(SKIPPED)
    enter_own_namespaces()
    program, forwarder = sys.argv.pop(1), sys.argv.pop(1)
    lay_links()
    unittest.main(verbosity=2)
