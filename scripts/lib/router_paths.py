"""The ways of forwarding and limiting that scripts/bench-attached compares.

Each path is a context manager, which gives the router that it uses, and the id of its daemon if it has one.
"""
import contextlib
import functools
import json
import pathlib
import subprocess
import urllib.request
from typing import Iterator

from attached_router import ask
from network import eventually, run, words_for
from router_rig import Cores, Router, start
from router_traffic import GROUPS, RELAY_ADDRESS, Traffic

Path = Iterator[tuple[Router, int | None]]


def is_leased() -> bool:
    with contextlib.suppress(OSError):
        return b"leased" in urllib.request.urlopen("http://10.0.0.2:7480/readyz", timeout=5).read()
    return False


def feed(router: Router, command: str, lines: list[str]) -> None:
    subprocess.run(words_for(command, router.host), input="\n".join([*lines, ""]), text=True, check=True)


class Paths:
    def __init__(self, program: str, folder: pathlib.Path, traffic: Traffic, cores: Cores) -> None:
        self.program, self.folder, self.traffic, self.cores = program, folder, traffic, cores
        self.router = Router(cores)
        self.frames = None  # The file that the next path is to get first.
        self.log = (folder / "log").open("w")
        run("ip link set lo up")
        run(f"ip link add control up type veth peer name control netns {self.router.host}")
        run("ip address add 10.0.0.1/24 dev control")
        self.router.run("ip address add 10.0.0.2/24 dev control")
        self.router.run("ip link set control up")
        self.write_region({"attach": [self.router.lan]})
        run(self.command("init", "a0"))
        self.allocator = start(self.command("allocator", "a0"), cores.daemons, stderr=self.log)
        eventually((folder / "tokens").exists)
        run([program, "import", traffic.write_groups(), "--timeout", 60,
             "--endpoint", "http://127.0.0.1:7443", "--token-file", folder / "tokens"])

    def write_region(self, server: dict) -> None:
        (self.folder / "region.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps",
            "allocators": [{"id": "a0", "control": "10.0.0.1:7400", "admin": "127.0.0.1:7443"}],
            "servers": [{"id": "s0", "control": "10.0.0.2:7400", "health": "10.0.0.2:7480", **server}]}))

    def command(self, verb: str, node: str = "s0") -> list:
        return [self.program, verb, "--config", self.folder / "region.json", "--id", node]

    @contextlib.contextmanager
    def server(self, entry: dict) -> Path:
        self.write_region(entry)
        daemon = start(self.command("server"), self.cores.daemons, self.router.host, stderr=self.log)
        eventually(lambda: daemon.poll() is not None or is_leased())
        assert daemon.poll() is None, (self.folder / "log").read_text()
        if "attach" in entry:  # A standby's start takes the daemons' core, and can cost the lease.
            eventually(lambda: ask("http://10.0.0.2:7480/standbyz")[0] in (200, 404), 120)
        yield self.router, daemon.pid
        daemon.terminate()
        daemon.wait()
        if "attach" in entry:
            self.router.run(self.command("detach"))

    @contextlib.contextmanager
    def masquerade(self, path: contextlib.AbstractContextManager) -> Path:
        feed(self.router, "nft -f -", ["table ip nat { chain out { type nat hook postrouting priority 100;",
                                       f'oif "{self.router.wan}" masquerade; }}; }}'])
        with path as running:
            yield running
        self.router.run("nft delete table ip nat")

    def member_map(self, name: str, kind: str, value) -> str:
        elements = (f"{member} : {value(group)}"
                    for group in range(GROUPS) for member in self.traffic.ipv4_members(group))
        return f"map {name} {{ type ipv4_addr : {kind}; elements = {{ {', '.join(elements)} }}; }}"

    @functools.cached_property
    def router_with_limits(self) -> Router:
        """One named limit for each cap. The kernel gives each a bucket of one second."""
        router, rules = Router(self.cores), ["table ip caps {"]
        for end in ("saddr", "daddr"):
            rules += [f"limit {end}{group} {{ rate over {self.traffic.caps[group] // 8} bytes/second; }}"
                      for group in range(GROUPS)]
            rules.append(self.member_map(f"by_{end}", "limit", lambda group: f'"{end}{group}"'))
        rules += ["chain police { type filter hook forward priority filter;",
                  f'iif "{router.lan}" limit name ip saddr map @by_saddr drop;',
                  f'oif "{router.lan}" limit name ip daddr map @by_daddr drop; }}; }}']
        feed(router, "nft -f -", rules)
        return router

    @functools.cached_property
    def router_with_htb(self) -> Router:
        """One class for each cap with traffic, which nftables picks. Adding one makes the kernel walk all."""
        router = Router(self.cores)
        for device, inwards in zip(router.devices, (True, False)):
            classes = (f"class add dev {device} parent 1: classid 1:{group + 1:x} htb rate {cap}bit "
                       "quantum 1600 burst 256k cburst 256k" for group, cap in enumerate(self.traffic.caps)
                       if (group, inwards) in self.traffic.caps_in[self.frames])
            feed(router, "tc -batch -", [f"qdisc add dev {device} root handle 1: htb", *classes])
        feed(router, "nft -f -", [
            "table ip caps {", self.member_map("classes", "classid", lambda group: f"1:{group + 1:x}"),
            "chain classify { type filter hook forward priority filter;",
            f'iif "{router.lan}" meta priority set ip saddr map @classes;',
            f'oif "{router.lan}" meta priority set ip daddr map @classes; }}; }}'])
        return router

    def open(self, name: str) -> contextlib.AbstractContextManager:
        attached = {"attach": [self.router.lan]}
        return {"plain": lambda: contextlib.nullcontext((self.router, None)),
                "nat": lambda: self.masquerade(self.open("plain")),
                "nftables": lambda: contextlib.nullcontext((self.router_with_limits, None)),
                "htb": lambda: contextlib.nullcontext((self.router_with_htb, None)),
                "relay": lambda: self.server({"data": f"{RELAY_ADDRESS}:4789", "next_hop": "10.0.2.2:4789"}),
                "tcx": lambda: self.server(attached),
                "xdp": lambda: self.server({**attached, "xdp": self.router.devices}),
                "tcx-nat": lambda: self.masquerade(self.server(attached))}[name]()
