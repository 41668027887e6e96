"""Nodes that start while DNS is down, in namespaces whose only resolver is a port on their own loopback.

Usage: test_names.py TIDEGATE_PROGRAM [TEST]
"""
import collections
import http.client
import json
import pathlib
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import unittest

from network import enter_own_namespaces, eventually, run

ADDRESSES = {"a0": "127.0.0.10", "s0": "127.0.0.11", "s1": "127.0.0.12", "hop": "127.0.0.13"}


def readiness() -> int | None:
    """The status with which s0 answers /readyz, if it does."""
    connection = http.client.HTTPConnection(ADDRESSES["s0"], 7480, timeout=1)
    try:
        connection.request("GET", "/readyz")
        return connection.getresponse().status
    except OSError:
        return None
    finally:
        connection.close()


class FlappingResolver(socketserver.BaseRequestHandler):
    """Fails two of three questions for each name's IPv4 address. No name has an IPv6 address."""
    asked: collections.Counter[bytes] = collections.Counter()

    def handle(self) -> None:
        query, port = self.request
        question = query[12:query.index(0, 12) + 5]
        self.asked[question] += 1
        header, answer = "8180 0001 0000 0000 0000", b""
        if question[-3] == 1 and self.asked[question] % 3 != 0:
            header = "8182 0001 0000 0000 0000"
        elif question[-3] == 1:
            address = ADDRESSES[question[1:1 + question[0]].decode()]
            header = "8180 0001 0001 0000 0000"
            answer = bytes.fromhex("c00c 0001 0001 00000001 0004") + socket.inet_aton(address)
        port.sendto(query[:2] + bytes.fromhex(header) + question + answer, self.client_address)


class Names(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name, text in (("hosts", ""), ("nsswitch.conf", "hosts: files dns\n"),
                           ("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30 attempts:5\n")):
            (self.folder / name).write_text(text)
            run(f"mount --bind {self.folder / name} /etc/{name}")
            self.addCleanup(run, f"umount --lazy /etc/{name}")
        self.resolve_all_but()
        (self.folder / "region.json").write_text(json.dumps({
            "min_cap": "10Mbps", "next_hop": "hop.test:4790", "data_dir": "data",
            "allocators": [{"id": "a0", "control": "a0.test:7400", "admin": "a0.test:7443"}],
            "servers": [{"id": name, "control": f"{name}.test:7400", "data": f"{name}.test:4789",
                         "health": f"{name}.test:7480"} for name in ("s0", "s1")]}))
        self.assertEqual(self.start("init", "a0").wait(), 0)

    def resolve_all_but(self, *missing: str) -> None:
        """The file keeps its length, so that a node never finds it empty."""
        with open(self.folder / "hosts", "r+") as hosts:
            hosts.writelines(f"{'#' if name in missing else ' '}{address} {name}.test\n"
                             for name, address in ADDRESSES.items())

    def start(self, command: str, node: str) -> subprocess.Popen:
        process = subprocess.Popen([program, command, "--config", self.folder / "region.json", "--id", node])
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def test_a_server_keeps_looking_for_its_allocators(self) -> None:
        self.resolve_all_but("a0", "s1")  # A peer would tell it where the allocator is.
        self.start("server", "s0")
        eventually(lambda: readiness() == 503)
        time.sleep(0.5)
        self.resolve_all_but()
        self.start("allocator", "a0")
        self.start("server", "s1")
        eventually(lambda: readiness() == 200)

    def test_a_server_is_not_ready_until_it_has_its_next_hop(self) -> None:
        self.resolve_all_but("hop")
        for command, node in (("allocator", "a0"), ("server", "s0"), ("server", "s1")):
            self.start(command, node)
        time.sleep(3)
        eventually(lambda: readiness() == 503)
        self.resolve_all_but()
        eventually(lambda: readiness() == 200)

    def test_nodes_wait_for_their_own_names(self) -> None:
        self.resolve_all_but(*ADDRESSES)
        for command, node in (("allocator", "a0"), ("server", "s0"), ("server", "s1")):
            self.start(command, node)
        time.sleep(1)
        self.resolve_all_but()
        eventually(lambda: readiness() == 200)

    def test_nodes_start_though_most_lookups_fail(self) -> None:
        resolver = self.enterContext(socketserver.UDPServer(("127.0.0.1", 53), FlappingResolver))
        threading.Thread(target=resolver.serve_forever).start()
        self.addCleanup(resolver.shutdown)
        (self.folder / "resolv.conf").write_text("nameserver 127.0.0.1\noptions attempts:1\n")
        self.resolve_all_but(*ADDRESSES)
        for command, node in (("allocator", "a0"), ("server", "s0"), ("server", "s1")):
            self.start(command, node)
        eventually(lambda: readiness() == 200)

    def test_a_silent_resolver_delays_neither_a_start_nor_a_stop(self) -> None:
        self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 53))
        self.resolve_all_but("a0", "s1", "hop")
        server = self.start("server", "s0")
        eventually(lambda: readiness() == 503)
        server.terminate()
        self.assertEqual(server.wait(20), 0)


if __name__ == "__main__":
    enter_own_namespaces()
    run("ip link set lo up")
    program = pathlib.Path(sys.argv.pop(1)).resolve()
    unittest.main(verbosity=2)
