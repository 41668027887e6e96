"""One judge for all ways to wire an attached router: the cap, the floor, order, the bill, its own packets.

Usage: test_attach_layouts.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import contextlib
import dataclasses
import socket
import sys
import time
import unittest

import layouts as wiring
from attached_router import MEMBERS, skip_without_bpf
from flows import CAP, LENGTH, STRICT, Flow, fullest_second, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest

IP_MTU_DISCOVER = 10
FLOOR = 0.9


@dataclasses.dataclass
class Row:
    steps: tuple
    at_clsact: bool = False

    def name(self):
        return "_and_".join(step.__name__ for step in self.steps) + "_at_clsact" * self.at_clsact


TABLE = [
    Row((wiring.mirror,)),
    Row((wiring.accepting_programs, wiring.download)),
    Row((wiring.accepting_programs, wiring.nat)),
    Row((wiring.tunnel_to_peer,)),
    Row((wiring.tunnel_to_peer, wiring.routing_bridge, wiring.mirror), at_clsact=True),
    Row((wiring.tunnel_to_member,)),
    Row((wiring.tunnel_to_member, wiring.routing_bridge, wiring.container_with_a_like_index)),
    Row((wiring.tunnel_by_routes,)),
    Row((wiring.attached_bridge,)),
    Row((wiring.macvlan_on_a_bridge,)),
    Row((wiring.outgoing_ifb,)),
    Row((wiring.outgoing_redirect,)),
    Row((wiring.download, wiring.outgoing_ifb), at_clsact=True),
    Row((wiring.incoming_queue, wiring.nat)),
    Row((wiring.floating_address, wiring.bridge_with_a_queue)),
    Row((wiring.download, wiring.routing_bridge, wiring.flooding)),
    Row((wiring.two_bridges,)),
    Row((wiring.frames_for_others,)),
    Row((wiring.refused_source,)),
    Row((wiring.frames_for_others, wiring.mirror)),
]


class Layouts(RouterTest):
    def lay_scene(self, row):
        self.lay(cap=None, environment={"LD_PRELOAD": no_tcx} if row.at_clsact else None)
        scene = wiring.Scene()
        for step in row.steps:
            step(scene)
        self.router.write_region(scene.attached)
        self.router.start_server()
        if scene.peer_has_cap:
            self.router.tidegate(f"group set shop --cap 20Mbps --members {scene.peer}")
        self.router.tidegate(f"group set acme --cap 20Mbps --members {' '.join(scene.members)} --wait")
        return scene

    @staticmethod
    def flow_in(scene, rate):
        ends = [socket_on("customer", scene.members[0], socket.SOCK_DGRAM),
                socket_on("internet", scene.peer, socket.SOCK_DGRAM)]
        flow = Flow(scene.members[0], rate, sockets=ends[::-1] if scene.inwards else ends)
        flow.sender.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, 0)
        flow.target = (scene.target or flow.target[0], flow.target[1])
        return flow

    @staticmethod
    def rival_in(scene):
        if not scene.rival:
            return contextlib.nullcontext()
        flow = Flow(MEMBERS[0], 2 * CAP, sockets=[socket_on(*scene.rival, socket.SOCK_DGRAM),
                                                  socket_on("internet", "0.0.0.0", socket.SOCK_DGRAM)])
        flow.target = (scene.rival_target, 9)
        return flow

    def send_whole_datagrams(self, scene):
        """Returns the bytes of their fragments."""
        flow, size, count = self.flow_in(scene, CAP), 4000, 10
        with flow.sender, flow.receiver:
            flow.receiver.settimeout(10)
            for _ in range(count):
                flow.send(bytes(size))
                self.assertEqual(len(flow.receiver.recv(size)), size)
        return count * (8 + size + scene.fragments * (20 + scene.overhead))

    @staticmethod
    def stall(device):
        for step in ("qdisc add dev {} root handle 1: htb default 1",
                     "class add dev {} parent 1: classid 1:1 htb rate 1gbit burst 1m",
                     "qdisc add dev {} parent 1:1 pfifo limit 10000",
                     "class change dev {} parent 1: classid 1:1 htb rate 1mbit"):
            run("tc " + step.format(device), "router")

    @staticmethod
    def lose_some_at_the_firewall(scene):
        run(["nft", "table ip wall { chain out { type filter hook postrouting priority 0; "
             f"oifname {{ {scene.wire}, br0 }} drop; }}; }}"], "router")
        time.sleep(0.1)
        run("nft delete table ip wall", "router")

    def expect_own_packets_to_pass(self, scene):
        with (socket_on("router", "0.0.0.0", socket.SOCK_DGRAM) as sender,
              socket_on("customer", scene.members[0], socket.SOCK_DGRAM) as receiver):
            receiver.settimeout(10)
            sender.sendto(b"own", receiver.getsockname())
            self.assertEqual(receiver.recv(10), b"own")

    def expect_exact_bill(self, scene, arrived, gaps):
        direction, other = ("ingress", "egress") if scene.inwards else ("egress", "ingress")
        eventually(lambda: self.billed(direction) >= arrived and self.gap_seconds() <= gaps, 20)
        self.assertEqual((self.billed(direction), self.billed(other)), (arrived, 0))
        if scene.peer_has_cap:
            self.assertEqual(self.billed("ingress", "shop"), arrived)

    def judge(self, row):
        scene = self.lay_scene(row)
        cap = CAP * LENGTH / (LENGTH + scene.overhead)
        device = scene.queue or scene.wire
        gaps = self.gap_seconds()
        self.expect_own_packets_to_pass(scene)
        fragments = self.send_whole_datagrams(scene)

        with self.rival_in(scene), self.flow_in(scene, 2 * CAP) as flow:
            since = time.time() + 1
            time.sleep(2.1)
            eventually(lambda: fullest_second(flow, since=since) > FLOOR * cap, 15)
        self.expect_order(flow)
        if not scene.is_bill_sure:
            self.expect_exact_bill(scene, fragments + LENGTH * len(flow.times), gaps)

        self.stall(device)
        with self.flow_in(scene, 2 * CAP) as stalled:
            time.sleep(0.4)
            run(f"tc class change dev {device} parent 1: classid 1:1 htb rate 1gbit burst 1m", "router")
            time.sleep(1.1)
            if scene.is_routed:
                self.lose_some_at_the_firewall(scene)
        self.assertLessEqual(fullest_second(flow, stalled), STRICT * cap)

        if scene.is_bill_sure:
            packets = len(flow.times + stalled.times)
            self.expect_exact_bill(scene, fragments + (LENGTH + scene.overhead) * packets, gaps)
        else:
            eventually(lambda: self.gap_seconds() > gaps, 20)

        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        self.expect_own_packets_to_pass(scene)
        with self.flow_in(scene, CAP) as stopped:
            time.sleep(0.1)
        self.assertEqual(stopped.times, [])


def add_test(row):
    setattr(Layouts, "test_" + row.name(), lambda self: self.judge(row))


for one in TABLE:
    add_test(one)

if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
