"""Two wire servers, side by side between two hosts.

    customer eth0 --- members0 [s0] outside0 --- eth0 internet
             eth1 --- members1 [s1] outside1 --- eth1

The caller's own namespace runs the region. The hosts have addresses on eth0 alone.
"""
import collections
import ipaddress
import json
import pathlib
import re
import socket
import struct
import subprocess
import threading
import time
import urllib.error
import urllib.request

from network import eventually, made_on, run

MEMBERS = {4: "100.64.0.2", 6: "2001:db8::2"}
STRANGERS = {4: "100.64.0.254", 6: "2001:db8::fe"}
SIDES = {"customer": ("members", MEMBERS), "internet": ("outside", STRANGERS)}
LINK_ADDRESSES = bytes.fromhex("020000000002 020000000001")
ETH_P_ALL, SO_RCVBUFFORCE, SO_TIMESTAMPNS, SOL_PACKET, PACKET_AUXDATA = 3, 33, 35, 263, 8
UNIT = pathlib.Path(__file__).parents[2] / "packaging/tidegate-wire@.service"

Arrival = collections.namedtuple("Arrival", "time_ns frame")


def packet(source, destination, length=1250, flow=0, number=0, tos=0):
    """UDP, which ends with its flow and its number."""
    ends = ipaddress.ip_address(source).packed + ipaddress.ip_address(destination).packed
    if ":" in source:
        header = struct.pack("!IHBB", 6 << 28 | tos << 20, length - 40, 17, 64) + ends
    else:
        header = struct.pack("!BBHIBB", 0x45, tos, length, 0, 64, 17)
        header += struct.pack("!H", -int.from_bytes(header + ends, "big") % 0xffff) + ends
    start = header + struct.pack("!4H", 1000 + flow, 9, length - len(header), 0)
    return start.ljust(length - 8, b".") + struct.pack("!II", flow, number)


def frame(ip, tags=""):
    return LINK_ADDRESSES + bytes.fromhex(tags + ("86dd" if ip[0] >> 4 == 6 else "0800")) + ip


class Tap:
    """Sends frames into a host's link, and keeps those of the tests that come out of it."""

    def __init__(self, host, link):
        self.socket = made_on(host, lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
        self.socket.bind((f"eth{link}", ETH_P_ALL))
        self.send = self.socket.send

    def collect(self, silence_s=1):
        arrivals, last = [], time.monotonic()
        while (left := last + silence_s - time.monotonic()) > 0:
            self.socket.settimeout(left)
            try:
                data, notes, _, _ = self.socket.recvmsg(2000, 200)
            except TimeoutError:
                break
            if not data.startswith(LINK_ADDRESSES):
                continue
            notes = {level: note for level, _, note in notes}
            tag, kind = struct.unpack_from("HH", notes[SOL_PACKET], 16)  # Linux takes the outer one out.
            data = data[:12] + (struct.pack("!HH", kind, tag) if kind else b"") + data[12:]
            seconds, nanoseconds = struct.unpack("qq", notes[socket.SOL_SOCKET])
            arrivals.append(Arrival(seconds * 10**9 + nanoseconds, data))
            last = time.monotonic()
        return arrivals


def offer(sends, per_second, meanwhile=lambda: None):
    """Each is a tap and a frame."""
    other = threading.Thread(target=meanwhile)
    other.start()
    start = time.monotonic()
    for number, (tap, each) in enumerate(sends):
        time.sleep(max(0, start + number / per_second - time.monotonic()))
        tap.send(each)
    other.join()


def fullest_second(arrivals):
    times = sorted(arrival.time_ns for arrival in arrivals)
    first = most = 0
    for last, end in enumerate(times):
        while end - times[first] >= 10**9:
            first += 1
        most = max(most, last - first + 1)
    return most


def lay_links():
    """The hosts finish their own packets, as a card would."""
    run("ip link set lo up")
    run("sysctl -w net.ipv6.conf.default.disable_ipv6=1")
    for host, (side, addresses) in SIDES.items():
        run(f"ip netns add {host}")
        run("sysctl -w net.ipv6.conf.all.keep_addr_on_down=1", host)
        for link in (0, 1):
            queues = f"numrxqueues {link + 1} numtxqueues {link + 1}"
            run(f"ip link add {side}{link} {queues} type veth peer name eth{link} {queues} netns {host}")
            run(f"ethtool -K eth{link} tx off txvlan off tx-vlan-stag-hw-insert off", host)
            run(f"ip link set eth{link} up", host)
        run(f"ip address add {addresses[4]}/24 dev eth0", host)
        run(f"ip address add {addresses[6]}/64 dev eth0 nodad", host)


def wire(port, link):
    return {side: f"{port.format(i)},iface={side}{link}" for i, side in enumerate(("outside", "members"))}


# AF_XDP gives a veth only one queue. A packet socket's ring holds all that a test sends, as it would move
# flows off one that is nearly full.
SERVERS = [{"wire": wire("net_af_xdp{}", 0)},
           {"wire": wire("net_af_packet{},qpairs=2,framecnt=16384", 1), "threads": 2}]


class WireRegion:
    def __init__(self, program, folder):
        self.program, self.folder, self.nodes = program, folder, {}
        self.write(SERVERS)
        run(self.command("init", "a0"))
        self.nodes["a0"] = subprocess.Popen(self.command("allocator", "a0"))

    def write(self, servers):
        (self.folder / "new.json").write_text(json.dumps({
            "data_dir": "disks", "min_cap": "10Mbps",
            "allocators": [{"id": "a0", "control": "127.0.0.1:7400", "admin": "127.0.0.1:7443"}],
            "servers": [{"id": f"s{i}", "control": f"127.0.0.1:741{i}", "health": f"127.0.0.1:748{i}", **rest}
                        for i, rest in enumerate(servers)]}))
        (self.folder / "new.json").rename(self.folder / "region.json")

    def command(self, verb, node):
        names = re.search("^CapabilityBoundingSet=(.*)", UNIT.read_text(), re.M)[1].split()
        granted = "-all" + "".join(",+" + name[4:].lower() for name in names)
        return ["setpriv", f"--bounding-set={granted}", "env", f"RUNTIME_DIRECTORY={self.folder}",
                self.program, verb, "--config", self.folder / "region.json", "--id", node]

    def start(self, *servers):
        for server in servers:
            self.nodes[server] = subprocess.Popen(self.command("server", server))
        for server in servers:
            eventually(lambda: self.nodes[server].poll() is not None or self.ask(server, "/readyz")[0] == 200)
            assert self.nodes[server].poll() is None, f"{server} has ended"

    @staticmethod
    def ask(server, path):
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:748{server[1]}{path}", timeout=5) as answer:
                return 200, answer.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except OSError:
            return 0, ""

    def attempt(self, command):
        return subprocess.run([self.program, *command.split(), "--endpoint", "http://127.0.0.1:7443",
                               "--token-file", self.folder / "tokens"], capture_output=True, text=True)

    def tidegate(self, command):
        done = self.attempt(command)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def close(self):
        for node in self.nodes.values():
            node.kill()
            node.wait()
