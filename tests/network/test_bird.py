"""Servers announce their anycast address through real BIRD, with the configuration that is shipped.

Usage: test_bird.py TIDEGATE_PROGRAM [TEST...]
"""
import pathlib
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import unittest

from network import (ANYCAST, INNER, SERVERS, SKIPPED, Network, enter_own_namespaces, eventually, health,
                     made_on, outer, run, words_for)

ROOT = pathlib.Path(__file__).resolve().parents[2]
SO_RCVBUFFORCE = 33
ROUTER = """
router id 10.0.1.1;
protocol device {}
protocol kernel { merge paths on; ipv4 { export all; }; }
template bgp server { local as 65000; passive; error wait time 1, 1; ipv4 { import all; export none; }; }
"""


class BirdNetwork(Network):
    def check_health(self):
        """Only BGP tells the router of the servers."""
        peers = [f"protocol bgp {one} from server {{ neighbor {outer(one)} as 65001; }}" for one in SERVERS]
        self.start_bird(None, ROUTER + "\n".join(peers))
        shipped = (ROOT / "examples/bird/bird.conf").read_text()
        for server, subnet in SERVERS.items():
            own = shipped.replace("192.0.2.20", outer(server)).replace("192.0.2.1", f"10.0.{subnet}.1")
            self.start_bird(server, own)
            self.start_follower(server)
        while not self.closed.wait(0.05):
            route = run(f"ip route show {ANYCAST}")
            self.routed = [server for server in SERVERS if f"via {outer(server)} " in route]

    closed = threading.Event()

    def start_bird(self, host, configuration):
        file = self.folder / f"{host}.conf"
        file.write_text(configuration)
        command = ["bird", "-f", "-c", file, "-s", f"/run/{host}.ctl"]
        self.nodes[f"bird on {host}"] = subprocess.Popen(words_for(command, host))

    def start_follower(self, server):
        command = [ROOT / "packaging/tidegate-bird", f"{outer(server)}:7480", "-s", f"/run/{server}.ctl"]
        self.nodes[f"follower on {server}"] = subprocess.Popen(words_for(command, server))

    def close(self):
        self.closed.set()
        super().close()


class Flows:
    """Packets from the customer on 64 ports, for as long as this is entered."""

    def __enter__(self):
        self.sent = self.arrived = 0
        self.senders = [made_on("customer", lambda: socket.socket(type=socket.SOCK_DGRAM)) for _ in range(64)]
        self.sink = made_on("border", lambda: socket.socket(type=socket.SOCK_DGRAM))
        self.sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        self.sink.bind((INNER["border"][0], 0))
        self.stopping = threading.Event()
        self.sender = threading.Thread(target=self.send)
        self.sender.start()
        threading.Thread(target=self.receive, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.sender.join()
        for sender in self.senders:
            sender.close()

    def send(self):
        while not self.stopping.wait(0.002):
            self.senders[self.sent % len(self.senders)].sendto(bytes(100), self.sink.getsockname())
            self.sent += 1

    def receive(self):
        while self.sink.recv(200):
            self.arrived += 1


def has_traffic(server):
    name = "tidegate_server_received_packets_total "
    return any(line.startswith(name) and float(line.split()[1]) > 20
               for line in (health(server, "/metrics") or "").splitlines())


class Bird(unittest.TestCase):
    def setUp(self):
        eventually(lambda: network.routed == list(SERVERS))

    def test_restarting_every_server_loses_no_packet(self):
        run(f"ping -c 1 -w 30 {INNER['border'][0]}", "customer")
        with Flows() as flows:
            for server in SERVERS:
                eventually(lambda: has_traffic(server))
                network.nodes[server].terminate()
                self.assertEqual(network.nodes[server].wait(60), 0)
                eventually(lambda: server not in network.routed)
                network.start(server)
                eventually(lambda: server in network.routed)
        try:
            eventually(lambda: flows.arrived >= flows.sent, 10)
        finally:
            print(f"{flows.arrived} of {flows.sent} packets arrived")

    def test_the_route_goes_with_the_server_and_with_its_follower(self):
        network.nodes["s0"].kill()
        network.nodes["s0"].wait()
        network.nodes["follower on s1"].terminate()
        network.nodes["follower on s1"].wait(60)
        eventually(lambda: network.routed == ["s2"])
        network.start("s0")
        network.start_follower("s1")
        eventually(lambda: network.routed == list(SERVERS))


if __name__ == "__main__":
    enter_own_namespaces()
    if not shutil.which("bird"):
        print("skipped: it takes BIRD, from the package bird2")
        sys.exit(SKIPPED)
    with tempfile.TemporaryDirectory() as scratch:
        network = BirdNetwork(sys.argv.pop(1), pathlib.Path(scratch))
        try:
            unittest.main()
        finally:
            network.close()
