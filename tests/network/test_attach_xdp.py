"""An attached server that forwards at XDP: the same caps and bills as at tcx, and the kernel's routes.

Usage: test_attach_xdp.py TIDEGATE_PROGRAM [TEST]
"""
import ctypes
import json
import socket
import struct
import subprocess
import sys
import time
import unittest

import test_attach
import test_attach_kernel
from attached_router import GATEWAYS, MEMBERS, OUTSIDE, attach_program, skip_without_bpf
from flows import CAP, LENGTH, Flow, answers, socket_on
from network import enter_own_namespaces, eventually, made_on, run, words_for
from router_test import RouterTest

DEVICES = ["lan0", "wan0"]
FAR = ("203.0.113.7", "2001:db8:7::7")  # Beyond the internet's own link.
BPF_PROG_TYPE_XDP = 6
XDP_FLAGS_DRV_MODE = 4
CLOSE_FIREWALL = "nft table inet own { chain through { type filter hook forward priority 0; drop; }; }"


def as_on_a_wire(host, device="eth0"):
    """A veth device then finishes its checksums, and takes the frames that XDP sends."""
    run(f"ethtool -K {device} tx off gro on", host)


def forwarded_by_kernel():
    counters = json.loads(run("nstat -asjz IpForwDatagrams Ip6OutForwDatagrams", "router"))
    return sum(counters["kernel"].values())


def has_xdp(device):
    return "xdp" in json.loads(run(f"ip -json link show {device}", "router"))[0]


class XdpTest(RouterTest):
    def lay(self, cap="20Mbps", environment=None):
        super().lay(None, environment)
        for host in ("customer", "internet"):
            as_on_a_wire(host)
        for device in "all", *DEVICES:  # A new namespace has the host's setting.
            run(f"sysctl -w net.ipv4.conf.{device}.rp_filter=0", "router")
        self.router.write_region(["lan0"], xdp=DEVICES)
        if cap:
            self.router.start_server()
            self.router.tidegate(f"group set acme --cap {cap} --members 100.64.0.2/31 2001:db8:1::/64 --wait")

    def path_to(self, address, member=None, size=1000):
        """Who forwards a few packets from a member: "driver", "kernel", or None if they are lost."""
        with (socket_on("customer", member or MEMBERS[":" in address], socket.SOCK_DGRAM) as sender,
              socket_on("internet", address, socket.SOCK_DGRAM) as receiver):
            receiver.settimeout(0.3)
            before = forwarded_by_kernel()
            try:
                for _ in range(5):
                    sender.sendto(bytes(size), receiver.getsockname())
                    receiver.recv(1)
            except OSError:
                return None
            return {0: "driver", 5: "kernel"}.get(forwarded_by_kernel() - before, "both")

    def expect_path(self, address, path, **options):
        eventually(lambda: self.path_to(address, **options) == path, 20)


class SameAsAtTcx(XdpTest):
    test_caps_and_bills = test_attach.Packets.test_caps_marks_and_bills_both_families_in_both_directions
    test_tagged_frames = test_attach.Packets.test_polices_tagged_frames
    test_a_cut = test_attach_kernel.Kernel.test_the_kernel_stops_spending_at_a_cut_and_without_its_daemon
    test_a_full_cap = test_attach_kernel.Kernel.test_the_kernel_keeps_a_full_cap_by_itself
    test_a_ceiling = test_attach.Packets.test_a_ceiling_binds_only_its_address
    test_what_need_not_wait = test_attach_kernel.Kernel.test_the_kernel_decides_what_need_not_wait

    def test_keeps_the_cap_whatever_happens_to_the_daemon(self):
        self.lay()
        test_attach_kernel.Kernel.expect_cap_whatever_happens_to_the_daemon(self)
        self.assertFalse(any(map(has_xdp, DEVICES)))


class InTheDriver(XdpTest):
    def test_forwards_and_bills_both_families_in_both_directions(self):
        self.lay("10Gbps")
        for address in OUTSIDE:
            self.expect_path(address, "driver")
        self.router.tidegate("group delete acme")
        self.router.tidegate("group set beta --cap 10Gbps --members 100.64.0.2 2001:db8:1::/64 --wait")
        for direction, inwards in (("egress", False), ("ingress", True)):
            before = forwarded_by_kernel()
            with Flow(MEMBERS[0], CAP, inwards) as ipv4, Flow(MEMBERS[1], CAP, inwards) as ipv6:
                time.sleep(1)
            self.assertLess(forwarded_by_kernel() - before, ipv4.sent / 2)
            arrived = LENGTH * len(ipv4.times + ipv6.times)
            eventually(lambda: self.billed(direction, "beta") >= arrived, 20)
            self.assertEqual(self.billed(direction, "beta"), arrived)

    def test_follows_the_kernels_routes(self):
        self.lay("10Gbps")
        for far, near, length in zip(FAR, OUTSIDE, (32, 128)):
            run(f"ip address add {far} dev lo", "internet")
            self.expect_path(far, None)
            wide = f"{far.rstrip('7')}0/{length - 8}"
            for change, path in ((f"route add {wide} via {near} metric 9", "driver"),
                                 (f"route add blackhole {far}", None),
                                 (f"route replace {far} via {near} mtu 1400", "kernel"),
                                 (f"route delete {far}", "driver"),
                                 (f"route add unreachable {wide} metric 8", None),
                                 (f"route delete unreachable {wide} metric 8", "driver"),
                                 (f"address add {far} dev lo", None),
                                 (f"address delete {far}/{length} dev lo", "driver"),
                                 (f"rule add from {MEMBERS[':' in far]} table 7", "kernel"),
                                 (f"rule delete from {MEMBERS[':' in far]} table 7", "driver")):
                with self.subTest(change):
                    run(f"ip -{6 if ':' in far else 4} {change}", "router")
                    self.expect_path(far, path)
        for setting, path in (("conf.lan0.rp_filter=1", "kernel"), ("conf.lan0.rp_filter=0", "driver"),
                              ("ip_forward=0", None)):
            run(f"sysctl -w net.ipv4.{setting}", "router")
            self.expect_path(FAR[0], path)

    def test_spreads_flows_over_equal_routes_as_the_kernel_does(self):
        self.lay("10Gbps")
        run("ip link add second link eth0 up type macvlan", "internet")
        run("ip address add 198.51.100.3/24 dev second", "internet")
        run("sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.rp_filter=0", "internet")
        run("ip route add local 203.0.113.0/24 dev lo", "internet")
        run(f"ip route add 203.0.113.0/24 nexthop via {OUTSIDE[0]} nexthop via 198.51.100.3", "router")
        self.assertTrue(answers("router", OUTSIDE[0]) and answers("router", "198.51.100.3"))

        def through_second():
            link = json.loads(run("ip -json -stats link show second", "internet"))[0]
            return link["stats64"]["rx"]["packets"]

        def takes_second(last):
            before = through_second()
            self.assertIsNotNone(self.path_to(f"203.0.113.{last}"))
            return through_second() - before >= 5
        self.expect_path(OUTSIDE[0], "driver")
        ways = [takes_second(last) for last in range(1, 21)]
        self.assertTrue(2 <= sum(ways) <= 18)
        run("ip rule add fwmark 1 table 7", "router")
        self.expect_path(OUTSIDE[0], "kernel")
        self.assertEqual([takes_second(last) for last in range(1, 21)], ways)

    def test_finds_a_neighbour_that_has_changed_its_address(self):
        self.lay("10Gbps")
        for setting in ("base_reachable_time_ms=500", "retrans_time_ms=100", "delay_first_probe_time=1"):
            run(f"sysctl -w net.ipv4.neigh.wan0.{setting}", "router")
        self.expect_path(OUTSIDE[0], "driver")
        run("ip link set eth0 address 02:00:00:00:00:77", "internet")
        self.expect_path(OUTSIDE[0], "driver")

    def test_leaves_a_neighbour_to_the_routing_daemon_that_has_learnt_it(self):
        self.lay("10Gbps")
        for last, flag in (8, "extern_learn"), (9, ""):
            run(f"ip neighbour add 198.51.100.{last} lladdr 2:0:0:0:0:7 dev wan0 nud stale {flag}", "router")
        eventually(lambda: "STALE" not in run("ip neighbour show 198.51.100.9", "router"), 20)
        self.assertIn("extern_learn", run("ip neighbour show 198.51.100.8", "router"))

    def test_leaves_errors_to_the_kernel(self):
        self.lay("10Gbps")
        run("ip link set wan0 mtu 1300", "router")
        for address, errors in zip(OUTSIDE, (("Time to live", "Frag needed"), ("Hop limit", "too big"))):
            self.expect_path(address, "driver")
            self.assertIn("ttl=63", run(f"ping -c 1 {address}", "customer"))
            for options, error in zip(("-t 1", "-M do -s 1400"), errors):
                ping = words_for(f"ping -c 1 -W 1 {options} {address}", "customer")
                self.assertIn(error, subprocess.run(ping, capture_output=True, text=True).stdout)

    def test_forwards_no_frame_that_the_kernel_would_not(self):
        self.lay("10Gbps")
        self.expect_path(OUTSIDE[0], "driver")
        router = json.loads(run("ip -json link show lan0", "router"))[0]["address"].replace(":", "")
        sender = made_on("customer", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        self.addCleanup(sender.close)
        sender.bind(("eth0", 0))
        capture = self.enterContext(made_on("internet", lambda: socket.socket(
            socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))))
        capture.settimeout(0.2)

        def arriving_bytes(to=router, source=MEMBERS[0], damage=0, length=100, size=100):
            ip = bytearray(struct.pack("!HHIBBH4s4s", 0x4500, length, 0, 64, 253, 0, socket.inet_aton(source),
                                       socket.inet_aton(OUTSIDE[0])))
            struct.pack_into("!H", ip, 10, -int.from_bytes(ip, "big") % 0xffff ^ damage)
            sender.send(bytes.fromhex(to + "020000000001 0800") + ip.ljust(size, b"\0"))
            try:
                return len(capture.recv(2000))
            except TimeoutError:
                return None
        self.assertEqual(arriving_bytes(), 100)
        self.assertEqual(arriving_bytes(size=1000), 100, "what follows the packet would travel uncharged")
        for fault in ({"to": "020000000099"}, {"damage": 1}, {"length": 101}, {"source": "224.0.0.9"},
                      {"source": "127.0.0.1"}, {"source": GATEWAYS[0]}):
            self.assertIsNone(arriving_bytes(**fault), fault)

    def test_frames_that_the_outgoing_driver_refuses_are_a_gap_and_the_kernel_takes_over(self):
        self.lay("10Gbps")
        self.expect_path(OUTSIDE[0], "driver")
        eventually(lambda: self.billed("egress") > 0, 20)
        before = self.gap_seconds()
        run("ethtool -K eth0 gro off", "internet")
        with Flow(MEMBERS[0], CAP) as flow:
            eventually(lambda: len(flow.times) > flow.sent / 2 > 1000, 20)
        eventually(lambda: self.gap_seconds() > before, 20)

    def expect_no_packet_to_skip(self, change, undoing):
        """Not even while the daemon cannot see the change."""
        self.expect_path(OUTSIDE[0], "driver")
        flow = Flow(MEMBERS[0], CAP)
        with self.thread_paused("routes"):
            run(change, "router")
            with flow:
                time.sleep(0.05)
        self.assertEqual(len(flow.times), 0, change)
        run(undoing, "router")

    def test_a_new_policy_rule_or_route_binds_the_very_next_packet(self):
        self.lay("unlimited")
        for change, undoing in (
                (f"ip xfrm policy add src {MEMBERS[0]} dir out tmpl src 198.51.100.1 dst {OUTSIDE[0]} "
                 "proto esp mode tunnel", "ip xfrm policy flush"),
                (CLOSE_FIREWALL, "nft delete table inet own"),
                (f"ip route add blackhole {OUTSIDE[0]}", f"ip route delete {OUTSIDE[0]}")):
            self.expect_no_packet_to_skip(change, undoing)

    def test_a_new_tcx_program_does_not_wait_for_the_next_copy_of_the_routes(self):
        self.lay("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        with self.thread_paused("routes"), Flow(MEMBERS[0], CAP) as flow:
            attach_program("wan0", "egress", "b700000002000000 9500000000000000")  # return TCX_DROP
            eventually(lambda: flow.sent > len(flow.times) + 500, 10)

    def test_nor_does_a_neighbours_new_address(self):
        self.lay("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        time.sleep(2)  # Until the notices of the start have ended.
        with self.thread_paused("routes"), Flow(MEMBERS[0], CAP) as flow:
            run(f"ip neighbour replace {OUTSIDE[0]} lladdr 02:00:00:00:00:77 dev wan0", "router")
            eventually(lambda: flow.sent > len(flow.times) + 500, 10)

    def test_a_device_that_is_no_longer_attached_stays_closed(self):
        self.lay(cap=None)
        self.router.write_region(DEVICES)
        self.start("unlimited")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        self.router.write_region(["lan0"], xdp=DEVICES)
        self.router.replace_server()
        with Flow(MEMBERS[0], CAP / 10) as flow:
            time.sleep(2)
        self.assertEqual(len(flow.times), 0)

    def test_known_issue_a_new_tcx_program_binds_the_very_next_packet(self):
        self.lay("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        with Flow(MEMBERS[0], CAP) as flow:
            attach_program("wan0", "egress", "b700000002000000 9500000000000000")  # return TCX_DROP
            added = time.time()
            time.sleep(2.5)
        if (skipped := max(flow.times, default=0) - added) > 0:
            print(f"Known issue of an obstacle without a notice shows: it was skipped for {skipped:.2f} s")
        self.assertLess(skipped, 2)

    def test_stands_aside_once_its_daemon_has_died_in_an_override(self):
        self.lay("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        self.router.override("forward-all")
        self.router.nodes["s0"].kill()
        self.expect_path(OUTSIDE[0], "kernel")
        time.sleep(1)
        self.assertEqual(self.path_to(OUTSIDE[0]), "kernel")

    def test_gives_no_frame_to_a_driver_that_has_stopped_taking_them(self):
        self.lay("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        with self.thread_paused("routes"):
            run("ethtool -K eth0 gro off", "internet")
            self.assertEqual(self.path_to(OUTSIDE[0]), "kernel")

    def test_bills_exactly_when_a_driver_stops_taking_frames(self):
        self.lay("10Gbps")
        self.expect_path(OUTSIDE[0], "driver")
        time.sleep(3)
        before = self.billed("egress")
        run("ethtool -K eth0 gro off", "internet")
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1)
        time.sleep(3)
        self.assertEqual(self.billed("egress") - before, LENGTH * len(flow.times))

    def test_known_issue_does_not_bill_what_the_outgoing_driver_refuses(self):
        """It must be a gap, though the router itself sends more there than is lost."""
        self.lay(cap=None)
        self.router.write_region([], uplinks=["wan0"], xdp=DEVICES)
        self.start("unlimited")
        self.expect_path(OUTSIDE[0], "driver")
        time.sleep(3)
        billed, gaps = self.billed("egress"), self.gap_seconds()
        own = [socket_on("router", "0.0.0.0", socket.SOCK_DGRAM),
               socket_on("internet", OUTSIDE[0], socket.SOCK_DGRAM)]
        with Flow(MEMBERS[0], CAP / 4) as flow, Flow(MEMBERS[0], 2 * CAP, sockets=own) as small:
            small.padding = b""
            run("ip link set eth0 mtu 1280", "internet")
            time.sleep(4)
            self.assertGreater(self.gap_seconds(), gaps)
        time.sleep(2)
        extra = self.billed("egress") - billed - LENGTH * len(flow.times)
        self.assertLess(8 * extra, 3.5 * CAP / 4)
        if extra > 0:
            print(f"Known issue of refused frames shows: {extra} bytes of them were billed")

    def test_a_successor_with_a_wrong_device_leaves_the_server_running(self):
        self.lay()
        self.router.write_region(["lan0"], xdp=[*DEVICES, "wan9"])
        self.assertIn("No such device", self.router.run_to_end("server").stderr)
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_a_successor_that_a_driver_refuses_leaves_the_server_running(self):
        self.lay()
        run("ip link add bridge0 type bridge", "router")
        self.router.write_region(["lan0"], xdp=[*DEVICES, "bridge0"])
        self.assertIn("its driver refuses", self.router.run_to_end("server").stderr)
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def expect_paths_after(self, address, *steps):
        self.expect_path(address, "driver")
        for change, path in steps:
            with self.subTest(change):
                run(change, "router")
                self.expect_path(address, path)

    def test_forwards_nothing_in_clear_that_ipsec_is_to_encrypt(self):
        """Without a key, the kernel drops those packets."""
        self.lay("10Gbps")
        for member, address in zip(MEMBERS, OUTSIDE):
            self.expect_paths_after(
                address,
                (f"ip xfrm policy add src {member} dst {address} dir out "
                 f"tmpl src 198.51.100.1 dst {OUTSIDE[0]} proto esp mode tunnel", None),
                ("ip xfrm policy flush", "driver"),
                ("ip xfrm policy setdefault fwd block", None),
                ("ip xfrm policy setdefault fwd accept", "driver"))

    def test_skips_no_firewall_filter_or_shaper(self):
        self.lay("10Gbps")
        run("nft table inet own { chain in { type filter hook input priority 0; counter; }; "
            "chain through { type filter hook forward priority 0; }; }", "router")
        run("tc qdisc add dev wan0 clsact", "router")
        self.expect_paths_after(
            OUTSIDE[0],
            ("nft add rule inet own through counter", "kernel"),
            ("nft flush chain inet own through", "driver"),
            ("nft chain inet own through { policy drop; }", None),
            ("nft delete table inet own", "driver"),
            (["tc", "filter", "add", "dev", "wan0", "ingress", "bpf", "bytecode", "1,6 0 0 1"], "kernel"),
            ("tc filter delete dev wan0 ingress", "driver"),
            ("tc qdisc add dev wan0 root tbf rate 1gbit burst 100k limit 1m", "kernel"),
            ("tc qdisc delete dev wan0 root", "driver"))

    def test_skips_no_check_of_sources_or_sizes(self):
        self.lay("10Gbps")
        self.expect_paths_after(OUTSIDE[0], ("sysctl -w net.ipv4.conf.lan0.rp_filter=2", "kernel"),
                                (f"ip route add default via {OUTSIDE[0]}", "driver"),
                                (f"ip route add blackhole {MEMBERS[0]}", None))
        self.expect_paths_after(OUTSIDE[1], ("sysctl -w net.ipv6.conf.wan0.mtu=1400", "kernel"))

    def test_skips_no_chain_for_nat_as_even_an_empty_one_translates_known_flows(self):
        self.lay("10Gbps")
        self.expect_paths_after(
            OUTSIDE[0],
            ("nft table ip nat { chain out { type nat hook postrouting priority 100; }; }", "kernel"),
            ("nft delete table ip nat", "driver"))

    def test_follows_no_route_that_has_expired(self):
        self.lay("10Gbps")
        run(f"ip address add {FAR[1]} dev lo", "internet")
        self.expect_paths_after(OUTSIDE[1], (f"ip route add {FAR[1]} via {OUTSIDE[1]} expires 600", "driver"))
        self.expect_path(FAR[1], "kernel")

    def test_knows_a_device_by_any_of_its_names(self):
        self.lay(None)
        for device in DEVICES:
            run(f"ip link property add dev {device} altname other-{device}", "router")
        self.router.write_region(["other-lan0"], xdp=[f"other-{device}" for device in DEVICES])
        self.start("10Gbps")
        self.expect_paths_after(OUTSIDE[0], ("sysctl -w net.ipv4.conf.lan0.rp_filter=1", "kernel"),
                                ("sysctl -w net.ipv4.ip_forward=0", None))

    def test_leaves_the_xdp_program_of_another_alone(self):
        self.lay(None)
        libbpf, passes = ctypes.CDLL("libbpf.so.1"), bytes.fromhex("b700000002000000 9500000000000000")
        other = libbpf.bpf_prog_load(BPF_PROG_TYPE_XDP, b"other", b"GPL", passes, 2, None)
        self.assertEqual(made_on("router", lambda: libbpf.bpf_xdp_attach(
            socket.if_nametoindex("wan0"), other, XDP_FLAGS_DRV_MODE, None)), 0)
        self.assertIn("wan0: it has another XDP program", self.router.run_to_end("server").stderr)
        self.router.write_region(["lan0"])
        self.start()
        self.stop()
        run(self.router.node_command("detach"))
        self.assertTrue(has_xdp("wan0"))

    def test_the_kernel_accepts_the_types_of_the_programs(self):
        """It refuses them if a function is neither inlined nor exported, and then verifies slowly."""
        self.lay()
        number = json.loads(run("ip -json link show lan0", "router"))[0]["xdp"]["prog"]["id"]
        libbpf, info = ctypes.CDLL("libbpf.so.1"), ctypes.create_string_buffer(132)  # Up to `btf_id`.
        size = ctypes.byref(ctypes.c_uint(len(info)))
        self.assertEqual(libbpf.bpf_obj_get_info_by_fd(libbpf.bpf_prog_get_fd_by_id(number), info, size), 0)
        self.assertNotEqual(info.raw[-4:], bytes(4))

    def test_a_failed_start_names_the_device_and_attaches_nothing(self):
        self.lay(None)
        run("ip link add bridge0 type bridge", "router")
        for device, cause in (("wan9", "No such device"), ("bridge0", "its driver refuses")):
            self.router.write_region(["lan0"], xdp=[*DEVICES, device])
            self.assertRegex(self.router.run_to_end("server").stderr, f"{device}: .*{cause}")
            self.assertFalse(any(map(has_xdp, DEVICES)))
            self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_a_start_without_xdp_removes_that_of_the_last_run(self):
        self.lay()
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        self.assertTrue(all(map(has_xdp, DEVICES)))
        self.router.write_region(["lan0"])
        self.router.start_server()
        self.assertFalse(any(map(has_xdp, DEVICES)))


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
