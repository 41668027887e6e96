"""A provider's network in namespaces, with stock Linux tunnels and 1,500-byte links.

    customer --VXLAN--> router --ECMP to one anycast address--> s0, s1, s2 --VXLAN--> border, and back

The caller's own namespace is the router, and runs the allocator.
"""
import ctypes
import json
import os
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from host import watch_host

SERVERS = {"s0": 10, "s1": 11, "s2": 12}
SUBNETS = {"customer": 1, "border": 2, **SERVERS}
INNER = {"customer": ("100.64.0.1", "2001:db8::1"), "border": ("100.64.0.254", "2001:db8::fe")}
ANYCAST = "10.9.9.9"
SKIPPED = 77
CLONE_NEWNET = 0x40000000


def enter_own_namespaces():
    """Runs the program again where its links, names and processes all end with it."""
    if os.getpid() == 1 and os.environ.get("TIDEGATE_TEST_NAMESPACES"):
        run("mount -t tmpfs none /run")
        watch_host()
        return
    unshare = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    trial = subprocess.run([*unshare, "true"], capture_output=True, text=True)
    if trial.returncode != 0:
        print("skipped: it takes root and namespaces:", trial.stderr.strip())
        sys.exit(SKIPPED)
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    os.execvpe("unshare", [*unshare, sys.executable, "-B", *sys.argv],
               {**environment, "TIDEGATE_TEST_NAMESPACES": "1"})


def words_for(command, host):
    words = command.split() if isinstance(command, str) else [str(word) for word in command]
    return ["ip", "netns", "exec", host, *words] if host else words


def run(command, host=None):
    done = subprocess.run(words_for(command, host), capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
    return done.stdout


def made_on(host, make):
    """A socket stays in the namespace of the thread that made it."""
    def enter_and_make():
        with open(f"/run/netns/{host}") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        return make()
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(enter_and_make).result()


def eventually(holds, patience_s=60):
    deadline = time.monotonic() + patience_s
    while not holds():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)


def outer(host):
    return f"10.0.{SUBNETS[host]}.2"


def health(server, path, method="GET"):
    """The body, or None unless the answer is 200."""
    try:
        request = urllib.request.Request(f"http://{outer(server)}:7480{path}", method=method)
        with urllib.request.urlopen(request, timeout=5) as answer:
            return answer.read().decode()
    except OSError:
        return None


class Network:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder
        self.nodes = {}
        self.routed = []
        self.lay_links()
        self.write_region()
        self.lay_tunnels()
        run([program, "init", "--config", folder / "region.json", "--id", "a0"])
        for node in ["a0", *SERVERS]:
            self.start(node)
        threading.Thread(target=self.check_health, daemon=True).start()
        eventually(lambda: self.routed == list(SERVERS))

    def lay_links(self):
        run("ip link set lo up")
        run("sysctl -w net.ipv4.ip_forward=1 net.ipv4.fib_multipath_hash_policy=1")
        run("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
        for host, subnet in SUBNETS.items():
            run(f"ip netns add {host}")
            run(f"ip link add {host} up type veth peer name eth0 netns {host}")
            run(f"ip address add 10.0.{subnet}.1/24 dev {host}")
            for step in ["link set lo up", "link set eth0 up", f"address add {outer(host)}/24 dev eth0",
                         f"route add default via 10.0.{subnet}.1"]:
                run(f"ip {step}", host)
        for server in SERVERS:
            run(f"ip address add {ANYCAST}/32 dev lo", server)

    def lay_tunnels(self):
        """Each sends from the address that the servers know as its next hop."""
        region = json.loads((self.folder / "region.json").read_text())
        for host, (ipv4, ipv6) in INNER.items():
            local = region["next_hop" if host == "border" else "ingress_next_hop"].rpartition(":")[0]
            for step in [f"link add vx0 up type vxlan id 1 dev eth0 local {local} remote {ANYCAST} "
                         "dstport 4789",
                         f"address add {ipv4}/24 dev vx0", f"address add {ipv6}/64 dev vx0 nodad"]:
                run(f"ip {step}", host)

    def write_region(self):
        (self.folder / "region.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps",
            "next_hop": f"{outer('border')}:4789", "ingress_next_hop": f"{outer('customer')}:4789",
            "allocators": [{"id": "a0", "control": "10.0.1.1:7400", "admin": "127.0.0.1:7443"}],
            "servers": [{"id": server, "control": f"{outer(server)}:7400", "data": f"{ANYCAST}:4789",
                         "health": f"{outer(server)}:7480"} for server in SERVERS]}))

    def start(self, node):
        role, host = ("server", node) if node in SERVERS else ("allocator", None)
        command = [self.program, role, "--config", self.folder / "region.json", "--id", node]
        self.nodes[node] = subprocess.Popen(words_for(command, host))

    def close(self):
        for node in self.nodes.values():
            node.kill()
            node.wait()

    def restart(self, node):
        self.nodes[node].terminate()
        assert self.nodes[node].wait(60) == 0
        self.start(node)

    def check_health(self):
        """As a router does: once a second, it spreads flows over the servers that are ready."""
        while True:
            ready = [server for server in SERVERS if health(server, "/readyz", "HEAD") is not None]
            if ready and ready != self.routed:
                run(f"ip route replace {ANYCAST} " + " ".join(f"nexthop via {outer(one)}" for one in ready))
                self.routed = ready
            time.sleep(1)

    def tidegate(self, command):
        return run([self.program, *command.split(), "--endpoint", "http://127.0.0.1:7443",
                    "--token-file", self.folder / "tokens"])
