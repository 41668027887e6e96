"""A router in a namespace whose CPU time can be read exactly, for scripts/bench-attached.

    frame_flood -> feeder --XDP--> lan [router] wan <--XDP-- feeder <- frame_flood

The feeder turns packets into XDP frames, so the router gets them as from a network card's driver. Threads of
the kernel take them in, on cores of their own, and do all of the router's work. Its neighbours drop what it
forwards.
"""
import ctypes
import itertools
import os
import pathlib
import socket
import struct
import subprocess
import time
from typing import NamedTuple

from network import run, words_for
from router_traffic import MEMBER_RANGES, OUTSIDE_RANGES, ROUTER_MAC

BURST = 96  # Packets at one device. So waking costs the same for each packet at any rate.
NOBODY = "02:00:00:00:00:99"
BPF_PROG_TYPE_XDP = 6
LIBBPF = ctypes.CDLL("libbpf.so.1")
DROPPING = [(0xb7, 0, 0, 0, 1), (0x95, 0, 0, 0, 0)]
NUMBERS = itertools.count()


def start(command: list, cores: list[int], host: str | None = None, **options) -> subprocess.Popen:
    """The process ends with this one."""
    bound = ["setpriv", "--pdeathsig", "TERM", "taskset", "-c", ",".join(map(str, cores)), *command]
    return subprocess.Popen(words_for(bound, host), **options)


def cpu_ns(process: int) -> int:
    """With its children, such as a server's standby."""
    return sum(int((task / "schedstat").read_text().split()[0]) +
               sum(cpu_ns(int(child)) for child in (task / "children").read_text().split())
               for task in pathlib.Path(f"/proc/{process}/task").iterdir())


def packet_counts(process: int) -> dict[str, tuple[int, int]]:
    """Those received and sent, by each device of the process's namespace."""
    rows = (line.replace(":", " ").split() for line in open(f"/proc/{process}/net/dev").readlines()[2:])
    return {row[0]: (int(row[2]), int(row[10])) for row in rows}


def attach_xdp(device: str, code: list[tuple[int, ...]]) -> None:
    """Each instruction has its operation, two registers, an offset and a constant."""
    words = b"".join(struct.pack("BBhi", op, to | source << 4, *rest) for op, to, source, *rest in code)
    program = LIBBPF.bpf_prog_load(BPF_PROG_TYPE_XDP, b"rig", b"", words, ctypes.c_size_t(len(code)), None)
    assert program >= 0 and LIBBPF.bpf_xdp_attach(socket.if_nametoindex(device), program, 0, None) == 0
    os.close(program)


def redirecting(targets: list[str]) -> list[tuple[int, ...]]:
    """Sends a frame to the target that the last byte of its source address selects."""
    first, second = map(socket.if_nametoindex, targets)
    return [(0x61, 2, 1, 0, 0), (0x61, 3, 1, 4, 0), (0xbf, 4, 2, 0, 0), (0x07, 4, 0, 0, 12),  # Its bounds.
            (0xb7, 1, 0, 0, first), (0x2d, 4, 3, 3, 0),
            (0x71, 2, 2, 11, 0), (0x15, 2, 0, 1, 0), (0xb7, 1, 0, 0, second),  # That byte.
            (0xb7, 2, 0, 0, 0), (0x85, 0, 0, 0, 23), (0x95, 0, 0, 0, 0)]  # bpf_redirect().


def poll_in_bursts(device: str, gap_us: int, host: str | None = None) -> None:
    """As a network card's interrupt moderation does."""
    run(["sh", "-c", f"cd /sys/class/net/{device} && echo 20 > napi_defer_hard_irqs && "
         f"echo {1000 * gap_us} > gro_flush_timeout"], host)


class Cores(NamedTuple):
    senders: list[int]
    router: list[int]
    daemons: list[int]


class Reading(NamedTuple):
    seconds: float
    kernel_ns: int
    daemon_ns: int
    received: int
    forwarded: int
    handed_over: int


class Router:
    def __init__(self, cores: Cores) -> None:
        self.cores = cores
        # The kernel's threads are found by their devices' names, so no other run may have the same.
        self.host = f"{os.getpid():x}r{next(NUMBERS)}"
        self.lan, self.wan = self.devices = [f"{side}{self.host}" for side in "lw"]
        self.feeders = [f"f{self.host}{i}" for i in range(len(cores.senders))]
        run(f"ip netns add {self.host}")
        self.resident = start(["sleep", "infinity"], cores.daemons, self.host)  # To read its counters by.
        self.run("ip link set lo up")
        self.run("sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 "
                 "net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
        for subnet, device, ranges in zip((1, 2), self.devices, (MEMBER_RANGES, OUTSIDE_RANGES)):
            self.lay_link(device, subnet, ranges)
        for feeder in self.feeders:
            run(f"ip link add {feeder} up mtu 1600 type veth peer name x{feeder} mtu 1600")
            run(f"ip link set x{feeder} up")
            attach_xdp(f"x{feeder}", redirecting(self.devices))
            poll_in_bursts(f"x{feeder}", 100)

    def run(self, command: str | list) -> str:
        return run(command, self.host)

    def lay_link(self, device: str, subnet: int, ranges: tuple[str, str]) -> None:
        queues = f"mtu 1600 numtxqueues {len(self.feeders)} numrxqueues {len(self.feeders)}"
        run(f"ip link add {device} up {queues} type veth peer name {device} netns {self.host} {queues}")
        self.run(f"ip link set {device} address {ROUTER_MAC} up")
        for prefix, length, members in zip((f"10.0.{subnet}.", f"fd00:{subnet}::"), (24, "64 nodad"), ranges):
            self.run(f"ip address add dev {device} {prefix}1/{length}")
            self.run(f"ip neighbour add {prefix}2 lladdr {NOBODY} dev {device}")
            self.run(f"ip route add {members} via {prefix}2")
        attach_xdp(device, DROPPING)
        self.run(f"ethtool -K {device} gro on")  # It then takes frames from a ring.
        self.run(["sh", "-c", f"echo 1 > /sys/class/net/{device}/threaded"])

    def place_threads(self) -> list[int]:
        """Returns the kernel's threads that take this router's packets in."""
        threads = []
        for device in self.devices:
            own = list(map(int, run(f"pgrep napi/{device}-").split()))
            for thread, core in zip(own, self.cores.router):
                os.sched_setaffinity(thread, [core])
            threads += own
        return threads

    def read(self, threads: list[int], daemon: int | None) -> Reading:
        inside, outside = (packet_counts(process) for process in (self.resident.pid, os.getpid()))
        return Reading(time.monotonic(), sum(map(cpu_ns, threads)), cpu_ns(daemon) if daemon else 0,
                       sum(inside[device][0] for device in self.devices),
                       sum(outside[device][0] for device in self.devices),
                       sum(sent for name, (_, sent) in inside.items() if name.startswith("tg-")))

    def measure(self, flood: list, senders: int, both_ways: bool, seconds: float,
                daemon: int | None) -> Reading:
        """`flood` is the program, its file and its rate. Slices settle before the first reading."""
        program, frames, rate = flood
        threads = self.place_threads()
        for device in self.devices:
            poll_in_bursts(device, BURST * (2 if both_ways else 1) * 10 ** 6 // rate, self.host)
        floods = [start([program, feeder, frames, rate], [core])
                  for feeder, core in zip(self.feeders[:senders], self.cores.senders)]
        time.sleep(2 if daemon else 0.5)
        before = self.read(threads, daemon)
        time.sleep(seconds)
        after = self.read(threads, daemon)
        for process in floods:
            assert process.poll() is None, "frame_flood has failed"
            process.kill()
            process.wait()
        return Reading(*(new - old for new, old in zip(after, before)))
