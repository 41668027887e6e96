"""Packets that come to an attached server inside MPLS, PPPoE or a tunnel.

Usage: test_attach_wrapped.py TIDEGATE_PROGRAM [TEST]
"""
import socket
import sys
import threading
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, AttachedRouter, attach_program, skip_without_bpf
from flows import CAP, Flow, WrappedFlow, answers, socket_on
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import lay_bridge


class Wrapped(RouterTest):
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

    def test_polices_ip_inside_an_ethernet_pseudowire(self):
        self.lay()
        lay_bridge()
        flows, ends = [], "020000000004 020000000003"
        for member, types in (MEMBERS[0], "0800"), (MEMBERS[1], "88a80005 81000006 86dd"):
            with (WrappedFlow(member, 0x8847, f"00010140 00000000 {ends} {types}") as with_control_word,
                  WrappedFlow(member, 0x8848, f"00010040 00011140 {ends} {types}") as without):
                time.sleep(2)
            self.expect_full_cap(with_control_word, without)
            flows += [with_control_word, without]
        with WrappedFlow(MEMBERS[0], 0x8847, f"00010140 00000000 {ends} 0806") as not_ip:
            eventually(lambda: not_ip.sent > 100)
        self.assertEqual(len(not_ip.times), not_ip.sent)
        self.expect_bill("egress", *flows)

    def test_and_inside_a_pppoe_session_there(self):
        self.lay("blocked")
        lay_bridge()
        session = "00010140 00000000 020000000004 020000000003 81000006 8864 1100 0001 057a"
        for member, protocol in (MEMBERS[0], "0021"), (MEMBERS[1], "57"), (MEMBERS[0], "c021"):
            with WrappedFlow(member, 0x8847, f"{session} {protocol}") as flow:
                eventually(lambda: flow.sent > 100)
            self.assertEqual(bool(flow.times), protocol == "c021", "only PPP's own frames pass")

    def test_blocks_a_pseudowire_that_begins_like_ip_and_what_ppp_splits(self):
        self.lay("blocked")
        lay_bridge()
        with (WrappedFlow(MEMBERS[0], 0x8847, "00010140 420000000004 020000000003 0800") as mpls,
              WrappedFlow(MEMBERS[0], 0x8864, "1100 0001 0580 003d c0000001 0021") as multilink,
              WrappedFlow(MEMBERS[0], 0x8848, "00010140") as plain):
            eventually(lambda: min(mpls.sent, multilink.sent, plain.sent) > 100)
        self.assertEqual(mpls.times + multilink.times + plain.times, [])

    def test_leaves_mpls_and_pppoe_frames_unchanged(self):
        self.lay("10Gbps")
        lay_bridge()
        kinds = (0x8847, "00010140"), (0x8864, "1100 0001 057a 0021")
        flows = [WrappedFlow(MEMBERS[0], *kind) for kind in kinds]
        for flow, (ether_type, _) in zip(flows, kinds):
            capture = made_on("internet", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            with capture, flow:
                capture.bind(("eth0", ether_type))
                capture.settimeout(30)
                self.assertEqual(capture.recv(2000), flow.frame)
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

    @staticmethod
    def erase_both_notes():
        attach_program("lan0", "ingress",  # priority = 1
                       "b702000001000000 6321200000000000 b7000000ffffffff 9500000000000000")
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 classid :1", "router")

    def test_caps_what_comes_out_of_a_tunnel_after_its_priority_was_set_too(self):
        self.lay()
        self.erase_both_notes()
        with Flow(MEMBERS[0], 2 * CAP) as plain:
            time.sleep(2)
        self.expect_full_cap(plain)
        self.expect_cap_on_a_tunnel_that_ends_on_the_router(plain)

    def test_such_a_tunnel_stays_blocked_in_a_reload(self):
        self.lay(cap=None)
        self.erase_both_notes()
        self.lay_tunnel()
        self.start("blocked")
        self.assertTrue(answers("customer", "192.0.2.1") and answers("router", OUTSIDE[0]))
        with Flow("192.0.2.2", 10 * CAP) as flow:
            for _ in range(3):
                self.router.replace_server()
        self.assertEqual(len(flow.times), 0)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
