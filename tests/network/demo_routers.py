"""Three attached routers behind ECMP hold one customer's downloads to a cap, while one router dies.

                 ┌─ s0 ─┐
    internet ────┼─ s1 ─┼──── customer
                 └─ s2 ─┘

Each is a network namespace, and a fourth link leads from each router to three allocators. The verdict comes
from the packets that arrive at the customer. Exits with 0 if every promise held.

Usage: demo_routers.py TIDEGATE_PROGRAM
"""
import bisect
import collections
import ctypes
import itertools
import json
import math
import os
import pathlib
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

from attached_router import kill_with_children, skip_without_bpf
from network import enter_own_namespaces, eventually, health, made_on, run, words_for

ROUTERS = {"s0": 10, "s1": 11, "s2": 12}  # The third byte of each one's subnets.
ALLOCATORS = ("a0", "a1", "a2")
MEMBERS, WEBSITE = "100.64.0.0/24", "198.51.100.1"
ENDS = {"customer": ("lan0", 1, MEMBERS), "internet": ("wan0", 2, f"{WEBSITE}/32")}
CAP, DOWNLOADS = 100e6, 30
STRICT, FLOOR, FLOOR_DELAY_S = 1.01, 0.9, 2
SO_RCVBUFFORCE, SO_TIMESTAMPNS, ETH_P_IP = 33, 35, 0x0800


class Region:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder
        self.nodes, self.routed = {}, []
        self.lay_links()
        (folder / "region.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps",
            "allocators": [{"id": name, "control": f"10.0.0.1:{7400 + i}", "admin": f"127.0.0.1:{7443 + i}"}
                           for i, name in enumerate(ALLOCATORS)],
            "servers": [{"id": name, "control": f"10.0.{subnet}.2:7400", "health": f"10.0.{subnet}.2:7480",
                         "attach": ["lan0"]} for name, subnet in ROUTERS.items()]}))
        for node in ALLOCATORS:
            run(self.command("init", node))
        for node in (*ALLOCATORS, *ROUTERS):
            self.start(node)
        threading.Thread(target=self.check_health, daemon=True).start()
        eventually(lambda: self.routed == list(ROUTERS))

    @staticmethod
    def lay_links():
        for host in (None, *ENDS, *ROUTERS):
            if host:
                run(f"ip netns add {host}")
            run("ip link set lo up", host)
            run("sysctl -w net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1 "
                "net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0", host)
        run("ip address add 10.0.0.1/32 dev lo")
        for host, (_, _, addresses) in ENDS.items():
            run(f"ip address add {addresses} dev lo", host)
        for router, subnet in ROUTERS.items():
            for host, (device, side, beyond) in {None: ("control", 0, "10.0.0.0/16"), **ENDS}.items():
                # With one segment a packet, each arrival is a packet of the wire.
                run(f"ip link add {router} up gso_max_segs 1 type veth peer {device} netns {router}", host)
                run(f"ip address add 10.{side}.{subnet}.1/24 dev {router}", host)
                for step in (f"address add 10.{side}.{subnet}.2/24 dev {device}", f"link set {device} up",
                             f"route add {beyond} via 10.{side}.{subnet}.1"):
                    run(f"ip {step}", router)

    def command(self, verb, node):
        words = [self.program, verb, "--config", self.folder / "region.json", "--id", node]
        return words_for(words, node if node in ROUTERS else None)

    def start(self, node):
        with (self.folder / f"{node}.log").open("a") as log:
            self.nodes[node] = subprocess.Popen(
                self.command("server" if node in ROUTERS else "allocator", node), stdout=log, stderr=log)

    def kill(self, node):
        kill_with_children(self.nodes[node])

    def check_health(self):
        """As the routers' neighbours do: they spread flows over those that are ready."""
        while True:
            ready = [router for router in ROUTERS if health(router, "/readyz", "HEAD") is not None]
            if ready and ready != self.routed:
                for host, (_, side, _) in ENDS.items():
                    hops = " ".join(f"nexthop via 10.{side}.{ROUTERS[router]}.2" for router in ready)
                    run(f"ip route replace default {hops}", host)
                self.routed = ready
            time.sleep(0.1)

    def tidegate(self, command):
        return run([self.program, *command.split(), "--endpoint", "http://127.0.0.1:7443",
                    "--token-file", self.folder / "tokens"])


class Arrivals:
    """The kernel's time, the router and the IP length of each packet that reaches the customer."""

    def __init__(self):
        self.packets = []
        self.tap = made_on("customer", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM,
                                                             socket.htons(ETH_P_IP)))
        self.tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
        self.tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        threading.Thread(target=self.record, daemon=True).start()

    def record(self):
        ctypes.CDLL(None).setns(os.open("/run/netns/customer", os.O_RDONLY), 0)  # For its devices' names.
        while True:
            header, notes, _, (router, *_) = self.tap.recvmsg(4, 64)
            seconds, nanoseconds = struct.unpack("qq", notes[0][2])
            self.packets.append((seconds + nanoseconds / 1e9, router, int.from_bytes(header[2:], "big")))

    def bits_by_router(self, since, until):
        bits = collections.Counter()
        for at, router, length in self.packets[:]:
            bits[router] += 8 * length if since <= at < until else 0
        return bits

    def seconds(self):
        """Each second that starts with a packet, and its bits."""
        times, _, lengths = zip(*sorted(self.packets))
        sums = [0, *itertools.accumulate(lengths)]
        return [(at, 8 * (sums[bisect.bisect_left(times, at + 1)] - sums[i])) for i, at in enumerate(times)]


class Downloads:
    """TCP connections from the website, each to another address of the customer's."""

    def __init__(self):
        self.running, self.threads = True, []
        website = made_on("internet", lambda: socket.create_server((WEBSITE, 80)))
        for number in range(1, DOWNLOADS + 1):
            client = made_on("customer", socket.socket)
            client.bind((f"100.64.0.{number}", 0))
            client.connect((WEBSITE, 80))
            sender = website.accept()[0]
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 1 << 14)
            self.threads += [threading.Thread(target=self.send, args=[sender], daemon=True),
                             threading.Thread(target=self.receive, args=[client], daemon=True)]
        for thread in self.threads:
            thread.start()

    def send(self, connection):
        with connection:
            while self.running:
                connection.sendall(bytes(1 << 14))

    @staticmethod
    def receive(connection):
        with connection:
            while connection.recv(1 << 16, socket.MSG_WAITALL):
                pass

    def finish(self):
        self.running = False
        for thread in self.threads:
            thread.join()


def watch(arrivals, seconds, event):
    """Prints a line for each second, and returns when the first began."""
    start = time.time()
    for second in range(seconds):
        time.sleep(max(0, start + second + 1.1 - time.time()))
        bits = arrivals.bits_by_router(start + second, start + second + 1)
        print(*(f"{bits[router] / 1e6:6.1f}" for router in ROUTERS), f"{bits.total() / 1e6:7.1f}  ",
              event if second == 0 else "", flush=True)
    return start


def judge(region, arrivals, starts):
    """Yields each promise, whether it held, and what shows that."""
    seconds = arrivals.seconds()
    fullest = max(bits for _, bits in seconds) / CAP
    yield "never over the cap + 1%", fullest <= STRICT, f"the fullest second had {fullest:.1%}"

    delays = [next((at + 1 - start for at, bits in seconds if start <= at and bits >= FLOOR * CAP), math.inf)
              for start in starts]
    yield ("90% of the cap within 2 s", max(delays) <= FLOOR_DELAY_S,
           f"the first such second after each event ended within {max(delays):.1f} s")

    arrived = sum(length for _, _, length in arrivals.packets)
    deadline = time.monotonic() + 10
    while True:
        billed = json.loads(region.tidegate("usage acme --from 1h --json"))["ingress"]["bytes"]
        if billed >= arrived or time.monotonic() > deadline:
            break
        time.sleep(0.5)
    # The usage has a gap where the router died. That may lack its last sample, but never holds too much.
    yield ("the bill matches the packets", arrived - CAP / 8 <= billed <= arrived,
           f"{billed:,} bytes billed, {arrived:,} arrived")


def show(region):
    command = f"group set acme --cap {CAP / 1e6:.0f}Mbps --members {MEMBERS} --wait"
    print(f"$ tidegate {command}\n{region.tidegate(command)}")
    arrivals = Arrivals()
    print("Mbps that reach the customer, through\n", *(f"{name:>5} " for name in ROUTERS), "   all")
    downloads = Downloads()
    starts = [watch(arrivals, 4, f"{DOWNLOADS} TCP downloads start, each to another address")]
    region.kill("s0")
    starts.append(watch(arrivals, 4, "s0 is killed, and its flows move"))
    region.start("s0")
    eventually(lambda: "s0" in region.routed)
    starts.append(watch(arrivals, 3, "s0 has started again, and takes flows back"))
    downloads.finish()
    time.sleep(1)

    print()
    verdicts = list(judge(region, arrivals, starts))
    for promise, held, evidence in verdicts:
        print(f"{'held  ' if held else 'BROKEN'}  {promise}: {evidence}")
    return all(held for _, held, _ in verdicts)


def main(program):
    enter_own_namespaces()
    skip_without_bpf()
    print(__doc__.split("\n\nEach")[0], "\n\nStarting three routers and three allocators.", flush=True)
    with tempfile.TemporaryDirectory() as folder:
        all_held = False
        try:
            region = Region(program, pathlib.Path(folder))
            all_held = show(region)
            for node in region.nodes:
                region.kill(node)
        finally:
            for log in [] if all_held else sorted(pathlib.Path(folder).glob("*.log")):
                print(log.read_text(), end="", file=sys.stderr)
    return 0 if all_held else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else __doc__)
