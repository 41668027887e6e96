"""The ways by which a packet might get round an attached server's caps or bills.

Usage: test_attach_leaks.py TIDEGATE_PROGRAM STOPPED_CLOCK_LIBRARY NO_TCX_LIBRARY [TEST]
"""
import fcntl
import functools
import ipaddress
import os
import select
import signal
import socket
import struct
import sys
import tempfile
import threading
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, attach_program,
                             lay_lan, masquerade, put_in_front, skip_without_bpf)
from flows import CAP, LENGTH, STRICT, Flow, answers, fullest_second, socket_on, socket_pair
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest

TUNSETIFF = 0x400454ca
IFF_TUN_NO_PI = 0x1001

# Only what set_reminders_apart() looks at: the tags of its two fields, after the frame's header.
REMINDER = bytes(2) + bytes([0x0a, 2, 0x7a, 0]) + bytes(16)


def translated_flow(to, member=MEMBERS[0]):
    """The member sends it to the router's own address, and it leaves with both addresses changed."""
    family = "ip6" if ":" in member else "ip"
    run(["nft", f"table {family} nat {{ "
         f"chain in {{ type nat hook prerouting priority -100; iif lan0 meta l4proto udp dnat to {to}; }}; "
         "chain out { type nat hook postrouting priority 100; ct status dnat masquerade; }; }"], "router")
    flow = Flow(member, 2 * CAP)
    flow.target = (GATEWAYS[":" in member], flow.target[1])
    return flow


def open_tun(host):
    tun = made_on(host, lambda: open("/dev/net/tun", "r+b", buffering=0))
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN_NO_PI))
    run("ip link set tun0 up txqueuelen 10000", host)
    return tun


def lay_bridge():
    run("ip link add bridge0 up type bridge", "router")
    for device in ("lan0", "wan0"):
        run(f"ip link set {device} master bridge0", "router")


def move_gateways_to(device):
    run("ip address flush dev lan0", "router")
    for gateway, rest in zip(GATEWAYS, ("24", "64 nodad")):
        run(f"ip address add dev {device} {gateway}/{rest}", "router")


class WrappedFlow(Flow):
    """Frames from the customer that have other headers before IP. They are not numbered."""

    def __init__(self, member, ether_type, headers):
        super().__init__(member, CAP, sockets=[
            made_on(host, lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            for host in ("customer", "internet")])
        self.sender.bind(("eth0", 0))
        self.receiver.bind(("eth0", ether_type))
        addresses = b"".join(ipaddress.ip_address(one).packed for one in (member, OUTSIDE[":" in member]))
        start = (struct.pack("!IHBB", 6 << 28, LENGTH - 40, socket.IPPROTO_UDP, 64) if ":" in member else
                 struct.pack("!HHIBBH", 0x4500, LENGTH, 0, 64, socket.IPPROTO_UDP, 0))
        link = bytes.fromhex(f"020000000002 020000000001 {ether_type:04x} {headers}")
        self.frame = link + (start + addresses).ljust(LENGTH, b"\0")

    def send(self, _):
        self.sender.send(self.frame)


class Leaks(RouterTest):
    def test_caps_what_is_translated_from_the_routers_own_address(self):
        self.lay()
        with translated_flow(OUTSIDE[0]) as ipv4, translated_flow(OUTSIDE[1], MEMBERS[1]) as ipv6:
            time.sleep(2)
        self.expect_full_cap(ipv4, ipv6)
        self.expect_bill("egress", ipv4, ipv6)

    def test_a_packet_that_is_translated_to_a_member_pays_both_ends(self):
        self.lay(cap=None)
        self.router.write_region(["lan0", "wan0"])
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set shop --cap 1Gbps --members {OUTSIDE[0]} --wait")
        with translated_flow(OUTSIDE[0]) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)
        self.assertEqual(self.billed("ingress", "shop"), self.billed("egress"))

    def test_caps_what_is_translated_into_a_new_device_without_ethernet_headers(self):
        self.lay()
        with open_tun("router") as near, open_tun("internet") as far:
            run("ip address add 192.0.2.1/32 dev tun0", "router")
            run(f"ip route add {OUTSIDE[0]} dev tun0", "router")
            run("ip route add 192.0.2.1 dev tun0", "internet")
            flow = translated_flow(OUTSIDE[0])

            def carry():
                while (ready := select.select([near], [], [], 0.5)[0]) or flow.running:
                    if ready:
                        far.write(os.read(near.fileno(), 2000))
            flow.threads.append(threading.Thread(target=carry))
            time.sleep(0.5)  # For the daemon to see the device.
            with flow:
                time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_a_stopped_server_forwards_nothing_to_an_address_that_the_router_has_given_up(self):
        self.lay()
        flow = Flow(MEMBERS[0], CAP)
        run(f"ip address add {OUTSIDE[0]}/32 dev lo", "router")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        time.sleep(0.2)  # For the daemon to see the address.
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(f"ip address delete {OUTSIDE[0]}/32 dev lo", "router")
        with flow:
            time.sleep(0.3)
        self.assertEqual(len(flow.times), 0)

    def test_a_stopped_server_passes_packets_for_an_address_that_the_router_gets_later(self):
        self.lay()
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run("ip address add 192.0.2.1/32 dev lo", "router")
        time.sleep(1)
        with Flow(MEMBERS[0], CAP) as flow:
            run("ping -c 1 -i 0.01 -w 10 192.0.2.1", "customer")
        self.assertEqual(len(flow.times), 0)

    def test_a_stopped_server_passes_the_routers_own_packets_through_an_ifb_device(self):
        self.lay(cap=None)
        run("ip link add ifb7 up type ifb", "router")
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 action mirred egress redirect dev ifb7",
            "router")
        self.router.start_server()
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        self.assertTrue(answers("customer", GATEWAYS[0]))

    def test_caps_what_is_translated_after_a_tc_filter_has_accepted_it(self):
        self.lay()
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 classid :1", "router")
        with translated_flow(OUTSIDE[0]) as flow:
            time.sleep(1.2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def passes_while_stopped(self, member, meanwhile=lambda: None):
        """Whether the kernel passes one packet by itself, just after the daemon has been stopped."""
        server = self.router.nodes["s0"]
        sender, receiver = socket_pair(member, False, socket.SOCK_DGRAM)
        with sender, receiver:
            server.send_signal(signal.SIGSTOP)
            os.waitpid(server.pid, os.WUNTRACED)
            meanwhile()
            sender.sendto(b"", receiver.getsockname())
            arrived = bool(select.select([receiver], [], [], 0.05)[0])
            server.send_signal(signal.SIGCONT)
        time.sleep(0.2)
        return arrived

    def test_the_kernel_passes_nothing_while_a_reminder_is_unread(self):
        self.lay("unlimited")
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as allocator:
            def remind():
                allocator.sendto(REMINDER, ("10.0.0.2", 7400))
            for _ in range(3):
                eventually(lambda: self.passes_while_stopped(MEMBERS[0]))
                self.assertFalse(self.passes_while_stopped(MEMBERS[0], remind))

    def test_packets_that_pay_no_cap_keep_their_order_after_a_reminder(self):
        self.lay()
        self.router.tidegate("group delete acme --wait")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        with Flow(MEMBERS[0], CAP) as flow, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as allocator:
            for _ in range(8):
                self.router.nodes["s0"].send_signal(signal.SIGSTOP)
                os.waitpid(self.router.nodes["s0"].pid, os.WUNTRACED)
                allocator.sendto(REMINDER, ("10.0.0.2", 7400))
                self.pause_server(0.08)
                sent = flow.sent
                eventually(lambda: flow.numbers and flow.numbers[-1] > sent + 100)
        self.expect_order(flow)

    def test_the_kernel_passes_nothing_while_its_wall_clock_is_ahead_of_what_the_daemon_saw(self):
        clocks = self.enterContext(tempfile.NamedTemporaryFile(buffering=0))
        clocks.write(bytes(24))
        self.lay("unlimited", {"LD_PRELOAD": stopped_clock, "TIDEGATE_STOPPED_CLOCK": clocks.name})
        for _ in range(2):
            eventually(lambda: self.passes_while_stopped(MEMBERS[0]))
            # The machine's own clock is not the test's to set, so the daemon's goes back instead.
            os.pwrite(clocks.fileno(), struct.pack("qqq", self.router.nodes["s0"].pid, 0, -10**8), 0)
            time.sleep(0.5)
            self.assertFalse(self.passes_while_stopped(MEMBERS[0]))
            os.pwrite(clocks.fileno(), bytes(24), 0)

    def expect_only_the_routers_own_traffic(self):
        for member, gateway in zip(MEMBERS, GATEWAYS):
            eventually(lambda: answers("customer", gateway))
            with Flow(member, CAP) as out, Flow(member, CAP, inwards=True) as back:
                time.sleep(0.1)
            self.assertEqual(len(out.times + back.times), 0)

    def test_forwards_nothing_between_boot_and_the_servers_start(self):
        self.lay(cap=None)
        self.router.write_region(['lan" accept'])
        self.assertIn("cannot match the name", self.router.run_to_end("barrier").stderr)
        self.router.write_region(["lan0"])
        run("ip link delete lan0", "router")
        run(self.router.node_command("barrier"))
        lay_lan()
        self.expect_only_the_routers_own_traffic()
        self.router.start_server()
        run(self.router.node_command("barrier"))
        eventually(lambda: answers("customer", OUTSIDE[0]))

    def test_a_device_that_is_made_anew_forwards_nothing_without_the_program(self):
        self.lay()
        run("nft flush ruleset", "router")
        eventually(lambda: "tidegate" in run("nft list tables", "router"), 10)
        time.sleep(0.2)
        restored = run("nft --handle list ruleset", "router")
        time.sleep(0.3)
        self.assertEqual(run("nft --handle list ruleset", "router"), restored, "it keeps writing the rules")
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("ip link delete lan0", "router")
        lay_lan()
        self.expect_only_the_routers_own_traffic()
        run(self.router.node_command("detach"))
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_known_issue_a_new_device_forwards_nothing_though_the_barrier_was_deleted(self):
        self.lay()
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("nft flush ruleset", "router")
        run("ip link delete lan0", "router")
        lay_lan()
        self.expect_leak_until_the_server_starts()

    def test_known_issue_nor_does_one_with_the_index_of_the_old_after_a_crash(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        self.bring_back_without_programs()
        self.expect_leak_until_the_server_starts()

    def test_a_device_with_the_index_of_the_old_forwards_nothing_after_a_stop(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        self.stop()
        self.bring_back_without_programs()
        eventually(lambda: answers("customer", GATEWAYS[0]), 10)
        with Flow(MEMBERS[0], CAP) as upload, Flow(MEMBERS[0], CAP, inwards=True) as download:
            time.sleep(0.2)
        self.assertEqual(len(upload.times + download.times), 0)
        self.router.start_server()
        eventually(lambda: answers("customer", OUTSIDE[0]), 10)

    def bring_back_without_programs(self):
        run("ip netns add guest")
        self.addCleanup(run, "ip netns delete guest")
        run("ip link set lan0 netns guest", "router")
        run("ip link set lan0 netns router", "guest")
        run("ip link set lan0 up", "router")
        run(f"ip address add {GATEWAYS[0]}/24 dev lan0", "router")

    def expect_leak_until_the_server_starts(self):
        with Flow(MEMBERS[0], CAP, inwards=True) as download:
            eventually(lambda: download.times, 10)  # If not, the known issue has gone.
        self.router.start_server()
        for inwards in False, True:
            with Flow(MEMBERS[0], 2 * CAP, inwards) as flow:
                time.sleep(2)
            self.expect_full_cap(flow)

    def test_polices_ip_inside_mpls_and_pppoe(self):
        self.lay()
        lay_bridge()  # Not every kernel can route these.
        flows = []
        for member, labels, session in ((MEMBERS[0], "00010140", "1100 0001 057a 0021"),
                                        (MEMBERS[1], "00010040 00011040 00012140", "1100 0001 0579 57")):
            with WrappedFlow(member, 0x8847, labels) as mpls, WrappedFlow(member, 0x8864, session) as pppoe:
                time.sleep(2)
            self.expect_full_cap(mpls, pppoe)
            flows += [mpls, pppoe]
        self.expect_bill("egress", *flows)

    def test_bills_only_the_mpls_and_pppoe_frames_that_leave_and_leaves_them_unchanged(self):
        self.lay("10Gbps")
        lay_bridge()
        kinds = (0x8847, "00010140"), (0x8864, "1100 0001 057a 0021")
        run(["nft", "table bridge own { chain through { type filter hook forward priority 0; drop; }; }"],
            "router")
        for kind in kinds:
            with WrappedFlow(MEMBERS[0], *kind) as lost:
                eventually(lambda: lost.sent > 100)
        run("nft delete table bridge own", "router")
        flows = [WrappedFlow(MEMBERS[0], *kind) for kind in kinds]
        for flow, (ether_type, _) in zip(flows, kinds):
            capture = made_on("internet", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            with capture, flow:
                capture.bind(("eth0", ether_type))
                capture.settimeout(30)
                self.assertEqual(capture.recv(2000), flow.frame)
        self.expect_bill("egress", *flows)

    def test_bills_the_last_traffic_of_a_daemon_that_has_crashed(self):
        self.lay("10Gbps")
        self.router.tidegate(f"ceiling set acme {NEIGHBOUR} --cap 20Mbps --wait")  # Its packets have to wait.
        flows = []
        detach = functools.partial(run, self.router.node_command("detach"))
        for bill_it in (self.router.start_server, self.router.start_server, detach):
            with Flow(MEMBERS[0], CAP) as direct, Flow(NEIGHBOUR, 2 * CAP) as held:
                before = LENGTH * sum(len(flow.times) for flow in flows)
                eventually(lambda: self.billed("egress") > before)
                # Well after a sample, so that none is on its way to the disk.
                time.sleep(1 + (0.4 - time.time()) % 1)
                direct.running = held.running = False
                time.sleep(0.3)
                self.router.nodes["s0"].kill()
                self.router.nodes["s0"].wait()
            flows += [direct, held]
            bill_it()
            self.expect_bill("egress", *flows)

    def test_charges_an_offloaded_tunnel_as_its_segments(self):
        self.lay("10Gbps")
        ends = (("customer", OUTSIDE[0], "192.0.2.1"), ("internet", MEMBERS[0], "192.0.2.2"))
        for host, remote, inner in ends:
            run(f"ip link add tunnel0 up mtu 1450 type vxlan id 7 dstport 4789 remote {remote}", host)
            run(f"ip address add {inner}/24 dev tunnel0", host)
        size = 10_000_000
        sender, listener = (socket_on(host, inner, socket.SOCK_STREAM) for host, _, inner in ends)
        with sender, listener:
            listener.listen()
            sender.settimeout(30)
            sender.connect(listener.getsockname())
            threading.Thread(target=sender.sendall, args=(bytes(size),)).start()
            with listener.accept()[0] as receiver, receiver.makefile("rb") as reader:
                receiver.settimeout(30)
                reader.read(size)
        self.router.nodes["s0"].terminate()  # It books its last usage.
        self.router.nodes["s0"].wait(30)
        self.assertGreaterEqual(self.billed("egress"), size * 1500 // 1398)

    def test_a_new_bridge_port_forwards_nothing_without_the_program(self):
        self.lay(cap=None)
        run(self.router.node_command("barrier"))
        lay_bridge()
        with WrappedFlow(MEMBERS[0], 0x8847, "00010140") as flow:
            time.sleep(0.1)
        self.assertEqual(len(flow.times), 0)
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 1Gbps --members {MEMBERS[0]} --wait")
        with WrappedFlow(MEMBERS[0], 0x8847, "00010140") as flow:
            time.sleep(0.1)
        self.assertGreater(len(flow.times), 0)

    def test_a_new_port_of_a_bridge_that_routes_forwards_nothing_without_the_program(self):
        self.lay(cap=None)
        run(self.router.node_command("barrier"))
        run("ip link add bridge0 up address 02:00:00:00:00:07 type bridge", "router")
        run("ip link set lan0 master bridge0", "router")
        move_gateways_to("bridge0")
        self.expect_only_the_routers_own_traffic()
        self.start()
        eventually(lambda: answers("customer", OUTSIDE[0]))
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("ip link delete lan0", "router")
        lay_lan()
        for step in ("address flush dev lan0", "link set lan0 master bridge0", "neighbour flush dev bridge0"):
            run(f"ip {step}", "router")
        self.expect_only_the_routers_own_traffic()

    def test_a_device_that_is_stacked_on_a_new_one_forwards_nothing_without_the_program(self):
        self.lay(cap=None)
        run(self.router.node_command("barrier"))
        run("ip link add upper up link lan0 type macvlan", "router")
        move_gateways_to("upper")
        self.expect_only_the_routers_own_traffic()
        self.start()
        eventually(lambda: answers("customer", OUTSIDE[0]))

    def test_forwards_nothing_to_a_device_that_cannot_bill_it(self):
        self.lay("10Gbps", {"LD_PRELOAD": no_tcx})
        self.router.nodes["s0"].send_signal(signal.SIGSTOP)
        run("ip link add second up link wan0 type macvlan", "router")
        run("tc qdisc add dev second ingress", "router")  # No program can go on its outgoing side now.
        run(f"ip route add {OUTSIDE[0]} dev second", "router")
        self.router.nodes["s0"].send_signal(signal.SIGCONT)
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1.5)
            self.assertEqual(len(flow.times), 0)
            run("tc qdisc delete dev second ingress", "router")
            eventually(lambda: len(flow.times) > 100)
        self.expect_bill("egress", flow)

    def test_gets_back_in_front_of_another_program(self):
        for environment in (None, {"LD_PRELOAD": no_tcx}):
            with self.subTest(environment):
                self.lay(environment=environment)
                for side, inwards in (("ingress", False), ("egress", True)):
                    put_in_front(side, at_tcx=not environment)
                    time.sleep(0.1)
                    with Flow(MEMBERS[0], 2 * CAP, inwards) as flow:
                        time.sleep(1.5)
                    self.expect_full_cap(flow)
                    self.expect_bill("ingress" if inwards else "egress", flow)
                self.doCleanups()

    def test_caps_what_an_incoming_program_in_front_accepts_though_the_daemon_is_slow_to_notice(self):
        self.lay()
        with self.thread_paused("devices"):
            put_in_front("ingress")
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                eventually(lambda: len(flow.times) > 4000, 20)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_drops_what_an_incoming_program_in_front_accepts_while_no_daemon_runs(self):
        self.lay()
        with self.server_paused():
            put_in_front("ingress")
            time.sleep(0.1)
            self.expect_only_the_routers_own_traffic()
            masquerade()
            self.expect_only_the_routers_own_traffic()
        self.expect_cap_once_the_daemon_has_resumed(inwards=False)

    def test_known_issue_caps_what_a_program_in_front_accepts_while_no_daemon_runs(self):
        self.lay()
        with self.server_paused():
            put_in_front("egress")
            with Flow(MEMBERS[0], 2 * CAP, inwards=True) as flow:
                eventually(lambda: fullest_second(flow) > STRICT * CAP, 10)  # If not, it has been mended.
        self.expect_cap_once_the_daemon_has_resumed(inwards=True)

    def expect_cap_once_the_daemon_has_resumed(self, inwards):
        eventually(self.router.is_leased)
        with Flow(MEMBERS[0], 2 * CAP, inwards) as flow:
            time.sleep(2.5)
        self.expect_full_cap(flow, since=flow.times[0] + 0.5)

    @staticmethod
    def lay_tunnel():
        ends = (("customer", GATEWAYS[0], "192.0.2.2"), ("router", MEMBERS[0], "192.0.2.1"))
        for host, remote, inner in ends:
            run(f"ip link add tunnel0 up type vxlan id 7 dstport 4789 remote {remote}", host)
            run(f"ip address add {inner}/24 dev tunnel0", host)
        run(f"ip route add {OUTSIDE[0]} via 192.0.2.1", "customer")

    def expect_cap_on_a_tunnel_that_ends_on_the_router(self, *earlier_flows):
        self.lay_tunnel()
        with Flow("192.0.2.2", 2 * CAP) as flow:
            eventually(lambda: flow.times)  # The daemon must first see the device.
            time.sleep(1.5)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow, *earlier_flows)

    def test_caps_what_comes_out_of_a_tunnel(self):
        self.lay()
        self.expect_cap_on_a_tunnel_that_ends_on_the_router()

    def test_caps_what_comes_out_of_a_tunnel_after_a_tc_filter_has_accepted_it(self):
        self.lay()
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 classid :1", "router")
        self.expect_cap_on_a_tunnel_that_ends_on_the_router()

    def test_caps_what_comes_out_of_a_tunnel_after_its_priority_was_set_too(self):
        self.lay()
        attach_program("lan0", "ingress",  # priority = 1
                       "b702000001000000 6321200000000000 b7000000ffffffff 9500000000000000")
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 classid :1", "router")
        with Flow(MEMBERS[0], 2 * CAP) as plain:
            time.sleep(2)
        self.expect_full_cap(plain)
        self.expect_cap_on_a_tunnel_that_ends_on_the_router(plain)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, stopped_clock, no_tcx = (sys.argv.pop(1) for _ in range(3))
    unittest.main()
