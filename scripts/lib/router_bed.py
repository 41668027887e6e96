"""Attached routers between two hosts, in network namespaces of their own. Needs root.

  peer --- wan [router] lan --- customer

Connections are hashed over the routers. The links keep their offloads, so TCP crosses in packets of up to
64 kB. Each host's TCP runs on a core that its flow picks, and not in the thread that sent it the packet.
"""
import collections
import contextlib
import fcntl
import functools
import json
import os
import pathlib
import signal
import struct
import subprocess
import sys
import tempfile
import time
from typing import Iterator

from lib.testbed import (ADMIN_PORT, BYSTANDER, FRAME_BYTES, IP_BYTES, LOADED, PEER, SHAPER_BURST_SECONDS,
                         SHAPER_QUEUE_SECONDS, Namespace)

ALLOCATOR = "10.9.0.1"
TUNSETIFF, PLAIN_TUN = 0x400454ca, 0x1001
DELAY_STEP_SECONDS = 0.0002


def link(router: Namespace, device: str, host: Namespace, number: int, subnet: str) -> None:
    cores = sum(1 << core for core in os.sched_getaffinity(0))
    mask = cores.to_bytes((cores.bit_length() + 7) // 8, "big").hex(",", 4)
    router.shell(f"ip link add {device} up type veth peer name eth{number} netns {host.name}",
                 f"ip address add {subnet}.{number}.2/24 dev {device}")
    host.shell(f"ip link set eth{number} up", f"ip address add {subnet}.{number}.1/24 dev eth{number}")
    host.run("sh", "-c", f"echo {mask} >/sys/class/net/eth{number}/queues/rx-0/rps_cpus")


class RouterBed:
    def __init__(self, options, cleanup: contextlib.ExitStack) -> None:
        self.peer, self.customer, self.control = (
            Namespace(role, cleanup) for role in ("source", "sink", "control"))
        self.routers = [Namespace(f"router{i}", cleanup) for i in range(options.routers)]
        self.control.shell("ip link add hub up type bridge", f"ip address add {ALLOCATOR}/24 dev hub")
        for i, router in enumerate(self.routers):
            link(router, "wan", self.peer, i, "10.1")
            link(router, "lan", self.customer, i, "10.2")
            router.shell("sysctl -q net.ipv4.ip_forward=1", f"ip route add {PEER} via 10.1.{i}.1",
                         f"ip route add 100.64.0.0/24 via 10.2.{i}.1",
                         f"ip link add hub up type veth peer name port{i} netns {self.control.name}",
                         f"ip address add 10.9.0.{2 + i}/24 dev hub")
            self.control.shell(f"ip link set port{i} up master hub")
            self.peer.shell(f"tc qdisc add dev eth{i} clsact")
        ends = (self.peer, "10.1", [PEER]), (self.customer, "10.2", [LOADED, BYSTANDER])
        for host, subnet, addresses in ends:
            hops = " ".join(f"nexthop via {subnet}.{i}.2" for i in range(options.routers))
            host.shell(*(f"ip address add {address}/32 dev lo" for address in addresses),
                       f"ip route add default src {addresses[0]} {hops}",
                       f"sysctl -q net.ipv4.tcp_ecn={int(options.ecn)}")
        self.peer.shell("ip link add shaper up type ifb")
        self.folder = pathlib.Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.start_region(options)

    def start_region(self, options) -> None:
        config = self.folder / "region.json"
        threads = {"threads": options.threads} if options.threads else {}
        config.write_text(json.dumps({
            "data_dir": "disks", "min_cap": "1Mbps",
            "allocators": [{"id": "a0", "control": f"{ALLOCATOR}:7400", "admin": f"127.0.0.1:{ADMIN_PORT}"}],
            "servers": [{"id": f"s{i}", "control": f"10.9.0.{2 + i}:8000", "health": f"10.9.0.{2 + i}:10000",
                         "attach": ["lan"], **threads} for i in range(options.routers)]}))
        self.control.run(options.program, "init", "--config", config, "--id", "a0")
        self.control.start(options.program, "allocator", "--config", config, "--id", "a0")
        # What a server pins must not outlive it.
        for i, router in enumerate(self.routers):
            router.start("sh", "-c", 'mount -t tmpfs none /run && exec "$@" 2>>"$0"', self.folder / "log",
                         options.program, "server", "--config", config, "--id", f"s{i}")
        self.control.cleanup.callback(self.kill_servers)
        self.set_cap = functools.partial(
            self.control.run, options.program, "group", "set", "customer", "--mode", options.mode,
            "--members", f"{LOADED},{BYSTANDER}", "--wait", "--timeout", 30,
            "--endpoint", f"http://127.0.0.1:{ADMIN_PORT}", "--token-file", self.folder / "tokens", "--cap")
        for _ in range(300):
            if all(subprocess.run(self.control.inside(["curl", "-sf", f"10.9.0.{2 + i}:10000/readyz"]),
                                  stdout=subprocess.DEVNULL).returncode == 0 for i in range(options.routers)):
                return
            time.sleep(0.1)
        sys.exit("The routers did not become ready:\n" + (self.folder / "log").read_text())

    def server_pids(self) -> list[int]:
        """Each server is several processes, and nothing else runs on the routers."""
        return [int(pid) for router in self.routers
                for pid in subprocess.check_output(["ip", "netns", "pids", router.name]).split()]

    def kill_servers(self) -> None:
        while pids := self.server_pids():
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)

    def servers_cpu_seconds(self) -> float:
        stats = (pathlib.Path(f"/proc/{pid}/stat").read_text().split() for pid in self.server_pids())
        return sum(int(fields[13]) + int(fields[14]) for fields in stats) / os.sysconf("SC_CLK_TCK")

    def rates(self, seconds: int) -> list[float]:
        """The Mbps that reach the customer in each of the next seconds."""
        with self.customer.running("sleep", seconds + 10) as inside:
            time.sleep(0.1)
            counts = []
            for _ in range(seconds + 1):
                lines = pathlib.Path(f"/proc/{inside.pid}/net/dev").read_text().splitlines()
                received = sum(int(line.split()[1]) for line in lines if "eth" in line)
                counts.append((time.monotonic(), received))
                time.sleep(1)
        return [8e-6 * (after[1] - before[1]) / (after[0] - before[0])
                for before, after in zip(counts, counts[1:])]

    @contextlib.contextmanager
    def shaper(self, gbps: float) -> Iterator[None]:
        """Lifts the cap, and puts one tbf before the links to the routers.

        That gets copies of the packets. A sender that still owned them would be slowed down by its own
        kernel, which no router can do for it.
        """
        rate = gbps * 1e9 / 8 * FRAME_BYTES / IP_BYTES
        links = [f"eth{i}" for i in range(len(self.routers))]
        self.set_cap("unlimited")
        self.peer.shell(f"tc qdisc add dev shaper root tbf rate {rate:.0f}bps "
                        f"burst {rate * SHAPER_BURST_SECONDS:.0f} limit {rate * SHAPER_QUEUE_SECONDS:.0f}",
                        *(f"tc filter add dev {device} egress protocol ip u32 match u32 0 0 "
                          "action mirred egress redirect dev shaper" for device in links))
        yield
        self.peer.shell(*(f"tc filter delete dev {device} egress" for device in links),
                        "tc qdisc delete dev shaper root")

    @contextlib.contextmanager
    def round_trip(self, millis: float) -> Iterator[None]:
        """Delays the customer's acknowledgements, and gives both hosts buffers for a long path or queue."""
        self.peer.run("sysctl", f"net.ipv4.tcp_wmem=4096 131072 {1 << 30}")
        self.customer.run("sysctl", f"net.ipv4.tcp_rmem=4096 131072 {1 << 30}")
        with delayed(self.customer, millis, LOADED):
            yield

    def far_allocator(self, millis: float) -> contextlib.AbstractContextManager:
        return delayed(self.control, millis, ALLOCATOR)


@contextlib.contextmanager
def delayed(host: Namespace, millis: float, source: str) -> Iterator[None]:
    """What the host sends from that address goes round a process first. Not every kernel has netem."""
    if millis == 0:
        yield
        return
    with host.running("env", "-C", pathlib.Path(__file__).parents[1], sys.executable, "-m", __name__,
                      millis / 1000, output=subprocess.PIPE) as line:
        line.stdout.readline()
        host.shell("ip link set lag up txqueuelen 20000", "ip route add default dev lag table 7",
                   "sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.lag.accept_local=1",
                   f"ip rule add from {source} iif lo table 7")
        yield
        host.shell(f"ip rule delete from {source} iif lo table 7")


def delay(seconds: str) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"lag", PLAIN_TUN))
    print(flush=True)
    waiting: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            while True:
                waiting.append((now + float(seconds), os.read(device, IP_BYTES)))
        while waiting and waiting[0][0] <= now:
            os.write(device, waiting.popleft()[1])
        time.sleep(DELAY_STEP_SECONDS)


if __name__ == "__main__":
    delay(*sys.argv[1:])
