"""Ports that come and go, and ways round a port that appear while a server runs.

Usage: test_attach_ports.py TIDEGATE_PROGRAM [TEST]
"""
import contextlib
import fcntl
import json
import os
import shutil
import socket
import struct
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, lay_link, put_in_front, skip_without_bpf
from flows import CAP, Flow, answers, ip_header, socket_on
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import TUNSETIFF, on_router, open_tun

IFF_TAP_NO_PI = 0x1002
FAR_LINK_ADDRESS = "02:00:00:00:00:09"
SECOND_OUTSIDE = "203.0.113.2"


def bridge_the_uplink():
    on_router("ip address flush dev wan0", "ip link add br0 up type bridge", "ip link set wan0 master br0")
    run(f"ip link set eth0 address {FAR_LINK_ADDRESS}", "internet")


class GuestFlow(Flow):
    """From a guest on a new TAP of br0. It sends once the TAP is bridged, and deletes it at the end."""

    def __init__(self, name, member, bits_per_second):
        self.name, self.member = name, member
        tap = made_on("router", lambda: open("/dev/net/tun", "r+b", buffering=0))
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP_NO_PI))
        receiver = socket_on("internet", OUTSIDE[0], socket.SOCK_DGRAM)
        super().__init__(member, bits_per_second, sockets=(tap, receiver))

    def __enter__(self):
        # Linux drops what comes between these two steps, behind the port, so it would rightly be billed.
        run(f"ip link set {self.name} master br0 up", "router")
        return super().__enter__()

    def __exit__(self, *_):
        self.running = False
        time.sleep(0.5)  # For the packets that wait.
        super().__exit__()

    def send(self, payload):
        datagram = struct.pack("!HHHH", 9, self.target[1], 8 + len(payload), 0) + payload
        frame = bytes.fromhex(FAR_LINK_ADDRESS.replace(":", "") + "020000000007" + "0800")
        frame += ip_header(self.member, OUTSIDE[0], socket.IPPROTO_UDP, len(datagram)) + datagram
        with contextlib.suppress(OSError):  # It may not be up yet.
            self.sender.write(frame)


class PortsTest(RouterTest):
    def problems(self):
        return " ".join(json.loads(self.router.tidegate("status --json"))["problems"])

    def expect_problem(self, text):
        eventually(lambda: text in self.problems(), 20)
        with self.assertRaises(AssertionError):
            self.router.tidegate("status --check")
        self.assertTrue(self.router.is_leased())

    def expect_healthy(self):
        eventually(lambda: not self.problems(), 20)

    def expect_capped(self, flow):
        with flow:
            eventually(lambda: flow.times, 20)
            time.sleep(2)
        self.expect_full_cap(flow)
        return flow

    def kill(self):
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()


class Hypervisor(PortsTest):
    def lay_host(self, attach, **settings):
        self.lay(cap=None)
        bridge_the_uplink()
        self.router.write_region(attach, **settings)

    def test_a_guest_that_matches_is_capped_and_billed_from_its_first_packet_and_may_go(self):
        self.lay_host(["tap*"])
        self.start()
        flows = [self.expect_capped(GuestFlow(name, MEMBERS[0], 3 * CAP)) for name in ("tap7", "tap7")]
        self.assertTrue(self.router.is_leased())
        self.expect_healthy()
        self.expect_bill("egress", *flows)

    def test_a_guest_that_sends_while_its_port_opens_is_billed_only_for_what_passes(self):
        self.lay_host(["tap*"])
        self.start("1Gbps")
        flows = []
        for _ in range(6):
            with contextlib.ExitStack() as guest:
                with self.server_paused():
                    flows.append(guest.enter_context(GuestFlow("tap7", MEMBERS[0], 3 * CAP)))
                eventually(lambda: flows[-1].times, 20)
        self.expect_bill("egress", *flows)

    def test_nor_is_one_whose_device_is_renamed_to_match_while_nft_fails(self):
        self.lay_host(["tap*"])
        folder = self.router.folder
        (folder / "nft").write_text(
            f'#!/bin/sh\n[ ! -e {folder}/broken ] && exec {shutil.which("nft")} "$@"\n')
        (folder / "nft").chmod(0o755)
        self.router.environment["PATH"] = f"{folder}:{os.environ['PATH']}"
        self.start("1Gbps")
        flow = GuestFlow("other", MEMBERS[0], CAP / 10)
        on_router("ip link set other master br0 up")
        time.sleep(1.5)  # For the daemon to see the device.
        with self.server_paused():
            (folder / "broken").touch()
            # A new address takes new rules.
            on_router("ip address add 192.0.2.1/32 dev lo", "ip link set other down",
                      "ip link set other name tap1")
        flow.name = "tap1"
        with flow:
            eventually(lambda: flow.sent > 100)
            self.assertEqual(flow.times, [])
            (folder / "broken").unlink()
            eventually(lambda: len(flow.times) > 100, 20)
        self.expect_bill("egress", flow)

    def test_a_new_guest_is_closed_while_the_daemon_is_paused_or_dead_and_opens_afterwards(self):
        self.lay_host(["tap*"])
        self.start()
        with self.server_paused(), GuestFlow("tap1", MEMBERS[0], CAP) as flow:
            time.sleep(0.3)
        self.kill()
        self.assertEqual(flow.times, [])
        with GuestFlow("tap2", MEMBERS[0], CAP) as flow:
            time.sleep(0.3)
            self.assertEqual(flow.times, [])
            self.router.start_server()
            eventually(lambda: flow.times, 20)

    def test_a_device_that_is_renamed_to_match_is_closed_while_no_daemon_runs(self):
        self.lay_host(["tap*"])
        self.start()
        with GuestFlow("other", "100.64.0.77", CAP / 10) as flow:
            eventually(lambda: flow.times, 20)
            self.kill()
            on_router("ip link set other down", "ip link set other name tap1 up")
            time.sleep(0.2)
            before = len(flow.times)
            time.sleep(0.3)
            self.assertEqual(len(flow.times), before)

    def test_a_guest_is_capped_at_the_uplink(self):
        self.lay_host([], uplinks=["wan0"])
        self.start()
        self.expect_bill("egress", self.expect_capped(GuestFlow("vnet0", MEMBERS[0], 3 * CAP)))

    def test_a_member_on_an_unlisted_tap_is_closed_and_named_until_that_goes(self):
        self.lay_host(["tap*"])
        self.start()
        stranger = self.enterContext(GuestFlow("vnet1", "100.64.0.77", CAP / 10))
        with GuestFlow("vnet0", MEMBERS[0], CAP) as flow:
            self.expect_problem("a member is behind vnet0")
            before = len(flow.times), len(stranger.times)
            eventually(lambda: len(stranger.times) > before[1] + 100, 20)
            self.assertEqual(len(flow.times), before[0])
        self.expect_healthy()
        eventually(self.gap_seconds, 20)

    def test_a_start_and_a_reload_refuse_the_bridge_and_say_what_to_name(self):
        self.lay_host(["br0"])
        on_router("ip link set lan0 master br0")
        self.assertIn("`tap*`", self.router.run_to_end("server").stderr)
        self.router.write_region(["lan0"])
        self.start()
        self.router.write_region(["br0"])
        self.assertIn("`tap*`", self.router.run_to_end("reload").stderr)
        self.assertTrue(self.router.is_leased())


class Router(PortsTest):
    def test_a_device_that_is_missing_at_boot_is_named_stops_no_other_and_is_capped_when_it_comes(self):
        self.lay(cap=None)
        self.router.write_region(["lan0", "lan1"])
        run(self.router.node_command("barrier"))
        self.start()
        self.expect_problem("names lan1, which has not come yet")
        self.expect_capped(Flow(MEMBERS[0], 2 * CAP))
        on_router("ip link delete lan0")
        lay_link("lan1", "customer", GATEWAYS, MEMBERS)
        self.expect_capped(Flow(MEMBERS[0], 2 * CAP))
        self.expect_healthy()

    def test_a_reload_refuses_a_new_name_that_no_device_has(self):
        self.lay()
        self.router.write_region(["lan0", "lna1"])
        self.assertIn("lna1: No such device", self.router.run_to_end("reload").stderr)

    def test_a_reload_moves_the_port_to_the_uplink_and_back(self):
        self.lay()
        flows = []
        for attach, settings in ([], {"uplinks": ["wan0"]}), (["lan0"], {}):
            self.router.write_region(attach, **settings)
            self.router.replace_server()
            flows.append(self.expect_capped(Flow(MEMBERS[0], 2 * CAP)))
        self.expect_bill("egress", *flows)

    def test_a_forgotten_uplink_is_closed_and_named_also_after_a_crash_and_refused_at_a_reload(self):
        self.lay_uplink()
        lay_link("wan1", "internet", ("203.0.113.1",), (SECOND_OUTSIDE,), "eth1")
        eventually(lambda: answers("customer", SECOND_OUTSIDE), 20)
        on_router(f"ip route add default via {SECOND_OUTSIDE} table 7")
        for _ in range(2):
            self.expect_problem("a default route leaves by wan1")
            self.assertFalse(answers("customer", SECOND_OUTSIDE))
            self.assertTrue(answers("router", SECOND_OUTSIDE))
            self.assertTrue(answers("customer", OUTSIDE[0]))
            self.assertIn("name it in `uplinks` too", self.router.run_to_end("reload").stderr)
            self.kill()
            self.router.start_server()
        on_router("ip route flush table 7")
        self.expect_healthy()
        self.assertTrue(answers("customer", SECOND_OUTSIDE))

    def test_routes_to_much_of_the_internet_show_an_uplink_but_private_or_advertised_ones_do_not(self):
        self.lay_uplink()
        lay_link("wan1", "internet", ("203.0.113.1",), (SECOND_OUTSIDE,), "eth1")
        for route in "10.0.0.0/8", "64.0.0.0/9", "default proto ra":
            on_router(f"ip route add {route} via {SECOND_OUTSIDE}")
        time.sleep(2)
        self.assertEqual(self.problems(), "")
        on_router(f"ip route add 65.0.0.0/9 via {SECOND_OUTSIDE}")
        self.expect_problem("leaves by wan1")

    def expect_a_small_uplink_to_show(self, inwards):
        self.lay_uplink()
        lay_link("wan1", "internet", ("203.0.113.1",), (SECOND_OUTSIDE,), "eth1")
        private, public = "192.168.7.7", "192.0.2.7"
        run("ip route add 100.64.0.0/24 via 203.0.113.1", "internet")
        for far in private, public:
            run(f"ip address add {far}/32 dev lo", "internet")
            on_router(f"ip route add {far} via {SECOND_OUTSIDE}")

        def flow_to(far):
            ends = [socket_on(*end, socket.SOCK_DGRAM)
                    for end in (("customer", MEMBERS[0]), ("internet", far))]
            return Flow(MEMBERS[0], CAP / 10, sockets=ends[::-1] if inwards else ends)
        with flow_to(private) as inside, flow_to(SECOND_OUTSIDE) as on_link:
            eventually(lambda: min(len(inside.times), len(on_link.times)) > 300, 20)
        self.assertEqual(self.problems(), "")
        before = self.gap_seconds()
        with flow_to(public):
            self.expect_problem("reaches a public address by wan1")
            eventually(lambda: self.gap_seconds() > before, 20)

    def test_an_upload_by_a_forgotten_uplink_with_few_routes_is_named_and_a_gap(self):
        self.expect_a_small_uplink_to_show(inwards=False)

    def test_so_is_a_download(self):
        self.expect_a_small_uplink_to_show(inwards=True)

    def test_uplinks_are_refused_on_a_router_beside_one_with_attach(self):
        self.lay(cap=None)
        self.router.write_region([], uplinks=["wan0"])
        file = self.router.folder / "region.json"
        region = json.loads(file.read_text())
        region["servers"].append({"id": "s1", "control": "10.0.0.3:7400", "health": "10.0.0.3:7480",
                                  "attach": ["lan0"]})
        file.write_text(json.dumps(region))
        on_router(f"ip route add 100.64.7.0/24 via {MEMBERS[0]}")
        self.assertIn("give this one `attach` too", self.router.run_to_end("server", 20).stderr)

    def test_a_member_on_a_macvlan_of_a_device_that_is_no_port_is_named(self):
        self.lay()
        on_router("ip link add box link wan0 netns customer type macvlan")
        for step in "link set box up", "address add 198.51.100.9/24 dev box":
            run(f"ip {step}", "customer")
        self.router.tidegate("group set shop --cap 20Mbps --members 198.51.100.9 --wait")
        with Flow("198.51.100.9", CAP / 10):
            self.expect_problem("a guest on a macvlan or macvtap of wan0")

    def test_a_members_packets_that_go_into_a_vpn_behind_an_uplink_are_named_and_a_gap(self):
        self.lay_uplink()
        time.sleep(2)
        before = self.gap_seconds()
        self.enterContext(open_tun("router"))
        on_router(f"ip route add {SECOND_OUTSIDE} dev tun0")
        with Flow(MEMBERS[0], CAP / 10) as flow:
            flow.target = SECOND_OUTSIDE, 9
            self.expect_problem("inside tun0: name it in `uplinks` too")
            eventually(lambda: self.gap_seconds() >= before + 3, 20)

    def test_a_way_round_that_cannot_be_closed_is_named_and_is_a_gap_while_it_lasts(self):
        self.lay()
        time.sleep(2)
        before = self.gap_seconds()
        on_router("ip tuntap add ovs-netdev mode tap")
        self.expect_problem("bills have gaps: Open vSwitch")
        eventually(lambda: self.gap_seconds() >= before + 3, 20)
        on_router("ip link delete ovs-netdev")
        self.expect_healthy()

    def test_a_program_that_was_put_in_front_of_a_stopped_servers_makes_that_time_a_gap(self):
        self.lay()
        time.sleep(2)
        before = self.gap_seconds()
        self.stop()
        put_in_front("egress")
        time.sleep(3)
        self.router.start_server()
        eventually(lambda: self.gap_seconds() >= before + 3, 20)

    def test_a_port_that_has_come_back_with_its_old_index_makes_the_time_since_the_stop_a_gap(self):
        self.lay()
        time.sleep(2)
        before = self.gap_seconds()
        self.stop()
        index = made_on("router", lambda: socket.if_nametoindex("lan0"))
        on_router("ip link delete lan0", f"ip link add lan0 index {index} up type veth peer name far",
                  "ip link set far up")
        time.sleep(3)
        self.router.start_server()
        eventually(lambda: self.gap_seconds() >= before + 3, 20)

    def test_a_new_guest_and_a_planned_stop_leave_no_gap(self):
        self.lay(cap=None)
        bridge_the_uplink()
        self.router.write_region(["tap*"])
        self.start()
        time.sleep(2)
        before = self.gap_seconds()
        self.stop()
        with GuestFlow("tap0", MEMBERS[0], CAP / 10) as flow:
            time.sleep(2)
            self.router.start_server()
            eventually(lambda: flow.times, 20)
        self.expect_bill("egress", flow)
        self.assertEqual(self.gap_seconds(), before)

    def test_the_routers_own_first_macvlan_on_a_port_leaves_no_gap(self):
        self.lay()
        time.sleep(2)
        before = self.gap_seconds()
        on_router("ip link add vrrp link lan0 type macvlan", "ip link set vrrp up")
        self.expect_bill("egress", self.expect_capped(Flow(MEMBERS[0], 2 * CAP)))
        self.assertEqual(self.gap_seconds(), before)

    def test_a_guest_on_a_macvtap_of_a_members_port_makes_a_planned_stop_a_gap(self):
        self.lay()
        on_router("ip link add guest link lan0 up type macvtap")
        time.sleep(2)
        before = self.gap_seconds()
        self.stop()
        time.sleep(3)
        self.router.start_server()
        eventually(lambda: self.gap_seconds() >= before + 3, 20)

    def test_a_container_on_a_macvlan_of_the_uplink_makes_the_time_before_the_start_a_gap(self):
        self.lay_uplink()
        time.sleep(2)
        before = self.gap_seconds()
        self.stop()
        on_router("ip link delete wan0")
        lay_link("wan0", "internet", ("198.51.100.1",), OUTSIDE)
        on_router("ip link add box link wan0 netns customer type macvlan")
        run("ip link set box up", "customer")
        time.sleep(3)
        self.router.start_server()
        eventually(lambda: self.gap_seconds() >= before + 3, 20)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
