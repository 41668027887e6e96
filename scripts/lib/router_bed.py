"""An attached router between two hosts, in network namespaces of its own. Needs root.

  peer --- wan [router] lan --- customer

The links keep their offloads, so TCP crosses the router in packets of up to 64 kB.
"""
import collections
import contextlib
import ctypes
import fcntl
import functools
import json
import os
import pathlib
import struct
import sys
import tempfile
import time
from typing import Iterator

from lib.testbed import (ADMIN_PORT, FRAME_BYTES, IP_BYTES, LOADED, PEER, SHAPER_BURST_SECONDS,
                         SHAPER_QUEUE_SECONDS, Namespace)

WAN, LAN = "198.51.100.1", "100.64.0.254"
TUNSETIFF, PLAIN_TUN = 0x400454ca, 0x1001
DELAY_STEP_SECONDS = 0.0002


class RouterBed:
    def __init__(self, program: pathlib.Path, mode: str, ecn: bool, cleanup: contextlib.ExitStack) -> None:
        self.peer, self.router, self.customer = (
            Namespace(role, cleanup) for role in ("source", "router", "sink"))
        links = {"wan": (WAN, self.peer, PEER), "lan": (LAN, self.customer, LOADED)}
        for device, (gateway, host, address) in links.items():
            self.router.shell(f"ip link add {device} up type veth peer name eth0 netns {host.name}",
                              f"ip address add {gateway}/24 dev {device}")
            host.shell("ip link set eth0 up", f"ip address add {address}/24 dev eth0",
                       f"ip route add default via {gateway}", f"sysctl -q net.ipv4.tcp_ecn={int(ecn)}")
        self.router.shell("sysctl -q net.ipv4.ip_forward=1")
        self.peer.shell("ip link add shaper up type ifb", "tc qdisc add dev eth0 clsact")

        folder = pathlib.Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        config = folder / "region.json"
        config.write_text(json.dumps({
            "data_dir": "disks", "min_cap": "1Mbps",
            "allocators": [{"id": "a0", "control": "127.0.0.1:7400", "admin": f"127.0.0.1:{ADMIN_PORT}"}],
            "servers": [{"id": "s0", "control": "127.0.0.1:8000", "health": "127.0.0.1:10000",
                         "attach": ["lan"]}]}))
        self.router.run(program, "init", "--config", config, "--id", "a0")
        self.router.start(program, "allocator", "--config", config, "--id", "a0")
        # What the server pins must not outlive it.
        self.router.start("sh", "-c", 'mount -t tmpfs none /run && exec "$@"', "sh",
                          program, "server", "--config", config, "--id", "s0")
        self.set_cap = functools.partial(
            self.router.run, program, "group", "set", "customer", "--mode", mode, "--members", LOADED,
            "--wait", "--timeout", 30, "--endpoint", f"http://127.0.0.1:{ADMIN_PORT}",
            "--token-file", folder / "tokens", "--cap")
        time.sleep(2)  # A server waits for a second before its first lease.

    @contextlib.contextmanager
    def shaper(self, gbps: float) -> Iterator[None]:
        """Lifts the cap, and puts tbf on the link to the router.

        That gets copies of the packets. A sender that still owned them would be slowed down by its own
        kernel, which no router can do for it.
        """
        rate = gbps * 1e9 / 8 * FRAME_BYTES / IP_BYTES
        self.set_cap("unlimited")
        self.peer.shell(f"tc qdisc add dev shaper root tbf rate {rate:.0f}bps "
                        f"burst {rate * SHAPER_BURST_SECONDS:.0f} limit {rate * SHAPER_QUEUE_SECONDS:.0f}",
                        "tc filter add dev eth0 egress protocol ip u32 match u32 0 0 "
                        "action mirred egress redirect dev shaper")
        yield
        self.peer.shell("tc filter delete dev eth0 egress", "tc qdisc delete dev shaper root")

    @contextlib.contextmanager
    def round_trip(self, millis: float) -> Iterator[None]:
        """Delays the customer's acknowledgements, and gives both hosts buffers for so long a path."""
        if millis == 0:
            yield
            return
        buffers = {self.peer: "tcp_wmem", self.customer: "tcp_rmem"}
        before = {host: host.run("sysctl", "-n", f"net.ipv4.{name}") for host, name in buffers.items()}
        for host, name in buffers.items():
            host.run("sysctl", f"net.ipv4.{name}=4096 131072 {256 << 20}")
        with self.customer.running("env", "-C", pathlib.Path(__file__).parents[1], sys.executable,
                                   "-m", __name__, millis / 1000, self.router.name):
            while "lag" not in self.router.run("ip", "link"):
                time.sleep(0.05)
            self.router.shell("ip link set lag up")
            self.customer.shell("ip link set lag up txqueuelen 20000",
                                f"ip route add {PEER} dev lag src {LOADED}")
            yield
        for host, name in buffers.items():
            host.run("sysctl", f"net.ipv4.{name}={before[host].strip()}")


def open_tun() -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"lag", PLAIN_TUN))
    return device


def delay(seconds: str, far_namespace: str) -> None:
    near = open_tun()
    with open(f"/run/netns/{far_namespace}") as namespace:
        assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
    far = open_tun()
    waiting: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            while True:
                waiting.append((now + float(seconds), os.read(near, IP_BYTES)))
        while waiting and waiting[0][0] <= now:
            os.write(far, waiting.popleft()[1])
        time.sleep(DELAY_STEP_SECONDS)


if __name__ == "__main__":
    delay(*sys.argv[1:])
