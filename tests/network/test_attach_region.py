"""Two attached routers behind ECMP and a relay share one cap, while allocators are killed.

    customer === router and router2 === internet

The allocators and the relay run in the test's own namespace.

Usage: test_attach_region.py TIDEGATE_PROGRAM
"""
import json
import pathlib
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest
from contextlib import ExitStack

from attached_router import GATEWAYS, HOSTS, MEMBERS, OUTSIDE, AttachedRouter, skip_without_bpf
from flows import CAP, LENGTH, STRICT, Flow, fullest_second
from network import enter_own_namespaces, eventually, run, words_for
from router_test import RouterTest

ALLOCATORS = ("a0", "a1", "a2")
SERVERS = {"s0": "router", "s1": "router2", "s2": None}
RELAY, NEXT_HOP = ("127.0.0.1", 4789), ("127.0.0.1", 4790)


class RelayedFlow(Flow):
    """From a member, in VXLAN through the relay. Its packets are not numbered."""

    def __init__(self, bits_per_second):
        sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
        super().__init__(MEMBERS[0], bits_per_second, sockets=sockets)
        self.receiver.bind(NEXT_HOP)
        ip = struct.pack("!HHIBBH4s4s", 0x4500, LENGTH, 0, 64, socket.IPPROTO_UDP, 0,
                         socket.inet_aton(MEMBERS[0]), socket.inet_aton(OUTSIDE[0]))
        headers = bytes.fromhex("08000000 00000100 020000000002 020000000001 0800")
        self.datagram = headers + ip.ljust(LENGTH, b"\0")

    def send(self, _):
        self.sender.sendto(self.datagram, RELAY)


def lay_second_router():
    run("ip netns add router2")
    run("sysctl -w net.ipv4.ip_forward=1", "router2")
    ends = (("control2", None, "10.0.1", "10.0.0.0/24"), ("lan0", "customer", "10.0.2", MEMBERS[0]),
            ("wan0", "internet", "10.0.3", OUTSIDE[0]))
    for device, host, subnet, beyond in ends:
        run(f"ip link add second up type veth peer name {device} netns router2", host)
        run(f"ip address add {subnet}.1/24 dev second", host)
        run(f"ip address add {subnet}.2/24 dev {device}", "router2")
        run(f"ip link set {device} up", "router2")
        run(f"ip route add {beyond} via {subnet}.1", "router2")
    run("sysctl -w net.ipv4.ip_forward=1")
    run("ip route add 10.0.1.0/24 via 10.0.0.1", "router")
    run("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.second.rp_filter=0", "internet")
    run("sysctl -w net.ipv4.fib_multipath_hash_policy=1", "customer")
    # Linux prefers the next hop whose device has the source address, so neither may have it.
    run(f"ip address add {MEMBERS[0]}/32 dev lo", "customer")
    run("ip -4 address flush dev eth0", "customer")
    run("ip address add 100.64.0.9/24 dev eth0", "customer")
    run(f"ip route replace default nexthop via {GATEWAYS[0]} nexthop via 10.0.2.2", "customer")


class Region:
    def __init__(self, program, folder, first_attached=("lan0",)):
        self.program, self.folder, self.nodes = program, folder, {}
        AttachedRouter.lay_links()
        lay_second_router()
        routers = [{"id": f"s{i}", "control": f"10.0.{i}.2:7400", "health": f"10.0.{i}.2:7480",
                    "attach": attached, "standby": False}
                   for i, attached in enumerate((first_attached, ["lan0"]))]
        relay = {"id": "s2", "control": "10.0.0.1:7410", "health": "10.0.0.1:7480",
                 "data": "%s:%d" % RELAY, "next_hop": "%s:%d" % NEXT_HOP}
        (folder / "region.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps", "servers": [*routers, relay],
            "allocators": [{"id": name, "control": f"10.0.0.1:{7400 + i}", "admin": f"127.0.0.1:{7443 + i}"}
                           for i, name in enumerate(ALLOCATORS)]}))
        for node in ALLOCATORS:
            run(self.command("init", node))

    def command(self, verb, node):
        words = [self.program, verb, "--config", self.folder / "region.json", "--id", node]
        return words_for(words, SERVERS.get(node))

    def start(self, node):
        self.nodes[node] = subprocess.Popen(self.command("server" if node in SERVERS else "allocator", node))

    def kill(self, node):
        self.nodes[node].kill()
        self.nodes[node].wait()

    def tidegate(self, command):
        return run([self.program, *command.split(), "--endpoint", "http://127.0.0.1:7443",
                    "--token-file", self.folder / "tokens"])

    @staticmethod
    def is_ready():
        probes = (subprocess.run(["curl", "-sf", "--noproxy", "*", f"http://{address}:7480/readyz"],
                                 capture_output=True) for address in ("10.0.0.1", "10.0.0.2", "10.0.1.2"))
        return all(b"leased" in probe.stdout for probe in probes)

    def close(self):
        for node in self.nodes:
            self.kill(node)
        for device in ("control", "second"):  # They would go with the namespaces, but only some time later.
            run(f"ip link delete {device}")
        for host in (*HOSTS, "router2"):
            run(f"ip netns delete {host}")


def packets_out_of(router):
    return json.loads(run("ip -json -stats link show wan0", router))[0]["stats64"]["tx"]["packets"]


class MixedRegion(RouterTest):
    def wait_for_full_cap(self, flows):
        since = time.time()

        def is_full():
            time.sleep(0.5)
            return fullest_second(*flows, since=since) > 0.8 * CAP
        eventually(is_full)

    def start_region(self, rewire=lambda: None, first_attached=("lan0",)):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        region = self.router = Region(self.program, folder, first_attached)
        self.addCleanup(region.close)
        rewire()
        for node in (*ALLOCATORS, *SERVERS):
            region.start(node)
        eventually(region.is_ready)
        region.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        return region

    def route_by_the_second_router(self):
        run(f"ip route replace default via {GATEWAYS[0]}", "customer")
        run("ip link set second netns router", "customer")
        for step in ("link set second up", "address add 10.0.2.1/24 dev second",
                     f"route add {OUTSIDE[0]} via 10.0.2.2"):
            run(f"ip {step}", "router")

    def test_the_first_router_caps_a_destination_that_the_second_does_not_and_marks_no_gap(self):
        self.start_region(self.route_by_the_second_router, ["lan0", "second"])
        self.router.tidegate(f"group set acme --members {OUTSIDE[0]} --wait")
        gaps = self.gap_seconds()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000, 20)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)
        self.expect_bill("ingress", flow)
        eventually(lambda: self.gap_seconds() <= gaps, 20)

    def test_known_issue_a_packet_pays_once_though_the_link_between_two_routers_is_attached(self):
        self.start_region(self.route_by_the_second_router)
        with Flow(MEMBERS[0], CAP / 4) as flow:
            eventually(lambda: len(flow.times) > 200)
        eventually(lambda: self.billed("egress") > LENGTH * len(flow.times), 20)  # If not, it has gone.
        self.assertLessEqual(self.billed("egress"), 2 * LENGTH * flow.sent)

    def test_keeps_one_cap_and_an_exact_bill_while_allocators_are_killed(self):
        region = self.start_region()
        flows = [RelayedFlow(CAP), *(Flow(MEMBERS[0], CAP / 12) for _ in range(24))]
        with ExitStack() as running:
            for flow in flows:
                running.enter_context(flow)
            self.wait_for_full_cap(flows)
            for victims in (["a0"], ["a1"], ["a2"], ALLOCATORS):
                for node in victims:
                    region.kill(node)
                time.sleep(1.5)
                for node in victims:
                    region.start(node)
                eventually(region.is_ready)
                self.wait_for_full_cap(flows)
            region.nodes["s1"].send_signal(signal.SIGSTOP)
            self.wait_for_full_cap(flows)
            region.nodes["s1"].send_signal(signal.SIGCONT)
            self.wait_for_full_cap(flows)
        self.expect_full_cap(*flows)
        self.expect_bill("egress", *flows)
        self.assertGreater(min(len(flows[0].times), packets_out_of("router"), packets_out_of("router2")), 100)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
