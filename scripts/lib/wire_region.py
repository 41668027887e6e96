"""A region of wire servers on this machine, and the hosts around them, for scripts/bench-wire*."""
import contextlib
import json
import os
import pathlib
import select
import socket
import subprocess
import sys
import tempfile
import time
from typing import Any, Iterator

ROOT = pathlib.Path(__file__).resolve().parents[2]
PROGRAMS = pathlib.Path(os.environ.get("TIDEGATE_BUILD_DIR", ROOT / "build")) / "bin"
GROUPS, MEMBERS_EACH, BUSY_GROUPS = 30_000, 50, 10  # As in bench/wire/crowd.h.
MEAN_BITS = 8 * (7 * 64 + 4 * 576 + 1500) / 12
HEADERS_ONLY = ("the hosts write and read only each frame's first 64 bytes, as copying\n"
                "the rest takes them longer than the wire, which never touches it")

Tally = dict[str, Any]  # Of a millisecond: see bench/wire/load.cpp.


def build() -> None:
    subprocess.run([ROOT / "scripts/build", "tidegate", "tidegate-wire", "wire_load", "wire_peer"],
                   check=True, stdout=subprocess.DEVNULL)


def ports(role: str, wire: int = 0) -> list[str]:
    return [f"net_memif{side},role={role},socket=tidegate-{os.getpid()}-{wire}-{side}" for side in (0, 1)]


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def on(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


@contextlib.contextmanager
def running(*words: object, **options: Any) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(list(map(str, words)), **options) as process:
        try:
            yield process
        finally:
            process.kill()


def ticks(cores: list[int]) -> tuple[int, int]:
    """Those that were stolen, and all."""
    rows = [line.split() for line in pathlib.Path("/proc/stat").read_text().splitlines()]
    own = [list(map(int, row[1:9])) for row in rows if row[0] in [f"cpu{core}" for core in cores]]
    return sum(row[-1] for row in own), sum(map(sum, own))


def seconds_of(each_ms: list[int], span_ms: int = 1000) -> list[int]:
    """The sum of every span, by its first millisecond."""
    sums = [0]
    for count in each_ms:
        sums.append(sums[-1] + count)
    return [after - before for before, after in zip(sums, sums[span_ms:])]


class Load:
    """The hosts of one wire. See Side in bench/wire/load.cpp."""

    def __init__(self, cleanup: contextlib.ExitStack, sides: list[dict], ms: int, headers_only: bool,
                 other_cores: list[int]) -> None:
        plan = {"sides": sides, "ms": ms, "headers_only": headers_only}
        self.process = cleanup.enter_context(running(
            *on(other_cores), PROGRAMS / "wire_load", json.dumps(plan),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))

    def await_links(self) -> None:
        if not select.select([self.process.stdout], [], [], 60)[0]:
            sys.exit("the wire has not connected")
        self.process.stdout.readline()

    def start(self, at_ns: int) -> None:
        print(at_ns, file=self.process.stdin, flush=True)

    def tallies(self) -> list[list[list[Tally]]]:
        """By side, thread and millisecond."""
        return json.loads(self.process.stdout.readline())


class Region:
    """`wires` has each server's ports and cores."""

    def __init__(self, cleanup: contextlib.ExitStack, wires: list[tuple[list[str], list[int]]],
                 other_cores: list[int], allocators: int = 1) -> None:
        self.cleanup, self.other_cores, self.nodes = cleanup, other_cores, {}
        self.folder = pathlib.Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.admins = [free_address() for _ in range(allocators)]
        (self.folder / "region.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps",
            "allocators": [{"id": f"a{i}", "control": free_address(), "admin": admin}
                           for i, admin in enumerate(self.admins)],
            "servers": [{"id": f"s{i}", "control": free_address(), "health": free_address(),
                         "wire": {"outside": outside, "members": members, "cores": cores}}
                        for i, ((outside, members), cores) in enumerate(wires)]}))
        self.log = cleanup.enter_context(open(self.folder / "log", "w"))
        for i in range(allocators):
            subprocess.run(self.command("init", f"a{i}"), check=True, stdout=self.log)
        self.start(*(f"a{i}" for i in range(allocators)), *(f"s{i}" for i in range(len(wires))))
        with open(self.folder / "crowd.csv", "w") as file:
            print("name,mode,ingress_cap,egress_cap,members", file=file)
            for group in range(GROUPS):
                numbers = range(group * MEMBERS_EACH, (group + 1) * MEMBERS_EACH)
                print(f"g{group},strict,10Gbps,10Gbps,",
                      *(socket.inet_ntoa((11 << 24 | number * 2654435761 % 2**22).to_bytes(4, "big"))
                        for number in numbers), file=file)
        while self.ask("status", check=False).count("leased") < len(wires):
            if any(node.poll() is not None for node in self.nodes.values()):
                sys.exit((self.folder / "log").read_text())
            time.sleep(0.2)
        self.ask("import", self.folder / "crowd.csv", "--wait", "--wait-timeout", 120)

    def command(self, verb: str, name: str) -> list:
        return [*on(self.other_cores), PROGRAMS / "tidegate", verb,
                "--config", self.folder / "region.json", "--id", name]

    def start(self, *names: str) -> None:
        for name in names:
            verb = "allocator" if name.startswith("a") else "server"
            self.nodes[name] = self.cleanup.enter_context(running(*self.command(verb, name), stderr=self.log))

    def ask(self, *words: object, check: bool = True) -> str:
        done = subprocess.run([*on(self.other_cores), PROGRAMS / "tidegate", *map(str, words),
                               "--endpoint", ",".join(f"http://{admin}" for admin in self.admins),
                               "--token-file", self.folder / "tokens"], capture_output=True, text=True)
        if check and done.returncode != 0:
            sys.exit(done.stderr)
        return done.stdout
