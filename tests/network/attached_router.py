"""A router in a namespace, with an attached server on it.

    customer --- lan0 [router] wan0 --- internet

The caller's own namespace runs the allocator, and has a link of its own to the router.
"""
import contextlib
import ctypes
import http.client
import json
import os
import pathlib
import random
import re
import signal
import socket
import subprocess
import sys
import time
import unittest
import urllib.error
import urllib.request

from network import SKIPPED, eventually, made_on, run, words_for

HOSTS = ("customer", "router", "internet")
MEMBERS = ("100.64.0.2", "2001:db8:1::2")
NEIGHBOUR = "100.64.0.3"  # A second address of the customer's.
OUTSIDE = ("198.51.100.2", "2001:db8:2::2")
GATEWAYS = ("100.64.0.1", "2001:db8:1::1")
BPF_PROG_TYPE_SCHED_CLS = 3
BPF_TCX = {"ingress": 46, "egress": 47}
BPF_F_BEFORE = 8
PACKAGING = pathlib.Path(__file__).parents[2] / "packaging"
PINS = pathlib.Path("/run/tidegate/bpf")


def unit_setting(name: str) -> list[str]:
    return re.search(f"^{name}=(.*)", (PACKAGING / "tidegate-attached@.service").read_text(), re.M)[1].split()


def with_units_capabilities(user: int = 0) -> list[str]:
    """Words to put before a command."""
    granted = "-all" + "".join(",+" + name[4:].lower() for name in unit_setting("CapabilityBoundingSet"))
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups",
            *(f"--{kind}={granted}" for kind in ("bounding-set", "inh-caps", "ambient-caps"))]


def mount_pins() -> None:
    PINS.mkdir(parents=True, exist_ok=True)
    run(f"mount -t bpf bpf {PINS}")


def skip_without_bpf() -> None:
    loads = ctypes.CDLL("libbpf.so.1").libbpf_probe_bpf_prog_type(BPF_PROG_TYPE_SCHED_CLS, None) == 1
    if not loads or not os.path.exists("/dev/net/tun"):
        print("skipped: it takes BPF and /dev/net/tun")
        sys.exit(SKIPPED)


def tells_namespaces() -> bool:
    """Whether the programs can ask for a socket's network namespace."""
    return tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (6, 13)


def attach_program(device: str, side: str, hex_code: str, flags: int = 0) -> None:
    """At tcx, on one of the router's devices."""
    libbpf, code = ctypes.CDLL("libbpf.so.1"), bytes.fromhex(hex_code)
    other = libbpf.bpf_prog_load(BPF_PROG_TYPE_SCHED_CLS, b"other", b"GPL", code, len(code) // 8, None)
    if made_on("router", lambda: libbpf.bpf_prog_attach(other, socket.if_nametoindex(device), BPF_TCX[side],
                                                        flags)) != 0:
        raise unittest.SkipTest("it takes tcx")


def put_in_front(side: str, at_tcx: bool = True) -> None:
    """Attaches a program that accepts every packet to the router's lan0, before all others."""
    if not at_tcx:
        run(["tc", "filter", "add", "dev", "lan0", side, "prio", "1", "protocol", "all", "bpf",
             "bytecode", "1,6 0 0 1"], "router")
        return
    attach_program("lan0", side, "b700000000000000 9500000000000000", BPF_F_BEFORE)  # return 0


def list_programs(side: str, at_tcx: bool) -> list[int | None]:
    """The ids of those on the router's lan0, in their order."""
    if not at_tcx:
        filters = json.loads(run(f"tc -json filter show dev lan0 {side}", "router"))
        return [one["options"].get("prog", {}).get("id") for one in filters if "options" in one]
    libbpf, ids, count = ctypes.CDLL("libbpf.so.1"), (ctypes.c_uint32 * 64)(), ctypes.c_uint32(64)
    assert made_on("router", lambda: libbpf.bpf_prog_query(socket.if_nametoindex("lan0"), BPF_TCX[side], 0,
                                                           None, ids, ctypes.byref(count))) == 0
    return ids[:count.value]


def is_soon_back_in_front(side: str, at_tcx: bool) -> bool:
    """Puts a program before the daemon's, and waits until that is undone. Returns whether 0.1 s was enough.

    Each of the daemon's steps needs a lock of the whole machine, which other namespaces can hold for seconds.
    """
    before = list_programs(side, at_tcx)
    assert before[0] is not None

    def is_back():
        programs = list_programs(side, at_tcx)
        return programs[0] == before[0] and len(programs) == len(before) + 1
    put_in_front(side, at_tcx)
    time.sleep(0.1)
    was_soon = is_back()
    eventually(is_back)
    return was_soon


def lay_link(device: str, host: str, gateways: tuple, addresses: tuple, peer: str = "eth0") -> None:
    run(f"ip link add {device} up type veth peer name {peer} netns {host}", "router")
    run(f"ip link set {peer} up", host)
    for gateway, address, rest in zip(gateways, addresses, ("24", "64 nodad")):
        run(f"ip address add dev {device} {gateway}/{rest}", "router")
        run(f"ip address add dev {peer} {address}/{rest}", host)
        if peer == "eth0":
            run(f"ip route add default via {gateway}", host)


def lay_lan() -> None:
    lay_link("lan0", "customer", GATEWAYS, MEMBERS)
    run(f"ip address add {NEIGHBOUR}/24 dev eth0", "customer")


def slow_down(device, rate):
    run(f"tc qdisc add dev {device} root handle 1: htb default 1", "router")
    run(f"tc class add dev {device} parent 1: classid 1:1 htb rate {rate}", "router")


def speed_up(device):
    run(f"tc class change dev {device} parent 1: classid 1:1 htb rate 1gbit burst 1m", "router")


def masquerade():
    run(["nft", "table ip nat { chain out { type nat hook postrouting priority 100; masquerade; }; }"],
        "router")


def kill_with_children(node: subprocess.Popen) -> None:
    """A standby goes first, or it would take over. Their parent ends once they have gone."""
    children = pathlib.Path(f"/proc/{node.pid}/task/{node.pid}/children")
    while node.poll() is None:
        for process in children.read_text().split()[::-1] or [node.pid]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(process), signal.SIGKILL)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.005)


def ask(url: str) -> tuple[int, str]:
    """The status is 0 without an answer."""
    try:
        with urllib.request.urlopen(url, timeout=5) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""


def processes_at(health: str) -> tuple[int, int]:
    """The one that serves and its standby. Each is 0 if there is none."""
    return (*map(int, re.findall(r"\d+", ask(f"http://{health}/standbyz")[1])), 0, 0)[:2]


class AttachedRouter:
    min_cap = "10Mbps"
    has_standby = False  # Most tests kill or pause the only process, to see what the kernel does without one.

    def __init__(self, program: str, folder: pathlib.Path, environment: dict[str, str] | None = None) -> None:
        self.program, self.folder = program, folder
        # That release has no setting to turn it off.
        self.has_standby |= str(program) == os.path.abspath(os.environ.get("TIDEGATE_LAST_RELEASE", ""))
        self.environment = {**os.environ, **(environment or {})}
        self.wrapper = with_units_capabilities()  # Words to put before the server's commands.
        mount_pins()
        self.nodes: dict[str, subprocess.Popen] = {}
        self.lay_links()
        self.write_region(["lan0"])
        run(self.node_command("init", "a0"))
        self.spawn_allocator()

    def spawn_allocator(self) -> None:
        self.nodes["a0"] = subprocess.Popen(self.node_command("allocator", "a0"))

    @staticmethod
    def lay_links() -> None:
        run("ip link set lo up")
        for host in HOSTS:
            run(f"ip netns add {host}")
            run("ip link set lo up", host)
            run("sysctl -w net.ipv6.conf.default.accept_dad=0", host)
        run("sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1", "router")
        run("ip link add control up type veth peer name control netns router")
        run("ip address add 10.0.0.1/24 dev control")
        run("ip address add 10.0.0.2/24 dev control", "router")
        run("ip link set control up", "router")
        lay_lan()
        lay_link("wan0", "internet", ("198.51.100.1", "2001:db8:2::1"), OUTSIDE)

    def write_region(self, devices: list[str], **settings) -> None:
        (self.folder / "new.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": self.min_cap,
            "allocators": [{"id": "a0", "control": "10.0.0.1:7400", "admin": "127.0.0.1:7443"}],
            "servers": [{"id": "s0", "control": "10.0.0.2:7400", "health": "10.0.0.2:7480",
                         **({"attach": devices} if devices else {}), "threads": 2,
                         **({} if self.has_standby else {"standby": False}), **settings}]}))
        (self.folder / "new.json").rename(self.folder / "region.json")  # The allocator may be reading it.

    def node_command(self, verb: str, node: str = "s0") -> list[str]:
        words = [self.program, verb, "--config", self.folder / "region.json", "--id", node]
        return words_for([*self.wrapper, *words], "router") if node == "s0" else words_for(words, None)

    def run_to_end(self, verb: str, patience_s: int = 60) -> subprocess.CompletedProcess:
        return subprocess.run(self.node_command(verb), env=self.environment, capture_output=True, text=True,
                              timeout=patience_s)

    def spawn_server(self) -> None:
        self.nodes["s0"] = subprocess.Popen(self.node_command("server"), env=self.environment,
                                            process_group=0 if self.has_standby else None)

    def start_server(self) -> None:
        self.spawn_server()
        eventually(lambda: self.nodes["s0"].poll() is not None or self.is_leased(), 120)
        assert self.nodes["s0"].poll() is None, "the server has ended"
        if AttachedRouter.has_standby:  # Its start can cost the lease, where no core is free.
            self.await_standby()

    def replace_server(self) -> None:
        """Starts a second process, which takes over."""
        old = self.nodes["s0"]
        self.spawn_server()
        try:
            assert old.wait(60) == 0
        finally:
            kill_with_children(old)
        eventually(self.is_leased)

    def import_crowd(self, groups: int, size: int = 50) -> None:
        """Their members are scattered over 11.0.0.0/10."""
        numbers = iter(random.Random(groups).sample(range(11 << 24, (11 << 24) + (1 << 22)), size * groups))
        with open(self.folder / "crowd.csv", "w") as file:
            print("name,mode,ingress_cap,egress_cap,members", file=file)
            for group in range(groups):
                members = " ".join(socket.inet_ntoa(next(numbers).to_bytes(4, "big")) for _ in range(size))
                print(f"crowd{group},strict,10Gbps,10Gbps,{members}", file=file)
        self.tidegate(f"import {self.folder / 'crowd.csv'} --wait")

    @staticmethod
    def ask(path: str) -> tuple[int, str]:
        return ask(f"http://10.0.0.2:7480/{path}")

    @classmethod
    def is_leased(cls) -> bool:
        return cls.ask("readyz") == (200, "leased\n")

    @staticmethod
    def await_standby(other_than: int = 0) -> tuple[int, int]:
        """Returns the process that serves, and that standby."""
        def has_one():
            found[:] = processes_at("10.0.0.2:7480")
            return found[1] not in (0, other_than)
        found = []
        eventually(has_one, 120)
        return tuple(found)

    @staticmethod
    def handed_over() -> int:
        """How many packets the daemon has read."""
        devices = json.loads(run("ip -json -stats link", "router"))
        return sum(one["stats64"]["tx"]["packets"] for one in devices if one["ifname"].startswith("tg-"))

    def tidegate(self, command: str) -> str:
        return run([self.program, *command.split(), "--endpoint", "http://127.0.0.1:7443",
                    "--token-file", self.folder / "tokens"])

    def shell(self, commands: str) -> None:
        """As an administrator types them."""
        run(["env", f"PATH={os.path.dirname(self.program)}:{os.environ['PATH']}",
             "TIDEGATE_ENDPOINT=http://127.0.0.1:7443", f"TIDEGATE_TOKEN_FILE={self.folder / 'tokens'}",
             "sh", "-ec", commands])

    def override(self, mode: str) -> None:
        run([self.program, "override", mode, "--all", "--config", self.folder / "region.json"])

    def close(self) -> None:
        for node in self.nodes.values():
            kill_with_children(node) if self.has_standby else node.kill()
            node.wait()
        run(f"umount {PINS}")
        run("ip link delete control")
        for host in HOSTS:
            run(f"ip netns delete {host}")
