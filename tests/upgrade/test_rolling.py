"""A region rolls to the next release, back, and forwards for good, under traffic and writes.

Usage: test_rolling.py TIDEGATE_CHECK TIDEGATE_NEXT
"""
import bisect
import collections
import json
import pathlib
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest

NODES = ["a0", "s0", "s1", "a1", "a2", "s2"]  # Each kind of node meets each other in both releases.
CAP = 10e6
LENGTH = 1250  # Of each IP packet.
NEXT_LEVEL = 100
MARK = b"written at the next level"
SO_TIMESTAMPNS, SO_MEMINFO, SK_MEMINFO_DROPS = 35, 55, 8


def eventually(holds, what):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.05)


class Load:
    """Twice the cap, spread over the servers, and one write after another."""

    def __init__(self, sink, servers, write):
        self.sink, self.servers, self.write = sink, servers, write
        self.times, self.through, self.saved = [], collections.Counter(), []
        self.stopping = threading.Event()
        self.senders = [threading.Thread(target=job, daemon=True) for job in (self.send_all, self.write_all)]
        for thread in [*self.senders, threading.Thread(target=self.receive_all, daemon=True)]:
            thread.start()

    def stop(self):
        self.stopping.set()
        for thread in self.senders:
            thread.join()

    def send_all(self):
        head = bytes.fromhex(f"0800000000000100 020000000002 020000000001 0800 4500{LENGTH:04x} 00000000"
                             "40fd0000 64400001 c6336401")
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while not self.stopping.wait(len(self.servers) * 8 * LENGTH / (2 * CAP)):
                for index, server in enumerate(self.servers):
                    sender.sendto(head + bytes([index]) * (LENGTH - 20), server)

    def write_all(self):
        while not self.stopping.wait(0.05):
            name = f"g{len(self.saved)}"
            if self.write(name):
                self.saved.append(name)

    def receive_all(self):
        while True:
            datagram, notes, *_ = self.sink.recvmsg(2000, 128)
            seconds, nanoseconds = struct.unpack("qq", notes[0][2])
            self.times.append(seconds + nanoseconds / 1e9)
            self.through[datagram[-1]] += 1

    def forwarded_bytes(self):
        overflowed = struct.unpack("9I", self.sink.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))
        return LENGTH * (len(self.times) + overflowed[SK_MEMINFO_DROPS])

    def fullest_second(self):
        times = sorted(self.times)
        return 8 * LENGTH * max(bisect.bisect(times, at + 1) - i for i, at in enumerate(times))


class Rolling(unittest.TestCase):
    def setUp(self):
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.region = self.folder / "region"
        sink = socket.socket(type=socket.SOCK_DGRAM)
        sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        sink.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        sink.bind(("127.0.0.1", 0))
        self.install(OLD)
        self.addCleanup(self.attempt, "cluster down")
        self.tidegate(f"cluster up --servers 3 --allocators 3 --next-hop 127.0.0.1:{sink.getsockname()[1]}",
                      self.folder / "tidegate")
        self.tidegate("group set acme --cap 10Mbps --members 100.64.0.1"
                      " --timeout 60 --wait --wait-timeout 60")
        servers = json.loads((self.region / "cluster.json").read_text())["servers"]
        self.load = Load(sink, [("127.0.0.1", int(server["data"].split(":")[1])) for server in servers],
                         lambda name: self.attempt(f"group set {name} --cap 1Gbps").returncode == 0)
        self.addCleanup(self.load.stop)

    def install(self, program):
        """As a package does. Running nodes keep the program that they have."""
        shutil.copy(program, self.folder / "staged")
        (self.folder / "staged").replace(self.folder / "tidegate")

    def attempt(self, command, program=None):
        return subprocess.run([program or OLD, *command.split(), "--dir", self.region], text=True,
                              capture_output=True)

    def tidegate(self, command, program=None):
        done = self.attempt(command, program)
        self.assertEqual(done.returncode, 0, f"{command}: {done.stdout}{done.stderr}")
        return done.stdout

    def ask(self, command):
        return json.loads(self.tidegate(command + " --json --timeout 60"))

    def wait_for_full_service(self):
        eventually(lambda: self.attempt("status --check").returncode == 0, "a healthy region")
        through, saved = self.load.through.copy(), len(self.load.saved)
        eventually(lambda: all(self.load.through[server] > through[server] + 20 for server in range(3)),
                   "traffic through every server")
        eventually(lambda: len(self.load.saved) > saved, "another write")

    def roll(self, program, nodes):
        self.install(program)
        for node in nodes:
            self.tidegate(f"cluster fault stop {node}")
            self.tidegate(f"cluster fault start {node}")
            self.wait_for_full_service()

    def expect_upgrade(self, **fields):
        eventually(lambda: fields.items() <= self.ask("upgrade status").items(), fields)

    def has_written_next_level(self, node):
        return any(MARK in file.read_bytes() for file in self.region.glob(f"**/{node}/log.sqlite*"))

    def expect_old_program_to_refuse(self, node):
        self.tidegate(f"cluster fault stop {node}")
        self.install(OLD)
        self.attempt(f"cluster fault start {node}")
        log = next(self.region.glob(f"**/{node}.log"))
        eventually(lambda: any(line.startswith("tidegate: ") and "newer release" in line
                               for line in log.read_text().splitlines()), f"the old {node} ends")
        self.install(NEW)
        eventually(lambda: self.attempt(f"cluster fault start {node}").returncode == 0
                   and self.attempt("status --check").returncode == 0, f"the new {node} is back")

    def test_forwards_back_and_forwards_for_good(self):
        first = self.ask("upgrade status")["level"]
        self.roll(NEW, NODES[:4])
        self.expect_upgrade(state="rolling", level=first, newest_level=NEXT_LEVEL, behind=["a2", "s2"])
        eventually(lambda: "upgrade them first: a2 s2" in self.attempt("upgrade finish").stderr, "a refusal")
        self.roll(NEW, NODES[4:])
        self.expect_upgrade(state="ready", level=first)
        eventually(lambda: "ready to finish" in self.attempt("status").stdout, "`status` says so")
        self.assertFalse(any(map(self.has_written_next_level, NODES)))

        self.roll(OLD, NODES)
        self.expect_upgrade(state="finished", level=first, newest_level=first)

        self.roll(NEW, reversed(NODES))
        eventually(lambda: self.attempt("upgrade finish").returncode == 0, "the upgrade finishes")
        self.expect_upgrade(state="finished", level=NEXT_LEVEL)
        for node in ("a0", "a1", "a2"):
            eventually(lambda: self.has_written_next_level(node), "new commands in the log")
        self.roll(NEW, ["s1", "a1"])
        self.load.stop()

        self.assertLessEqual(self.load.fullest_second(), 1.01 * CAP)
        names = {line.split(",")[0] for line in self.tidegate("export --timeout 60").splitlines()}
        self.assertLessEqual(set(self.load.saved), names)
        self.assertEqual(self.ask("changes")["changes"][0]["actor"], "admin")

        def is_billed_exactly():
            self.bill = self.ask("usage acme --from 1h")
            return (self.bill["egress"]["bytes"] == self.load.forwarded_bytes()
                    and not any(interval["gaps"] for interval in self.bill["intervals"]))
        try:
            eventually(is_billed_exactly, "an exact bill with no gap")
        finally:
            print(f"forwarded {self.load.forwarded_bytes()} bytes, saved {len(self.load.saved)} writes,",
                  f"fullest second {self.load.fullest_second() / CAP:.3f} of the cap:", self.bill)

        self.expect_old_program_to_refuse("s1")
        self.expect_old_program_to_refuse("a1")


if __name__ == "__main__":
    OLD, NEW = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
