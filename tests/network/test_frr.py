"""Servers announce their anycast address through real FRR, with BFD and the configuration that is shipped.

Usage: test_frr.py TIDEGATE_PROGRAM [TEST...]
"""
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import unittest

from host import floor
from network import ANYCAST, SERVERS, SKIPPED, enter_own_namespaces, eventually, health, outer, run, words_for
from test_bird import ROOT, ROUTER, BirdNetwork

FRR = pathlib.Path("/usr/lib/frr")
DAEMONS = ("zebra", "bfdd", "bgpd")
BFD = 'protocol bfd { interface "*" { interval 200 ms; multiplier 3; }; }\n'


class FrrNetwork(BirdNetwork):
    """The router runs BIRD."""

    fewest_routed = 0

    def check_health(self):
        run("mount -t tmpfs none /var/tmp")
        peers = [f"protocol bgp {one} from server {{ neighbor {outer(one)} as 65001; bfd on; }}"
                 for one in SERVERS]
        self.start_bird(None, ROUTER + BFD + "\n".join(peers))
        for server in SERVERS:
            self.start_frr(server)
            self.start_follower(server)
        while not self.closed.wait(0.02):
            route = run(f"ip route show {ANYCAST}")
            self.routed = [server for server in SERVERS if f"via {outer(server)} " in route]
            self.fewest_routed = min(self.fewest_routed, len(self.routed))

    def start_frr(self, server):
        sockets = pathlib.Path("/run/frr") / server
        shutil.rmtree(sockets, ignore_errors=True)
        run(f"install -d -o frr -g frr {sockets}")
        for daemon in DAEMONS:
            command = [FRR / daemon, "-N", server, "-f", "/dev/null", "-P", "0"]
            self.nodes[f"{daemon} on {server}"] = subprocess.Popen(words_for(command, server))
            eventually((sockets / f"{daemon}.vty").exists)
        shipped = (ROOT / "examples/frr/frr.conf").read_text()
        file = self.folder / f"{server}.conf"
        file.write_text(
            shipped.replace("192.0.2.20", outer(server)).replace("192.0.2.1", f"10.0.{SERVERS[server]}.1"))
        run(["vtysh", "-N", server, "-f", file])

    def start_follower(self, server):
        command = [ROOT / "packaging/tidegate-frr", f"{outer(server)}:7480", "-N", server]
        self.nodes[f"follower on {server}"] = subprocess.Popen(words_for(command, server),
                                                               stderr=subprocess.DEVNULL)


class Frr(unittest.TestCase):
    def setUp(self):
        eventually(lambda: network.routed == list(SERVERS))
        eventually(lambda: run("birdc -s /run/None.ctl show bfd sessions").count(" Up ") == len(SERVERS))

    def expect_s0_to_lose_its_route_within_a_second(self, number, *names):
        began = time.monotonic()
        for name in names:
            network.nodes[name].send_signal(number)
        try:
            eventually(lambda: network.routed == ["s1", "s2"])
            took = time.monotonic() - began
        finally:
            for name in names:
                network.nodes[name].send_signal(signal.SIGCONT)
        print(f"the route went after {took:.2f} s")
        with floor(self):
            self.assertLess(took, 1)

    def test_a_server_dies(self):
        self.addCleanup(network.start, "s0")
        self.expect_s0_to_lose_its_route_within_a_second(signal.SIGKILL, "s0")

    def test_a_server_stands_still(self):
        self.expect_s0_to_lose_its_route_within_a_second(signal.SIGSTOP, "s0")

    def test_a_whole_machine_freezes(self):
        self.expect_s0_to_lose_its_route_within_a_second(
            signal.SIGSTOP, *(name for name in network.nodes if name.endswith("s0")))

    def test_the_route_goes_with_its_follower_and_returns_after_a_restart_of_frr(self):
        network.nodes["follower on s1"].terminate()
        network.nodes["follower on s1"].wait(60)
        for daemon in DAEMONS:
            network.nodes[f"{daemon} on s2"].kill()
            network.nodes[f"{daemon} on s2"].wait()
        eventually(lambda: network.routed == ["s0"])
        network.start_follower("s1")
        network.start_frr("s2")

    def test_the_fleet_keeps_its_routes_without_a_control_network_under_a_policy(self):
        network.tidegate("outage-policy even-shares --wait")
        network.fewest_routed = len(SERVERS)
        run(["nft", "table inet cut { chain early { type filter hook prerouting priority 0; "
             "meta l4proto { tcp, udp } th dport 7400 drop; }; }"])
        try:
            eventually(lambda: all(health(server, "/readyz") == "headless\n" for server in SERVERS))
            time.sleep(1)
        finally:
            run("nft delete table inet cut")
        eventually(lambda: all(health(server, "/readyz") == "leased\n" for server in SERVERS))
        time.sleep(1)
        with floor(self):
            self.assertEqual(network.fewest_routed, len(SERVERS))


if __name__ == "__main__":
    enter_own_namespaces()
    if not shutil.which("bird") or not os.path.exists(FRR / "bgpd"):
        print("skipped: it takes BIRD and FRR, from the packages bird2 and frr")
        sys.exit(SKIPPED)
    with tempfile.TemporaryDirectory() as scratch:
        network = FrrNetwork(sys.argv.pop(1), pathlib.Path(scratch))
        try:
            unittest.main()
        finally:
            network.close()
