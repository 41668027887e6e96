"""A local region with two customers who look on, and what some calls to it cost them.

Each offers twice its strict cap: one thinly over every server, so that it lives on the pool, and one densely
on two servers, which get slices. A line of the table has their emptiest seconds, the longest turn of a
replica's and of a server's event loop in CPU time, the leases lost, the elections held and the slowest answer
of /healthz. Then come the longest that the machine held up the generator, which empties a second as well, and
the private memory of the largest replica and server afterwards.
"""
import bisect
import collections
import contextlib
import http.client
import json
import multiprocessing
import os
import pathlib
import re
import socket
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, Callable, Iterable

CAP, PACKET_BYTES = 20_000_000, 1250
PACKETS_A_SECOND = CAP // (8 * PACKET_BYTES)
SO_TIMESTAMPNS = 35
CUSTOMERS = {"thin": 1, "dense": 2}  # The last byte of each one's address.

Call = Callable[["Region", int], int]  # Is given a replica to turn to, and returns a status.
Trials = Iterable[tuple[str, list[Call]]]  # The calls of one trial are made all at once.


def datagram_to(customer: int) -> bytes:
    header = struct.pack("!BBHIBBH", 0x45, 0, PACKET_BYTES, 0, 64, 17, 0)
    ip = header + bytes([198, 51, 100, 7, 192, 0, 2, customer])
    return struct.pack("!II", 8 << 24, 1 << 8) + bytes(12) + b"\x08\x00" + ip.ljust(PACKET_BYTES, b"\0")


def send(servers: list[tuple[str, int]], stall: Any) -> None:
    with contextlib.suppress(PermissionError):
        os.nice(-15)  # Real traffic would not wait for this machine's cores.
    thin, dense = map(datagram_to, CUSTOMERS.values())
    out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    start, sent = time.time(), 0
    while True:
        stall.value = max(stall.value, time.time() - start - sent / (2 * PACKETS_A_SECOND))
        while sent < (time.time() - start) * 2 * PACKETS_A_SECOND:
            out.sendto(thin, servers[sent % len(servers)])
            out.sendto(dense, servers[sent % 2])
            sent += 1
        time.sleep(0.0005)


def receive(sink: socket.socket, pipe: Connection) -> None:
    """Answers each message on the pipe with the kernel's times of each customer's packets since the last."""
    times = collections.defaultdict(list)
    while True:
        if pipe.poll():
            pipe.recv()
            pipe.send(times)
            times.clear()
        try:
            headers, stamps, _, _ = sink.recvmsg(42, 64)
            seconds, nanoseconds = struct.unpack("ll", stamps[0][2])
            times[headers[-1]].append(seconds + nanoseconds / 1e9)
        except TimeoutError:
            pass


class Region:
    def __init__(self, program: str, folder: pathlib.Path):
        self.program, self.folder = program, folder
        self.manifest = json.loads((folder / "cluster.json").read_text())
        self.headers = {"Authorization": "Bearer " + self.manifest["token"]}
        self.backup = b""

    def call(self, replica: int, method: str, path: str, body: bytes = b"") -> int:
        url = self.manifest["allocators"][replica % 3]["admin"]
        connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=900)
        try:
            connection.request(method, path, body, self.headers)
            response = connection.getresponse()
            if path == "/v1/backup":
                self.backup = response.read()
            while response.read(1 << 20):
                pass
            return response.status
        except OSError:
            return 0
        finally:
            connection.close()

    def metrics(self, role: str) -> list[str]:
        """A page for each node, which is empty if it gives none."""
        def page(node: dict[str, str]) -> str:
            url = node["health" if role == "servers" else "admin"] + "/metrics"
            request = urllib.request.Request(url, headers=self.headers)
            try:
                return str(urllib.request.urlopen(request).read().decode())
            except OSError:
                return ""
        return [page(node) for node in self.manifest[role]]

    def term(self) -> int:
        logs = "".join(path.read_text() for path in self.folder.glob("logs/a*"))
        return max(map(int, re.findall(r"in term (\d+)", logs)))

    def fault(self, action: str, nodes: str) -> None:
        subprocess.run([self.program, "cluster", "fault", "--dir", self.folder, action, nodes],
                       check=True, stdout=subprocess.DEVNULL)

    def wait_until_ready(self, node: str) -> int:
        role, port = ("servers", "health") if node[0] == "s" else ("allocators", "admin")
        url = self.manifest[role][int(node[1:])][port]
        for _ in range(1200):
            try:
                return int(urllib.request.urlopen(url + "/readyz").status)
            except OSError:
                if not self.folder.exists():
                    break
                time.sleep(0.1)
        return 0

    def restart(self, node: str, action: str = "start") -> int:
        self.fault("stop", node)  # A crash would cost more than the load does.
        self.fault(action, node)
        return self.wait_until_ready(node)

    def megabytes(self, role: str) -> int:
        most = 0
        for process in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if f"\0{role}\0--config\0{self.folder}/".encode() in (process / "cmdline").read_bytes():
                    sizes = re.findall(r"RssAnon:\s+(\d+)", (process / "status").read_text())
                    most = max([most, *map(int, sizes)])
        return most * 1024 // 10**6


def new_server(region: Region, _: int) -> int:
    """Until it has a table, it forwards nothing and takes long turns. So its turns are never counted."""
    return region.restart(f"s{len(region.manifest['servers']) - 1}", "wipe")


def new_replica(region: Region, _: int) -> int:
    idle = next(i for i, page in enumerate(region.metrics("allocators"))
                if not re.search(r"^tidegate_allocator_(leader|owner) 1", page, re.M))
    return region.restart(f"a{idle}", "wipe")


def restore(region: Region, replica: int) -> int:
    return region.call(replica, "POST", "/v1/restore?discard_later_changes=true", region.backup)


def call(method: str, path: str, body: bytes = b"") -> Call:
    return lambda region, replica: region.call(replica, method, path, body)


def slowest_health(region: Region, done: threading.Event) -> float:
    slowest, replica = 0.0, 0
    while not done.wait(0.02):
        start, replica = time.time(), replica + 1
        region.call(replica, "GET", "/healthz")
        slowest = max(slowest, time.time() - start)
    return slowest


def rises(before: list[str], after: list[str], pattern: str) -> collections.Counter[str]:
    """By how much the series that match rose on all nodes together, by the pattern's group."""
    total: collections.Counter[str] = collections.Counter()
    for pages in zip(before, after):
        old, new = (dict(re.findall(f"^tidegate_{pattern} (\\S+)", page, re.M)) for page in pages)
        total.update({key: max(0, int(float(new[key]) - float(old.get(key, 0)))) for key in new})
    return total


def longest_turn(before: list[str], after: list[str]) -> str:
    turns = rises(before, after, r'long_turns_total{over_ms="(\d+)"}')
    return next((f"<{over}" for over in sorted(turns, key=int) if turns[over] == 0), "longer")


def emptiest_second(times: list[float]) -> float:
    times.sort()
    packets = min(bisect.bisect(times, t + 1) - i for i, t in enumerate(times) if t + 1 < times[-1])
    return packets / PACKETS_A_SECOND


def measure(region: Region, arrivals: Callable[[], dict[int, list[float]]], calls: list[Call],
            stall: Any) -> str:
    servers, replicas, term = region.metrics("servers"), region.metrics("allocators"), region.term()
    done = threading.Event()
    arrivals()
    stall.value = 0
    time.sleep(1)
    pool = ThreadPoolExecutor(len(calls) + 1)
    try:
        health, start = pool.submit(slowest_health, region, done), time.time()
        statuses = collections.Counter(pool.map(lambda i: calls[i](region, i), range(len(calls))))
        took = time.time() - start
        time.sleep(2.5)
    finally:
        done.set()
        pool.shutdown(wait=False)  # After Ctrl-C, the calls end with the region.
    held_up, times, servers_after = stall.value, arrivals(), region.metrics("servers")
    seconds = " ".join(f"{emptiest_second(times[customer]):6.1%}" for customer in CUSTOMERS.values())
    leases = rises(servers, servers_after, "server_(leases_lost)_total").total()
    return (f"{seconds} {longest_turn(replicas, region.metrics('allocators')):>7} "
            f"{longest_turn(servers[:-1], servers_after):>6} {leases:6} {region.term() - term:9} "
            f"{1000 * health.result():7.0f} {1000 * held_up:9.0f} {region.megabytes('allocator'):10} "
            f"{region.megabytes('server'):9} {1000 * took:6.0f}  {dict(statuses)}")


def run(region: Region, sink: socket.socket, trials: Trials, only: str) -> None:
    for name, customer in CUSTOMERS.items():
        group = {"ingress_cap": CAP, "egress_cap": CAP, "members": [f"192.0.2.{customer}"]}
        region.call(0, "PUT", "/v1/groups/" + name, json.dumps(group).encode())
    servers = [(host, int(port)) for host, port in (s["data"].split(":") for s in region.manifest["servers"])]
    stall = multiprocessing.Value("d", 0.0, lock=False)
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=receive, args=(sink, theirs), daemon=True).start()
    multiprocessing.Process(target=send, args=(servers, stall), daemon=True).start()

    def arrivals() -> dict[int, list[float]]:
        ours.send(None)
        return dict(ours.recv())

    time.sleep(2)
    print(f"{'times in ms':30}   thin  dense replica server leases elections "
          "healthz generator replica_MB server_MB   took  statuses")
    for name, calls in trials:
        if re.search(only, name):
            print(f"{name:30} {measure(region, arrivals, calls, stall)}", flush=True)


def run_trials(program: str, servers: int, trials: Trials, only: str, threads: int = 1) -> None:
    sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sink.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
    sink.bind(("127.0.0.1", 0))
    sink.settimeout(0.1)
    with tempfile.TemporaryDirectory() as scratch:
        folder = pathlib.Path(scratch) / "region"
        subprocess.run([program, "cluster", "up", "--dir", folder, "--servers", str(servers),
                        "--threads", str(threads), "--allocators", "3",
                        "--next-hop", f"127.0.0.1:{sink.getsockname()[1]}"], check=True)
        try:
            run(Region(program, folder), sink, trials, only)
        finally:
            subprocess.run([program, "cluster", "down", "--dir", folder], check=True)
