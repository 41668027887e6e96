"""Traffic through an attached router, and measures of what arrives."""
import bisect
import collections
import ipaddress
import json
import multiprocessing
import socket
import struct
import subprocess
import threading
import time

from attached_router import MEMBERS, OUTSIDE
from network import made_on, run, words_for

SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
IP_TRANSPARENT = 19
UDP_SEGMENT = 103
LENGTH = 1400  # Of each IP packet.
CAP = 20e6
STRICT = 1.01


def socket_on(host, address, kind, port=0):
    made = made_on(host, lambda: socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind))
    made.setsockopt(socket.SOL_IP, IP_TRANSPARENT, 1)
    made.bind((address, port))
    return made


def socket_pair(member, inwards, kind):
    """The sender's and the receiver's."""
    ends = [socket_on("customer", member, kind), socket_on("internet", OUTSIDE[":" in member], kind)]
    return ends[::-1] if inwards else ends


def ip_header(source, destination, protocol, length, fragment=0):
    header = bytearray(struct.pack("!HHIBBH4s4s", 0x4500, 20 + length, fragment, 64, protocol, 0,
                                   socket.inet_aton(source), socket.inet_aton(destination)))
    struct.pack_into("!H", header, 10, -int.from_bytes(header, "big") % 0xffff)
    return bytes(header)


class Flow:
    """Numbered UDP packets from or to a member, and the kernel's time of each arrival."""

    def __init__(self, member, bits_per_second, inwards=False, ecn=False, sockets=None):
        self.sender, self.receiver = sockets or socket_pair(member, inwards, socket.SOCK_DGRAM)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.receiver.settimeout(0.5)
        self.target = self.receiver.getsockname()
        if ecn and ":" in member:
            self.sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, 2)
            self.receiver.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS, 1)
        elif ecn:
            self.sender.setsockopt(socket.SOL_IP, socket.IP_TOS, 2)
            self.receiver.setsockopt(socket.SOL_IP, socket.IP_RECVTOS, 1)
        self.padding = bytes(LENGTH - (48 if ":" in member else 28) - 8)
        self.gap = 8 * LENGTH / bits_per_second
        self.sent, self.marked, self.times, self.numbers = 0, 0, [], []
        self.running = True
        self.threads = [threading.Thread(target=job) for job in (self.send_all, self.receive_all)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.running = False
        for thread in self.threads:
            thread.join()
        self.sender.close()
        self.receiver.close()

    def send(self, payload):
        self.sender.sendto(payload, self.target)

    def send_all(self):
        due = time.monotonic()
        while self.running:
            due = max(due, time.monotonic() - 0.01) + self.gap
            if (ahead := due - time.monotonic()) > 0:
                time.sleep(ahead)
            self.send(struct.pack("q", self.sent) + self.padding)
            self.sent += 1

    def receive_all(self):
        while True:
            try:
                payload, notes, *_ = self.receiver.recvmsg(8, 128)
            except TimeoutError:
                if self.running:
                    continue
                return
            seconds, nanoseconds = struct.unpack("qq", notes[0][2])
            self.times.append(seconds + nanoseconds / 1e9)
            self.numbers.append(struct.unpack("q", payload)[0])
            self.marked += len(notes) > 1 and notes[1][2][0] & 3 == 3


class TaggedFlow(Flow):
    """From the customer, with two tags of VLAN 0, which a router takes off without a VLAN device."""

    def __init__(self, bits_per_second):
        super().__init__(MEMBERS[0], bits_per_second)
        self.sender.close()
        self.sender = made_on("customer", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        self.sender.bind(("eth0", 0))
        router = json.loads(run("ip -json link show lan0", "router"))[0]["address"].replace(":", "")
        ip = ip_header(MEMBERS[0], OUTSIDE[0], socket.IPPROTO_UDP, LENGTH - 20)
        udp = struct.pack("!HHHH", 9, self.receiver.getsockname()[1], LENGTH - 20, 0)
        self.headers = bytes.fromhex(router + "020000000001 88a80000 81000000 0800") + ip + udp

    def send(self, payload):
        self.sender.send(self.headers + payload)


class WrappedFlow(Flow):
    """Frames from the customer that have other headers before IP. They are not numbered."""

    def __init__(self, member, ether_type, headers):
        super().__init__(member, CAP, sockets=[
            made_on(host, lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
            for host in ("customer", "internet")])
        self.sender.bind(("eth0", 0))
        self.receiver.bind(("eth0", ether_type))
        addresses = b"".join(ipaddress.ip_address(one).packed for one in (member, OUTSIDE[":" in member]))
        start = (struct.pack("!IHBB", 6 << 28, LENGTH - 40, socket.IPPROTO_UDP, 64) if ":" in member else
                 struct.pack("!HHIBBH", 0x4500, LENGTH, 0, 64, socket.IPPROTO_UDP, 0))
        link = bytes.fromhex(f"020000000002 020000000001 {ether_type:04x} {headers}")
        self.frame = link + (start + addresses).ljust(LENGTH, b"\0")

    def send(self, _):
        self.sender.send(self.frame)


class OffloadedFlow(Flow):
    """Reaches the router in large packets, each of which stands for many segments."""
    SEGMENTS = 44

    def __init__(self, member, bits_per_second, **options):
        super().__init__(member, bits_per_second / self.SEGMENTS, **options)
        self.sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 8 + len(self.padding))

    def send(self, payload):
        super().send(payload * self.SEGMENTS)


class Flood(Flow):
    """Dense enough for a full cap to keep its lane. Two processes send it, so two cores spend from that."""

    def __init__(self, member):
        super().__init__(member, 30_000 * 8 * LENGTH)
        self.threads = self.threads[1:]
        self.senders = [multiprocessing.Process(target=self.send_all) for _ in range(2)]

    def __enter__(self):
        for sender in self.senders:
            sender.start()
        return super().__enter__()

    def __exit__(self, *_):
        for sender in self.senders:
            sender.kill()
            sender.join()
        super().__exit__()
        self.numbers.clear()  # Each sender has its own order.


def fullest_second(*flows, since=0.0):
    """In bits."""
    times = sorted(at for flow in flows for at in flow.times if at >= since)
    return 8 * LENGTH * max((bisect.bisect(times, at + 1) - i for i, at in enumerate(times)), default=0)


def course_of(*flows):
    """For a failure's message: how many packets arrived in each tenth of a second."""
    times = [at for flow in flows for at in flow.times]
    first = min(times, default=0)
    tenths = collections.Counter(int(10 * (at - first)) for at in times)
    return f"tenths from {first:.2f}: {[tenths[tenth] for tenth in range(max(tenths, default=0) + 1)]}"


def answers(host, address):
    ping = words_for(f"ping -c 1 -W 1 {address}", host)
    return subprocess.run(ping, capture_output=True).returncode == 0
