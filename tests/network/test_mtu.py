"""Narrow links before and behind the servers, with real TCP and both IP versions inside and outside.

    border --- router --- core --- customer --- guest
                 |
               s0, s1

VXLAN runs between the border and the customer, which routes for its guest.

Usage: test_mtu.py TIDEGATE_PROGRAM [TEST...]
"""
import contextlib
import ipaddress
import json
import pathlib
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from network import enter_own_namespaces, eventually, health, made_on, run, words_for

SERVERS = ["s0", "s1"]
# Each host's subnet, and the host at the other end of its eth0. None is the router.
UPLINKS = {"border": (2, None), "core": (3, None), "customer": (4, "core"), "guest": (5, "customer"),
           "s0": (10, None), "s1": (11, None)}
GUEST = ("10.0.5.2", "fd00:5::2")
WITHOUT_PRIVILEGE = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
IP_MTU_DISCOVER, IP_PMTUDISC_PROBE = 10, 3


def ip(host, *steps):
    subprocess.run(words_for("ip -batch -", host), input="\n".join(steps), text=True, check=True)


def lay_links():
    for host in UPLINKS:
        run(f"ip netns add {host}")
    for host in [None, *UPLINKS]:
        run("ip link set lo up", host)
        run("sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 "
            "net.ipv6.conf.default.accept_dad=0 net.ipv4.tcp_no_metrics_save=1 "
            "net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 "
            "net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1", host)
    for host, (net, above) in UPLINKS.items():
        ip(above, f"link add {host} up type veth peer name eth0 netns {host}",
           f"address add 10.0.{net}.1/24 dev {host}", f"address add fd00:{net}::1/64 dev {host}")
        ip(host, "link set eth0 up", f"address add 10.0.{net}.2/24 dev eth0",
           f"address add fd00:{net}::2/64 dev eth0", f"route add 0.0.0.0/0 via 10.0.{net}.1",
           f"route add ::/0 via fd00:{net}::1")
    for server in SERVERS:
        ip(server, "address add 10.9.9.9/32 dev lo", "address add fd09::9/128 dev lo")
    ip(None, "route add 10.0.4.0/24 via 10.0.3.2", "route add fd00:4::/64 via fd00:3::2",
       "route add 10.9.9.9 nexthop via 10.0.10.2 nexthop via 10.0.11.2",
       "route add fd09::9 nexthop via fd00:10::2 nexthop via fd00:11::2")


def set_mtu(host, mtu):
    """Of both ends of the host's uplink."""
    ip(host, f"link set eth0 mtu {mtu}")
    ip(UPLINKS[host][1], f"link set {host} mtu {mtu}")


def forget_paths(host):
    run("ip -4 route flush cache", host)
    run("ip -6 route flush cache", host)


def counter(host, name):
    return int(run(f"nstat -asz {name}", host).split()[2])


def refused():
    name = 'tidegate_server_lost_packets_total{cause="too_big"} '
    return sum(int(health(server, "/metrics").split(name)[1].split()[0]) for server in SERVERS)


def burst(size, count=64):
    """How many IPv4 packets of this size reach the guest, each of its own flow. Their senders ignore ICMP."""
    with made_on("guest", lambda: socket.socket(type=socket.SOCK_DGRAM)) as sink:
        sink.bind((GUEST[0], 0))
        sink.settimeout(0.5)
        senders = made_on("border", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)])
        for sender in senders:
            with sender:
                sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE)
                sender.sendto(bytes(size - 28), sink.getsockname())
        arrived = 0
        with contextlib.suppress(TimeoutError):
            while arrived < count and sink.recv(2000):
                arrived += 1
        return arrived


class OverIpv4(unittest.TestCase):
    ANYCAST, BORDER, CUSTOMER = "10.9.9.9", "10.0.2.2", "10.0.4.2"
    CORE, GATEWAY = "10.0.3.2", "10.0.{}.1"
    ENDPOINT = "{}:4789"
    OVERHEAD = 50

    @classmethod
    def setUpClass(cls):
        cls.folder = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        for host, local, last in ("border", cls.BORDER, 254), ("customer", cls.CUSTOMER, 1):
            ip(host,
               f"link add vx0 up type vxlan id 1 dev eth0 local {local} remote {cls.ANYCAST} dstport 4789",
               f"address add 100.64.0.{last}/24 dev vx0", f"address add 2001:db8::{last}/64 dev vx0")
            cls.addClassCleanup(ip, host, "link delete vx0")
        ip("border", "route add 10.0.5.0/24 via 100.64.0.1", "route add fd00:5::/64 via 2001:db8::1")
        cls.start_region()

    @classmethod
    def start_region(cls):
        region = cls.folder / "region.json"
        own = {server: f"10.0.{UPLINKS[server][0]}.2" for server in SERVERS}
        region.write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps", "inner_mtu": 1400,
            "next_hop": cls.ENDPOINT.format(cls.BORDER),
            "ingress_next_hop": cls.ENDPOINT.format(cls.CUSTOMER),
            "allocators": [{"id": "a0", "control": "10.0.2.1:7400", "admin": "127.0.0.1:7443"}],
            "servers": [{"id": server, "control": f"{own[server]}:7400", "health": f"{own[server]}:7480",
                         "data": cls.ENDPOINT.format(cls.ANYCAST)} for server in SERVERS]}))
        run([program, "init", "--config", region, "--id", "a0"])
        for role, node, host in [("allocator", "a0", None), *(("server", each, each) for each in SERVERS)]:
            command = [*WITHOUT_PRIVILEGE, program, role, "--config", region, "--id", node]
            cls.addClassCleanup(cls.enterClassContext(subprocess.Popen(words_for(command, host))).kill)
        eventually(lambda: all(health(server, "/readyz") is not None for server in SERVERS))

    def tidegate(self, command):
        return run([program, *command.split(), "--endpoint", "http://127.0.0.1:7443",
                    "--token-file", self.folder / "tokens"])

    def setUp(self):
        self.full = 1500 - self.OVERHEAD
        for host in UPLINKS:
            set_mtu(host, 1500)
            forget_paths(host)
        eventually(lambda: burst(self.full) == 64)

    def check_tcp(self):
        content = random.Random(1).randbytes(2_000_000)
        for offloads in "off", "on":
            run(f"ethtool -K vx0 tx {offloads}", "border")
            for family, address in zip((socket.AF_INET, socket.AF_INET6), GUEST):
                with self.subTest(offloads=offloads, to=address):
                    forget_paths("border")
                    self.assertTrue(self.download(family, address, content) == content)

    def download(self, family, address, content):
        with (made_on("guest", lambda: socket.create_server((address, 0), family=family)) as listener,
              made_on("border", lambda: socket.create_connection(listener.getsockname()[:2], 20)) as sender,
              listener.accept()[0] as receiver, ThreadPoolExecutor(1) as thread):
            thread.submit(sender.sendall, content)
            receiver.settimeout(20)
            received, deadline = bytearray(), time.monotonic() + 20
            while len(received) < len(content) and time.monotonic() < deadline:
                received += receiver.recv(1 << 20)
            return received

    def test_tcp_crosses_a_narrow_link_two_routers_behind_the_servers(self):
        set_mtu("customer", 1380)
        self.check_tcp()

    def test_tcp_crosses_two_narrow_links_in_a_row(self):
        set_mtu("core", 1440)
        set_mtu("customer", 1380)
        self.check_tcp()

    def test_tcp_crosses_the_narrow_links_of_the_servers(self):
        for server in SERVERS:
            set_mtu(server, 1380)
        self.check_tcp()

    def test_tcp_crosses_a_narrow_link_beyond_the_tunnel(self):
        set_mtu("guest", 1300)
        self.check_tcp()

    def test_every_server_learns_of_a_narrow_link_and_bills_only_what_fits(self):
        def billed():
            return sum(int(row.split(",")[3]) for row in self.tidegate("usage acme --csv").splitlines()[1:])

        def too_big():
            explained = json.loads(self.tidegate("explain acme --json"))
            return explained["ingress"]["dropped_bytes_by_cause"]["too_big"]

        set_mtu("customer", 1400)
        self.tidegate(f"group set acme --cap 1Gbps --members {GUEST[0]} --wait")
        time.sleep(3)  # An idle server probes once a second.
        fits = 1400 - self.OVERHEAD
        self.assertEqual((burst(fits + 1), burst(fits)), (0, 64))
        eventually(lambda: (billed(), too_big()) == (64 * fits, 64 * (fits + 1)), 20)

    def test_a_mended_link_is_used_within_seconds(self):
        set_mtu("customer", 1400)
        for _ in range(3):
            self.assertEqual(burst(self.full), 0)
        set_mtu("customer", 1500)
        eventually(lambda: burst(self.full) == 64, 15)

    def test_the_mtu_of_a_route_holds_while_the_kernel_remembers_a_smaller_one(self):
        for server in SERVERS:
            ip(server, f"route add {self.CUSTOMER} via {self.GATEWAY.format(UPLINKS[server][0])} mtu 1450")
            self.addCleanup(ip, server, f"route delete {self.CUSTOMER}")
        fits = 1450 - self.OVERHEAD
        set_mtu("customer", 1400)
        for _ in range(3):
            self.assertEqual(burst(fits), 0)
        set_mtu("customer", 1500)
        eventually(lambda: burst(fits) == 64, 15)
        self.assertEqual(burst(fits + 1), 0)

    def check_that_all_full_packets_are_refused(self):
        def refuse_a_burst():
            before = refused()
            burst(self.full)
            return refused() - before == 64

        eventually(refuse_a_burst, 15)
        for _ in range(6):  # Longer than a link is believed without an answer.
            self.assertTrue(refuse_a_burst())

    def test_one_narrow_path_among_equal_ones_is_found_and_kept(self):
        self.addCleanup(ip, None, f"route delete {self.CUSTOMER}", "link delete detour")
        ip(None, "link add detour up mtu 1400 type veth peer name detour mtu 1400 netns core",
           "address add 10.0.6.2/24 dev detour", "address add fd00:6::2/64 dev detour")
        ip("core", "link set detour up", "address add 10.0.6.1/24 dev detour",
           "address add fd00:6::1/64 dev detour")
        ip(None, f"route add {self.CUSTOMER} nexthop via {self.CORE} nexthop via {self.GATEWAY.format(6)}")
        self.check_that_all_full_packets_are_refused()

    def test_servers_whose_routes_prefer_the_anycast_address_learn_too(self):
        for server in SERVERS:
            gateway = self.GATEWAY.format(UPLINKS[server][0])
            ip(server, f"route add {self.CUSTOMER} via {gateway} src {self.ANYCAST}")
            self.addCleanup(ip, server, f"route delete {self.CUSTOMER}")
        set_mtu("customer", 1400)
        self.check_that_all_full_packets_are_refused()

    @contextlib.contextmanager
    def firewall(self, host, hook, rule):
        table = f"table inet wall {{ chain rules {{ type filter hook {hook} priority 0; {rule}; }}; }}"
        subprocess.run(words_for("nft -f -", host), input=table, text=True, check=True)
        try:
            yield
        finally:
            run("nft delete table inet wall", host)

    def probes_lost(self):
        """To any port. Unlike a VXLAN header, a probe starts with a zero."""
        return self.firewall("s0", "output", "meta l4proto udp udp dport { 4789, 33434 } @th,64,8 0 drop")

    def test_all_servers_learn_behind_a_firewall_that_passes_only_the_tunnels_port(self):
        for verdict in "reject", "drop":
            with self.subTest(verdict), self.firewall(None, "forward", f"udp dport != 4789 {verdict}"):
                set_mtu("customer", 1372 if verdict == "drop" else 1376)
                self.check_that_all_full_packets_are_refused()
                set_mtu("customer", 1500)
                eventually(lambda: burst(self.full) == 64, 15)

    def send_all_through_s0(self):
        hops = [f"nexthop via {self.GATEWAY.format(UPLINKS[server][0])[:-1]}2" for server in SERVERS]
        ip(None, f"route replace {self.ANYCAST} {hops[0]}")
        self.addCleanup(ip, None, f"route replace {self.ANYCAST} {' '.join(hops)}")

    def test_a_link_that_traffic_found_behind_a_new_firewall_is_kept(self):
        self.send_all_through_s0()
        answered = self.probes_answered()
        eventually(lambda: self.probes_answered() > answered)
        with self.firewall(None, "forward", "udp dport != 4789 drop"):
            set_mtu("customer", 1368)
            self.check_that_all_full_packets_are_refused()

    @staticmethod
    def probes_answered():
        return counter("s0", "IcmpInDestUnreachs") + counter("s0", "Icmp6InDestUnreachs")

    def test_a_link_that_only_traffic_found_is_probed_until_it_is_mended(self):
        self.send_all_through_s0()
        with self.probes_lost():
            set_mtu("customer", 1410)
            for _ in range(8):  # It finds the link twice, and so believes in it for at least 16 s.
                burst(self.full)
        time.sleep(1)
        set_mtu("customer", 1500)
        eventually(lambda: burst(self.full) == 64, 9)

    def test_a_lone_server_that_may_not_probe_learns_from_its_traffic(self):
        self.send_all_through_s0()
        self.enterContext(self.probes_lost())
        set_mtu("customer", 1390)
        before = refused()
        eventually(lambda: burst(self.full) == 0 and refused() >= before + 64, 15)

    def expect_a_gap_once_a_link_narrows(self, sound_s=2):
        def missing_seconds():
            usage = json.loads(self.tidegate("usage sender --from 1h --json"))
            return sum(gap["seconds"] for interval in usage["intervals"] for gap in interval["gaps"])

        self.tidegate("group set sender --cap 1Gbps --members 100.64.0.254 --wait")
        self.addCleanup(self.tidegate, "group delete sender")
        time.sleep(2)  # Until an earlier test's last second is recorded.
        before = missing_seconds()
        for _ in range(2 * sound_s):
            self.assertEqual(burst(self.full), 64)
            time.sleep(0.5)
        self.assertEqual(missing_seconds(), before)
        set_mtu("customer", 1400)
        eventually(lambda: burst(self.full) == 0 and missing_seconds() > before, 20)

    def test_what_a_link_drops_until_a_server_learns_that_it_is_narrow_is_a_gap(self):
        self.expect_a_gap_once_a_link_narrows()

    def test_a_firewall_that_passes_only_short_probes_marks_no_sound_bill(self):
        with self.firewall(None, "forward", "udp dport 33434 meta length > 128 drop"):
            self.expect_a_gap_once_a_link_narrows(sound_s=10)

    def test_known_issue_what_a_narrow_link_drops_is_billed_until_an_error_returns(self):
        def explained():
            return json.loads(self.tidegate("explain sender --json"))["egress"]

        self.tidegate("group set sender --cap 1Gbps --members 100.64.0.254 --wait")
        self.addCleanup(self.tidegate, "group delete sender")
        self.enterContext(self.firewall(None, "forward", "meta l4proto { icmp, icmpv6 } drop"))
        set_mtu("customer", 1400)
        self.assertEqual(burst(self.full), 0)
        eventually(lambda: explained()["offered"]["bytes"] >= 64 * self.full, 20)
        self.assertGreaterEqual(explained()["forwarded"]["bytes"], self.full, "The known issue is gone.")
        print("Known issue path-mtu shows: packets that a narrow link dropped count as forwarded")

    def forge_errors(self, to, port, mtu):
        """From the router to s0, about a datagram from each of its ports."""
        def packed(address):
            return ipaddress.ip_address(address).packed

        if ":" in to:
            kind, error = (socket.AF_INET6, socket.IPPROTO_ICMPV6), struct.pack("!BBHI", 2, 0, 0, mtu)
            quoted = struct.pack("!IHBB", 6 << 28, 1460, socket.IPPROTO_UDP, 64)
        else:
            kind, error = (socket.AF_INET, socket.IPPROTO_ICMP), struct.pack("!BBHI", 3, 4, 0, mtu)
            quoted = struct.pack("!HHIBBH", 0x4500, 1500, 0x4000, 64, socket.IPPROTO_UDP, 0)
        with socket.socket(kind[0], socket.SOCK_RAW, kind[1]) as raw:
            for line in run("ss -Huan", "s0").splitlines():
                source, _, own_port = line.split()[3].rpartition(":")
                if source.strip("[]") != self.ANYCAST:
                    continue
                message = bytearray(error + quoted + packed(self.ANYCAST) + packed(to)
                                    + struct.pack("!4H", int(own_port), port, 1480, 0))
                struct.pack_into("!H", message, 2, -int.from_bytes(message, "big") % 0xffff)
                raw.sendto(message, (self.ANYCAST, 0))

    def expect_to_pass_for_a_while(self, size):
        for _ in range(10):
            self.assertEqual(burst(size), 64)
            time.sleep(0.1)

    def test_errors_about_other_traffic_are_ignored(self):
        self.send_all_through_s0()
        self.assertEqual(burst(self.full), 64)
        for to, port in (self.CORE, 4789), (self.CUSTOMER, 9):
            self.forge_errors(to, port, 1300)
            self.expect_to_pass_for_a_while(self.full)

    def test_no_error_stops_small_packets(self):
        self.send_all_through_s0()
        self.assertEqual(burst(self.full), 64)
        self.forge_errors(self.CUSTOMER, 4789, 68)
        self.expect_to_pass_for_a_while(500)
        self.forge_errors(self.CUSTOMER, 4789, 1300)
        eventually(lambda: burst(self.full) == 0, 15)  # So such errors do reach the server.

    def test_a_flood_gets_few_errors(self):
        set_mtu("customer", 1400)
        time.sleep(3)
        before, start = counter("border", "IcmpInDestUnreachs"), time.monotonic()
        burst(self.full, 900)
        errors = counter("border", "IcmpInDestUnreachs") - before
        self.assertGreater(errors, 0)
        self.assertLessEqual(errors, len(SERVERS) * 50 * (1 + time.monotonic() - start))


class OverIpv6(OverIpv4):
    ANYCAST, BORDER, CUSTOMER = "fd09::9", "fd00:2::2", "fd00:4::2"
    CORE, GATEWAY = "fd00:3::2", "fd00:{}::1"
    ENDPOINT = "[{}]:4789"
    OVERHEAD = 70


if __name__ == "__main__":
    enter_own_namespaces()
    program = pathlib.Path(sys.argv.pop(1)).resolve()
    lay_links()
    unittest.main(verbosity=2)
