"""Real frames through wire servers.

Usage: test_wire.py TIDEGATE_PROGRAM [TEST...]
"""
import collections
import json
import pathlib
import re
import signal
import struct
import subprocess
import sys
import tempfile
import time
import unittest

from attached_router import skip_without_bpf
from host import floor
from network import SKIPPED, enter_own_namespaces, eventually, run, words_for
from wire_rig import (LINK_ADDRESSES, MEMBERS, SERVERS, STRANGERS, UNIT, Tap, WireRegion, frame,
                      fullest_second, lay_links, offer, packet)

FLOWS = 16
ECT, CE = 2, 3
LINK_CONTROL = [LINK_ADDRESSES + bytes.fromhex(start).ljust(48, b"\0") for start in (
    "0806 0001 0800 06 04 0001", "8100 0007 0806 0001 0800 06 04 0002",  # ARP
    "8809 01", "88cc", "0026 424203", "0026 fefe03")]  # LACP, LLDP, spanning tree and IS-IS


def download(number, **more):
    """Even flows are IPv4, and odd ones IPv6. A second of 10 Mbps is 1,000 of them."""
    version = 6 if number % 2 else 4
    return packet(STRANGERS[version], MEMBERS[version], flow=number % FLOWS, number=number, **more)


def upload(number, **more):
    version = 6 if number % 2 else 4
    return packet(MEMBERS[version], STRANGERS[version], flow=number % FLOWS, number=number, **more)


class Wire(unittest.TestCase):
    def setUp(self):
        self.region = WireRegion(program, pathlib.Path(self.enterContext(tempfile.TemporaryDirectory())))
        self.addCleanup(self.region.close)
        self.customer, self.internet = ([Tap(host, link) for link in (0, 1)]
                                        for host in ("customer", "internet"))
        for tap in self.customer + self.internet:
            self.addCleanup(tap.socket.close)

    def start(self, caps):
        self.region.start("s0", "s1")
        self.region.tidegate(f"group set acme {caps} --members {' '.join(MEMBERS.values())} --wait")

    def expect_bill(self, ingress, egress, group="acme"):
        def bill():
            usage = json.loads(self.region.tidegate(f"usage {group} --from 1h --json"))
            return usage["ingress"]["bytes"], usage["egress"]["bytes"]
        eventually(lambda: all(billed >= due for billed, due in zip(bill(), (ingress, egress))))
        self.assertEqual(bill(), (ingress, egress))

    def expect_order(self, arrivals):
        last = collections.defaultdict(lambda: -1)
        for arrival in arrivals:
            flow, number = struct.unpack("!II", arrival.frame[-8:])
            self.assertGreater(number, last[flow], f"flow {flow} is out of order")
            last[flow] = number

    def test_ip_crosses_unchanged_and_only_the_end_on_the_members_side_is_billed(self):
        self.start("--cap 10Gbps")
        self.region.tidegate(f"group set other --cap 10Gbps --members {' '.join(STRANGERS.values())} --wait")
        tags = ("", "81000007", "88a80007 81000008")
        down = [frame(download(number), tags[number % 3]) for number in range(300)]
        up = [frame(upload(number, length=100), tags[number % 3]) for number in range(300)]
        offer([(self.internet[0], each) for each in down] + [(self.customer[0], each) for each in up], 1000)
        self.assertCountEqual([arrival.frame for arrival in self.customer[0].collect()], down)
        self.assertCountEqual([arrival.frame for arrival in self.internet[0].collect()], up)
        self.expect_bill(300 * 1250, 300 * 100)
        self.expect_bill(0, 0, "other")

    def test_a_block_passes_the_links_own_protocols_and_no_frame_that_hides_ip(self):
        self.start("--cap blocked")
        free = [*LINK_CONTROL, frame(packet(MEMBERS[4], "224.0.0.5")), frame(packet("fe80::1", "fe80::2")),
                frame(packet("192.0.2.1", "192.0.2.2"))]
        hidden = [LINK_ADDRESSES + bytes.fromhex(start) + upload(0) for start in (
            "8847 000641ff", "8864 1100 0001 04e4 0021", "04ea aaaa03 000000 0800",
            "81000001 81000002 81000003 0800")]
        for each in (*hidden, frame(upload(0)), frame(upload(1), "81000007"), *free):
            self.customer[0].send(each)
        self.assertCountEqual([arrival.frame for arrival in self.internet[0].collect()], free)
        eventually(lambda: 'packets_total{cause="malformed"} 4\n' in self.region.ask("s0", "/metrics")[1])

    def test_two_servers_keep_each_directions_cap_and_bill_exactly(self):
        self.start("--cap 10Mbps")
        sends = []
        for number in range(8000):
            link = int(number % FLOWS >= 4)
            sends += [(self.internet[link], frame(download(number))),
                      (self.customer[link], frame(upload(number, tos=ECT)))]
        offer(sends, 4000)
        down, up = ([tap.collect() for tap in taps] for taps in (self.customer, self.internet))
        for by_link in (down, up):
            self.assertLessEqual(fullest_second(sum(by_link, [])), 1010)
            with floor(self):
                self.assertGreaterEqual(fullest_second(sum(by_link, [])), 900)
            for arrivals in by_link:
                self.assertTrue(arrivals)
                self.expect_order(arrivals)
        for arrival in sum(up, []):
            number = int.from_bytes(arrival.frame[-4:], "big")
            self.assertIn(arrival.frame, [frame(upload(number, tos=tos)) for tos in (ECT, CE)])
        self.expect_bill(1250 * sum(map(len, down)), 1250 * sum(map(len, up)))

    def test_a_flood_that_allows_ecn_is_marked_in_ipv4_and_ipv6_and_still_capped(self):
        self.start("--cap 10Mbps")
        offer([(self.customer[0], frame(upload(number, tos=ECT))) for number in range(6000)], 1500)
        arrivals = self.internet[0].collect()
        self.assertLessEqual(fullest_second(arrivals), 1010)
        numbers = {int.from_bytes(arrival.frame[-4:], "big"): arrival.frame for arrival in arrivals}
        self.assertEqual({number % 2 for number, each in numbers.items()
                          if each == frame(upload(number, tos=CE))}, {0, 1})

    def test_the_cap_holds_while_one_server_freezes_and_wakes_and_the_other_is_killed(self):
        def faults():
            for node, what in (("s0", signal.SIGSTOP), ("s0", signal.SIGCONT), ("s1", signal.SIGKILL)):
                time.sleep(1.2)
                self.region.nodes[node].send_signal(what)
        self.start("--cap 10Mbps")
        offer([(self.internet[number // 2 % 2], frame(download(number))) for number in range(20000)], 4000,
              faults)
        self.assertLessEqual(fullest_second(sum((tap.collect() for tap in self.customer), [])), 1010)
        self.region.start("s1")

    def test_tcp_fills_its_cap_and_a_planned_stop_exits_in_order(self):
        """One flow alone may stop offering the cap: see journal/bugs/one-flow-backs-off.md."""
        self.start("--cap 50Mbps")
        for address, direction in ((STRANGERS[4], ""), (STRANGERS[6], "--reverse")):
            with subprocess.Popen(words_for("iperf3 --server --one-off", "internet"),
                                  stdout=subprocess.DEVNULL) as server:
                try:
                    eventually(lambda: ":5201" in run("ss -ltn", "internet"))
                    report = json.loads(run(f"iperf3 -J -c {address} -t 3 -O 1 -P 8 {direction}", "customer"))
                finally:
                    server.kill()
            with floor(self):
                self.assertGreater(report["end"]["sum_received"]["bits_per_second"], 0.9 * 0.95 * 50e6)
            self.assertLess(report["end"]["sum_received"]["bits_per_second"], 50e6)
        self.region.nodes["s0"].terminate()
        self.assertEqual(self.region.nodes["s0"].wait(30), 0)

    def test_a_dead_port_makes_the_server_unready_and_is_named_and_nothing_is_billed_for_it(self):
        self.start("--cap 10Gbps")
        run("ip link set eth0 down", "internet")
        self.addCleanup(run, "ip link set eth0 up", "internet")
        eventually(lambda: self.region.ask("s0", "/readyz") == (503, "the port `outside` has no link\n"))
        eventually(lambda: "s0: the port `outside` has no link" in self.region.attempt("status").stdout)
        offer([(self.customer[0], frame(upload(number))) for number in range(100)], 1000)
        time.sleep(0.5)
        run("ip link set eth0 up", "internet")
        eventually(lambda: self.region.attempt("status --check").returncode == 0)
        self.customer[0].send(frame(upload(0, length=100)))
        self.expect_bill(0, 100)

    def test_a_frame_that_is_too_long_for_the_other_port_is_not_billed(self):
        run("ip link set outside0 mtu 1280")
        self.addCleanup(run, "ip link set outside0 mtu 1500")
        self.start("--cap 10Gbps")
        for length in (1400, 1280):
            self.customer[0].send(frame(upload(0, length=length)))
        self.expect_bill(0, 1280)
        eventually(lambda: re.search(r'"too_big": *1400\b', self.region.tidegate("explain acme --json")))

    def test_a_server_exits_if_its_device_is_deleted(self):
        run("ip link add spare up type veth peer name far")
        run("ip link set far up")
        self.region.write([{"wire": {**SERVERS[0]["wire"], "outside": "net_af_xdp0,iface=spare"}},
                           SERVERS[1]])
        self.region.start("s0", "s1")
        run("ip link delete spare")
        self.assertEqual(self.region.nodes["s0"].wait(30), 1)

    def test_frames_cross_two_servers_that_memif_joins_and_both_bill_them(self):
        memif = f"net_memif0,socket-abstract=no,socket={self.region.folder}/memif"
        self.region.write([{"wire": {**SERVERS[0]["wire"], "members": memif + ",role=server"}},
                           {"wire": {**SERVERS[0]["wire"], "outside": memif}}])
        self.start("--cap 10Gbps")
        down = [frame(download(number, length=100 + 4 * number)) for number in range(300)]
        up = [frame(upload(number)) for number in range(300)]
        offer([(self.internet[0], each) for each in down] + [(self.customer[0], each) for each in up], 1000)
        self.assertCountEqual([arrival.frame for arrival in self.customer[0].collect()], down)
        self.assertCountEqual([arrival.frame for arrival in self.internet[0].collect()], up)
        self.expect_bill(2 * sum(range(100, 1300, 4)), 2 * 300 * 1250)

    def test_a_second_server_on_the_same_devices_is_refused_and_leaves_the_first_alone(self):
        self.start("--cap 10Gbps")
        second = subprocess.run(self.region.command("server", "s0"), capture_output=True, text=True,
                                timeout=60)
        self.internet[0].send(frame(download(0)))
        self.expect_bill(1250, 0)
        self.assertIn("another wire server has outside0", second.stderr)

    def test_memif_starts_again_after_a_crash(self):
        port = "net_memif{0},id={0},role=server,socket-abstract=no,socket=" + f"{self.region.folder}/memif"
        self.region.write([{"wire": {"outside": port.format(0), "members": port.format(1)}}, SERVERS[1]])
        for _ in range(2):
            with subprocess.Popen(self.region.command("server", "s0")) as server:
                eventually(lambda: server.poll() is not None or "link" in self.region.ask("s0", "/readyz")[1])
                self.assertIsNone(server.poll())
                server.kill()

    def test_the_unit_allows_every_system_call_of_a_start(self):
        if subprocess.getstatusoutput("strace true && systemd-analyze --version")[0] != 0:
            self.skipTest("it needs strace and systemd-analyze")

        def calls_in(names):
            for name in names:
                if name.startswith("@"):
                    listing = run(f"systemd-analyze syscall-filter {name}")
                    yield from calls_in(re.findall(r"^ +([@\w-]+)$", listing, re.M))
                yield name
        allowed = set(calls_in(re.search("^SystemCallFilter=(.*)", UNIT.read_text(), re.M)[1].split()))
        # It opens both ports, and then finds that it may not have the core.
        self.region.write([{"wire": {**SERVERS[0]["wire"], "cores": [1023]}}, SERVERS[1]])
        log = self.region.folder / "calls"
        subprocess.run(["strace", "-f", "-o", log, *self.region.command("server", "s0")], timeout=120)
        made = set(re.findall(r"^\d+ +(\w+)\(", log.read_text(), re.M))
        self.assertIn("bpf", made)
        self.assertEqual(made - allowed, set())

    def test_crossed_cables_fail_the_status(self):
        self.start("--cap 10Mbps")
        eventually(lambda: self.region.attempt("status --check").returncode == 0)
        offer([(self.customer[0], frame(download(number))) for number in range(300)], 100)
        eventually(lambda: "swap it with `members`" in self.region.attempt("status").stdout)
        self.assertNotEqual(self.region.attempt("status --check").returncode, 0)

    def test_bad_ports_get_a_message_that_names_the_cause(self):
        good = SERVERS[0]["wire"]
        for settings, code, message in (
                ({"wire": {**good, "outside": "outside0"}}, 1, "Give a PCI address, or a virtual device"),
                ({"wire": {**good, "members": "net_af_xdp1,iface=none"}}, 1, "the port `members`: DPDK"),
                ({"wire": {**good, "outside": "ffff:ff:1f.7"}}, 1, "huge pages|has no card"),
                ({"wire": {**good, "members": "net_af_xdp1,iface=outside0"}}, 2, "both ports name"),
                ({"wire": {**good, "members": "net_memif0,role=master"}}, 2, "the port `members`: role"),
                ({"wire": good, "threads": 2}, 2, r"1 queue\(s\) for 2 threads"),
                ({"wire": {**good, "outside": "net_af_xdp0,iface=outside1"}}, 2, "has 2 receive queues"),
                ({"wire": {**good, "cores": [1023]}}, 2, "may not run on core 1023")):
            self.region.write([settings, SERVERS[1]])
            done = subprocess.run(self.region.command("server", "s0"), capture_output=True, text=True,
                                  timeout=60)
            self.assertRegex(done.stderr, message)
            self.assertEqual(done.returncode, code, done.stderr)


if __name__ == "__main__":
    if not pathlib.Path(sys.argv[1]).with_name("tidegate-wire").exists():
        print("skipped: the build found no DPDK (libdpdk-dev)")
        sys.exit(SKIPPED)
    enter_own_namespaces()
    skip_without_bpf()
    program = sys.argv.pop(1)
    lay_links()
    unittest.main(verbosity=2)
