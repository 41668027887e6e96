"""Generators and the sink, each in a process of its own."""

import contextlib
import gc
import http.client
import ipaddress
import multiprocessing
import os
import random
import select
import socket
import struct
import time
from array import array
from collections import Counter
from multiprocessing.connection import Connection
from typing import Any, Callable, Iterator
from urllib.parse import urlsplit

from record import NEVER, Flow, Packets, Record

VXLAN = struct.Struct('!II')
TAG = struct.Struct('!HI')
TIMESPEC = struct.Struct('ll')
SO_RCVBUFFORCE, SO_TIMESTAMPNS, SO_MEMINFO = 33, 35, 55
ECT0, CE = 2, 3
TOO_LATE = 0.05
DRAIN = 1.5

Address = tuple[str, int]
Sender = Callable[[bytes], object]  # sends a flow's packet with that tag through one server


def vxlan_header(network: int) -> bytes:
    return VXLAN.pack(8 << 24, network << 8)


def datagram(flow: Flow, marked: bool = False, hops: int = 0) -> bytes:
    """The flow's VXLAN datagram, less the tag that ends it, with `hops` routers still to pass.

    Only a flow with ECN can be marked.
    """
    ecn = (CE if marked else ECT0) if flow.ecn else 0
    src, dst = ipaddress.ip_address(flow.src), ipaddress.ip_address(flow.dst)
    if src.version == 4:
        ip = struct.pack('!BBHIBBH', 0x45, ecn, flow.size, 0, 64 + hops, 17, 0) + src.packed + dst.packed
        checksum = 0xffff - sum(struct.unpack('!10H', ip)) % 0xffff
        ip = ip[:10] + struct.pack('!H', checksum) + ip[12:]
    else:
        ip = struct.pack('!IHBB', 6 << 28 | ecn << 20, flow.size - 40, 17, 64 + hops)
        ip += src.packed + dst.packed
    inner = ip + struct.pack('!4H', 9, 9, flow.size - len(ip), 0)
    ethernet = bytes.fromhex('020000000001' '020000000002' + ('0800' if src.version == 4 else '86dd'))
    return vxlan_header(flow.network) + ethernet + inner.ljust(flow.size - TAG.size, b'\xa5')


def generate(index: int, flow: Flow, servers: list[Sender], end: float, seed: int) -> tuple[Packets, int]:
    rng = random.Random(f'{seed}/{index}')
    gap = flow.train * flow.size * 8 / flow.bps
    packets, unsent, due = Packets(), 0, flow.routes[0][0]
    for (_, carriers), until in zip(flow.routes, [at for at, _ in flow.routes[1:]] + [end]):
        while due < min(until, end):
            late = time.time() - due
            if late < 0:
                time.sleep(-late)
            due += rng.expovariate(1 / gap) if flow.poisson else gap
            if late > TOO_LATE:
                unsent += flow.train
                continue
            first = len(packets.sent)
            server = rng.choice(carriers) if flow.poisson else carriers[first // flow.train % len(carriers)]
            for number in range(first, first + flow.train):
                packets.server.append(server)
                packets.sent.append(time.time())
                try:
                    servers[server](TAG.pack(index, number))
                except OSError:
                    unsent += 1
    return packets, unsent


def probe(urls: dict[int, str], end: float) -> list[tuple[float, float, int, bool]]:
    """Asks each server whether it is ready, as a router does. One that does not answer is left out."""
    ports = {server: http.client.HTTPConnection(urlsplit(url).netloc, timeout=0.05)
             for server, url in urls.items()}
    answers = []
    while time.time() < end:
        time.sleep(0.2)
        for server, port in ports.items():
            asked = time.time()
            try:
                port.request('GET', '/readyz')
                response = port.getresponse()
                response.read()
                answers.append((asked, time.time(), server, response.status == 200))
            except (OSError, http.client.HTTPException):
                port.close()
    return answers


def prepare_sink(sink: socket.socket) -> None:
    sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 28)
    with contextlib.suppress(PermissionError):
        sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
    sink.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)


def open_sink(address: Address) -> socket.socket:
    sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    prepare_sink(sink)
    sink.bind(address)
    return sink


def is_udp(frame: bytes) -> bool:
    return frame[20 if frame[12] == 0x86 else 23] == socket.IPPROTO_UDP


def arrivals(sinks: list[socket.socket], end: float) -> Iterator[tuple[float, bytes]]:
    """Each datagram with the kernel's time. A router's frames of UDP are given a VXLAN header."""
    while (ready := select.select(sinks, [], [], 0.2)[0]) or time.time() < end:
        for sink in ready:
            from_router = sink.family == socket.AF_PACKET
            with contextlib.suppress(BlockingIOError):
                for _ in range(1000):
                    data, stamps, _, _ = sink.recvmsg(1 << 14, 64, socket.MSG_DONTWAIT)
                    seconds, nanoseconds = TIMESPEC.unpack(stamps[0][2])
                    if not from_router:
                        yield seconds + nanoseconds * 1e-9, data
                    elif is_udp(data):
                        yield seconds + nanoseconds * 1e-9, vxlan_header(Flow.network) + data
        time.sleep(0.002)  # Reading in batches takes less of the host.


def capture(sinks: list[socket.socket], flows: list[Flow],
            end: float) -> tuple[list[tuple[array, array]], int, int]:
    """Each flow's sequence numbers and kernel times, the altered datagrams, and the sockets' drops."""
    heads = [(datagram(flow), datagram(flow, marked=True)) for flow in flows]
    seen = [(array('I'), array('d')) for _ in flows]
    altered = 0
    for at, data in arrivals(sinks, end):
        index, number = TAG.unpack(data[-TAG.size:].rjust(TAG.size))
        if index < len(heads) and data[:-TAG.size] in heads[index]:
            seen[index][0].append(number)
            seen[index][1].append(at)
        elif any(data):  # A relay probes its path with zeros.
            altered += 1
    return seen, altered, sum(struct.unpack('9I', sink.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))[8]
                              for sink in sinks)


def spawn(work: Callable[..., Any], *arguments: Any) -> Connection:
    reader, writer = multiprocessing.Pipe(duplex=False)

    def child() -> None:
        gc.disable()
        if work is capture:
            os.setsid()  # Linux shares the cores among sessions first.
        with contextlib.suppress(PermissionError):
            os.nice(-10)
        writer.send(work(*arguments))

    multiprocessing.get_context('fork').Process(target=child, daemon=True).start()
    writer.close()
    return reader


class Traffic:
    def __init__(self, record: Record, sinks: list[socket.socket], sender: Callable[[int, Flow], Sender],
                 seed: int) -> None:
        self.record = record
        self.sink = spawn(capture, sinks, record.flows, record.end + DRAIN)
        self.generators = [
            spawn(generate, index, flow, [sender(i, flow) for i in range(record.servers)], record.end, seed)
            for index, flow in enumerate(record.flows)]

    def finish(self) -> list[Packets]:
        seen, altered, self.record.overflowed = self.sink.recv()
        oddities = Counter(altered=altered)
        result = []
        for generator, (numbers, times) in zip(self.generators, seen):
            packets, unsent = generator.recv()
            self.record.unsent += unsent
            packets.arrived = array('d', [NEVER]) * len(packets.sent)
            for number, at in zip(numbers, times):
                if number >= len(packets.sent):
                    oddities['never sent'] += 1
                elif packets.arrived[number] != NEVER:
                    oddities['duplicated'] += 1
                else:
                    packets.arrived[number] = at
            result.append(packets)
        self.record.oddities = dict(+oddities)
        return result
