"""A region between two hosts, in network namespaces of its own. Needs root.

  peer --VXLAN--> middle <--VXLAN-- customer

In the middle are the region's servers and a gateway, which takes the packets out of VXLAN and routes them on.
Each host has a tunnel to every server and one straight to the gateway, whose way out has the central shaper.
"""
import collections
import contextlib
import functools
import json
import os
import pathlib
import random
import select
import socket
import subprocess
import sys
import tempfile
import time
from typing import Iterable, Iterator, NamedTuple, Sequence

PEER_LINK, MIDDLE_LEFT, MIDDLE_RIGHT, CUSTOMER_LINK = "10.0.1.1", "10.0.1.2", "10.0.2.2", "10.0.2.1"
RELAY_LINK, MIDDLE_FAR = "10.0.3.1", "10.0.3.2"
PEER, LOADED, BYSTANDER = "198.51.100.7", "100.64.0.1", "100.64.0.2"
MEMBERS = "100.64.0.0/16"  # Of the one group.
GATEWAY, GATEWAY_ETHERNET = "169.254.0.1", "02:00:00:00:00:01"
GATEWAY_PORT, ADMIN_PORT = 4789, 7443  # Server i takes data on the gateway's port + 1 + i.
IP_BYTES, FRAME_BYTES = 1500, 1514  # A full packet as tidegate counts it, and as tc does.
SHAPER_QUEUE_SECONDS, SHAPER_BURST_SECONDS = 0.02, 0.002
FLOOD_BYTES, UDP_HEADER_BYTES, DISCARD_PORT = 1400, 28, 9
IP_PKTINFO = 8


class Namespace:
    def __init__(self, role: str, cleanup: contextlib.ExitStack) -> None:
        self.name = f"tidegate-{os.getpid()}-{role}"
        self.cleanup = cleanup
        subprocess.run(["ip", "netns", "add", self.name], check=True)
        cleanup.callback(subprocess.run, ["ip", "netns", "delete", self.name], check=False)
        self.shell("ip link set lo up",
                   "sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0",
                   "sysctl -q net.ipv6.conf.default.disable_ipv6=1 net.ipv4.tcp_no_metrics_save=1",
                   "sysctl -q net.ipv4.fib_multipath_hash_policy=1")

    def inside(self, words: Sequence[object]) -> list[str]:
        return ["ip", "netns", "exec", self.name, *map(str, words)]

    def run(self, *words: object) -> str:
        done = subprocess.run(self.inside(words), text=True, capture_output=True)
        if done.returncode != 0:
            sys.exit(f"{' '.join(map(str, words))} failed: {done.stderr or done.stdout}")
        return done.stdout

    def shell(self, *lines: str) -> None:
        for line in lines:
            self.run(*line.split())

    @contextlib.contextmanager
    def running(self, *words: object, output: int = subprocess.DEVNULL) -> Iterator[subprocess.Popen]:
        with subprocess.Popen(self.inside(words), stdout=output, stderr=subprocess.DEVNULL) as child:
            try:
                yield child
            finally:
                child.kill()

    def start(self, *words: object) -> subprocess.Popen:
        return self.cleanup.enter_context(self.running(*words))

    def add_tunnel(self, device: str, port: int, remote: str = "") -> None:
        """Without a remote end it is the gateway's. Servers forward nothing but IP, so there is no ARP."""
        address, far = ("", f"remote {remote}") if remote else (f"address {GATEWAY_ETHERNET}", "")
        self.shell(f"ip link add {device} {address} mtu {IP_BYTES} "
                   f"type vxlan id 1 {far} dstport {port} nolearning",
                   f"ethtool -K {device} tx off gro off", f"ip link set {device} up",
                   f"ip neighbour add {GATEWAY} lladdr {GATEWAY_ETHERNET} dev {device}")

    def route(self, destination: str, tunnels: Sequence[str]) -> None:
        """Flows are hashed over the tunnels."""
        hops = " ".join(f"nexthop via {GATEWAY} dev {tunnel} onlink" for tunnel in tunnels)
        self.shell(f"ip route replace {destination} {hops}")


def join(near: Namespace, near_address: str, far: Namespace, far_address: str, device: str) -> None:
    near.shell(f"ip link add {device} mtu 1600 type veth peer name {device} mtu 1600 netns {far.name}")
    for side, address in ((near, near_address), (far, far_address)):
        side.shell(f"ip address add {address}/24 dev {device}", f"ethtool -K {device} tx off",
                   f"ip link set {device} up")


class Testbed:
    def __init__(self, servers: int, mbps: int, cleanup: contextlib.ExitStack) -> None:
        self.mbps, self.cleanup = mbps, cleanup
        self.tunnels = [f"via{server}" for server in range(servers)]
        self.ports = range(GATEWAY_PORT, GATEWAY_PORT + 1 + servers)
        self.peer, self.middle, self.customer, self.far = (
            Namespace(role, cleanup) for role in ("peer", "middle", "customer", "far"))
        join(self.far, RELAY_LINK, self.middle, MIDDLE_FAR, "detour")
        self.far.shell(f"ip route add default via {MIDDLE_FAR}")
        join(self.peer, PEER_LINK, self.middle, MIDDLE_LEFT, "left")
        join(self.customer, CUSTOMER_LINK, self.middle, MIDDLE_RIGHT, "right")
        self.middle.add_tunnel("gateway", GATEWAY_PORT)
        self.middle.shell("sysctl -q net.ipv4.ip_forward=1", f"ip route add {PEER} via {PEER_LINK}")
        self.peer.shell(f"ip address add {PEER}/32 dev lo")
        self.customer.shell(f"ip route add 10.0.0.0/16 via {MIDDLE_RIGHT}")
        for address in (LOADED, BYSTANDER):
            self.customer.shell(f"ip address add {address}/32 dev lo")
        self.customer.shell(f"ip route add local {MEMBERS} dev lo")
        self.middle.shell(f"ip route add {MEMBERS} via {CUSTOMER_LINK}")
        for tunnel, port in zip(["direct", *self.tunnels], self.ports):
            self.peer.add_tunnel(tunnel, port, MIDDLE_LEFT)
            self.customer.add_tunnel(tunnel, port, MIDDLE_LEFT)
        self.route(self.tunnels)

    def start_region(self, program: pathlib.Path, mode: str) -> None:
        folder = pathlib.Path(self.cleanup.enter_context(tempfile.TemporaryDirectory()))
        config = folder / "region.json"
        region = {
            "data_dir": "disks", "min_cap": "1Mbps", "next_hop": f"{MIDDLE_LEFT}:{GATEWAY_PORT}",
            "allocators": [{"id": f"a{i}", "control": f"127.0.0.1:{7400 + i}",
                            "admin": f"127.0.0.1:{ADMIN_PORT + i}"} for i in range(3)],
            "servers": [{"id": f"s{i}", "control": f"127.0.0.1:{8000 + i}",
                         "health": f"127.0.0.1:{10000 + i}", "data": f"{MIDDLE_LEFT}:{port}"}
                        for i, port in enumerate(self.ports[1:])]}
        config.write_text(json.dumps(region))
        self.middle.run(program, "init", "--config", config, "--id", "a0")
        self.processes = {node["id"]: self.middle.start(program, role, "--config", config, "--id", node["id"])
                          for role in ("allocator", "server") for node in region[role + "s"]}
        self.set_group = functools.partial(
            self.middle.run, program, "group", "set", "customer", "--mode", mode, "--members", MEMBERS,
            "--wait", "--timeout", 30, "--endpoint", f"http://127.0.0.1:{ADMIN_PORT}",
            "--token-file", folder / "tokens")
        self.set_caps(self.mbps)
        time.sleep(2)  # A server waits for a second before its first lease.

    def set_caps(self, upload_mbps: float) -> None:
        self.set_group("--ingress-cap", f"{self.mbps}Mbps", "--egress-cap", f"{upload_mbps:g}Mbps")

    def route(self, tunnels: Sequence[str]) -> None:
        """Both ways."""
        self.peer.route(MEMBERS, tunnels)
        self.customer.route(PEER, tunnels)

    def add_htb(self, device: str, mbps: float, classes: Sequence[str]) -> None:
        """Each class takes the packets for some addresses, and has a queue of its own."""
        rate = round(mbps * 1e6 / 8 * FRAME_BYTES / IP_BYTES)
        burst = max(2 * FRAME_BYTES, round(rate * SHAPER_BURST_SECONDS))
        ceiling = f"ceil {rate}bps burst {burst} cburst {burst} quantum {FRAME_BYTES}"
        self.middle.shell(f"tc qdisc add dev {device} root handle 1: htb",
                          f"tc class add dev {device} parent 1: classid 1:1 htb rate {rate}bps {ceiling}")
        for i, match in enumerate(classes, 2):
            self.middle.shell(
                f"tc class add dev {device} parent 1:1 classid 1:{i} htb rate {rate // 1000}bps {ceiling}",
                f"tc qdisc add dev {device} parent 1:{i} bfifo limit {rate * SHAPER_QUEUE_SECONDS:.0f}",
                f"tc filter add dev {device} parent 1: protocol ip u32 match ip dst {match} flowid 1:{i}")

    @contextlib.contextmanager
    def shaper(self, classes: Sequence[str] = (MEMBERS,), mbps: float = 0,
               upload_mbps: float = 0) -> Iterator[None]:
        """Takes the region out of the path, and puts HTB in it."""
        self.route(["direct"])
        self.add_htb("right", mbps or self.mbps, classes)
        self.add_htb("left", upload_mbps or self.mbps, [PEER])
        yield
        self.middle.shell("tc qdisc delete dev right root", "tc qdisc delete dev left root")
        self.route(self.tunnels)

    @contextlib.contextmanager
    def round_trip(self, millis: float) -> Iterator[None]:
        """Sends the customer's datagrams through a relay that delays them. Not every kernel has netem."""
        def aim(remote: str) -> None:
            for tunnel in ["direct", *self.tunnels]:
                self.customer.shell(f"ip link set {tunnel} type vxlan remote {remote}")

        if millis == 0:
            yield
            return
        with self.far.running(sys.executable, __file__, "relay", millis / 1000, *self.ports):
            aim(RELAY_LINK)
            yield
            aim(MIDDLE_LEFT)

    def flood(self, mbps: float, seconds: float, tunnels: Sequence[str]) -> contextlib.AbstractContextManager:
        """UDP from the peer to the loaded address, split equally over the tunnels."""
        return self.peer.running(sys.executable, __file__, "flood", mbps, seconds, *tunnels)

    def crowd(self, seconds: float, senders: Sequence["Sender"]) -> list[float]:
        """Sends UDP at random times. Returns the Mbps that each address received after the first 2 s."""
        counter = (sys.executable, __file__, "count", seconds)
        with self.customer.running(*counter, output=subprocess.PIPE) as sink:
            time.sleep(0.5)
            self.peer.run(sys.executable, __file__, "crowd", seconds, json.dumps(senders))
            received = json.loads(sink.communicate()[0])
        return [received.get(sender.address, 0) for sender in senders]


class Sender(NamedTuple):
    address: str
    mbps: float
    tunnels: Sequence[str]


def relay(delay_seconds: str, *ports: str) -> None:
    sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in ports]
    for each, port in zip(sockets, ports):
        each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        each.bind((RELAY_LINK, int(port)))
    waiting: collections.deque[tuple[float, socket.socket, bytes]] = collections.deque()
    while True:
        while waiting and waiting[0][0] <= time.monotonic():
            _, each, datagram = waiting.popleft()
            each.sendto(datagram, (MIDDLE_LEFT, each.getsockname()[1]))
        patience = max(0, waiting[0][0] - time.monotonic()) if waiting else None
        for each in select.select(sockets, [], [], patience)[0]:
            waiting.append((time.monotonic() + float(delay_seconds), each, each.recv(2048)))


def socket_on(tunnel: str) -> socket.socket:
    opened = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    opened.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, tunnel.encode())
    opened.bind((PEER, 0))
    return opened


def send(plan: Iterable[tuple[float, socket.socket, str]]) -> None:
    payload, start = bytes(FLOOD_BYTES - UDP_HEADER_BYTES), time.monotonic()
    for at, each, address in plan:
        if (early := start + at - time.monotonic()) > 0:
            time.sleep(early)
        each.sendto(payload, (address, DISCARD_PORT))


def flood(mbps: str, seconds: str, *tunnels: str) -> None:
    sockets, gap = [socket_on(tunnel) for tunnel in tunnels], 8e-6 * FLOOD_BYTES / float(mbps)
    send((i * gap, sockets[i % len(sockets)], LOADED) for i in range(int(float(seconds) / gap)))


def crowd(seconds: str, senders: str) -> None:
    socket_of = functools.cache(socket_on)
    plan = [(random.uniform(0, float(seconds)), socket_of(random.choice(tunnels)), address)
            for address, mbps, tunnels in json.loads(senders)
            for _ in range(int(float(seconds) * mbps / (8e-6 * FLOOD_BYTES)))]
    send(sorted(plan, key=lambda packet: packet[0]))


def count(seconds: str) -> None:
    sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    sink.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
    sink.bind(("0.0.0.0", DISCARD_PORT))
    sink.recv(1)
    start, packets = time.monotonic(), collections.Counter[str]()
    while select.select([sink], [], [], 0.5)[0]:
        address = socket.inet_ntoa(sink.recvmsg(1, 64)[1][0][2][8:12])
        packets[address] += 2 <= time.monotonic() - start < float(seconds)
    packet_mbps = 8e-6 * FLOOD_BYTES / (float(seconds) - 2)
    print(json.dumps({address: number * packet_mbps for address, number in packets.items()}))


if __name__ == "__main__":
    {"relay": relay, "flood": flood, "crowd": crowd, "count": count}[sys.argv[1]](*sys.argv[2:])
