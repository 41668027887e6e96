"""A region of three allocators and three relays on a loopback of its own, run as the manual says."""
import json
import os
import pathlib
import re
import shlex
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest

from network import enter_own_namespaces, eventually, run

ALLOCATORS, SERVERS = ["a0", "a1", "a2"], ["s0", "s1", "s2"]
CONTROL_PORT = 7400
DESTINATIONS = {"capped": "100.64.0.1", "blocked": "100.64.0.2", "free": "192.0.2.1"}
SOUND, NOTHING = {"capped", "free"}, set()
DOCS = pathlib.Path(__file__).resolve().parents[2] / "docs"
STATUS_KNOWS_WITHIN_S = 5


def host_of(node):
    return f"127.0.{1 if node[0] == 'a' else 2}.{10 + int(node[1:])}"


def datagram(kind, tag):
    ip = struct.pack("!BBHIBBH", 0x45, 0, 500, 0, 64, 17, 0)
    ip += socket.inet_aton("198.51.100.7") + socket.inet_aton(DESTINATIONS[kind])
    ip = ip[:10] + struct.pack("!H", 0xffff - sum(struct.unpack("!10H", ip)) % 0xffff) + ip[12:]
    head = bytes.fromhex("08000000 00000100 020000000001 020000000002 0800")
    return head + ip + struct.pack("!4H", 9, 9, 480, 0) + tag.encode().ljust(472)


class OperatedRegion(unittest.TestCase):
    program = ""
    page = ""

    def setUp(self):
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory(dir="/run")))
        self.sink = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.sink.bind(("127.0.0.1", 4790))
        self.sink.settimeout(0.2)
        self.nodes = {}
        self.addCleanup(lambda: self.kill(*self.nodes))
        self.addCleanup(self.mend)
        self.write_file()
        self.tidegate("init --id a0")
        self.start(*ALLOCATORS, *SERVERS)
        self.await_health()
        self.tidegate(f"group set acme --cap 30Mbps --members {DESTINATIONS['capped']}")
        self.tidegate(f"group set barred --cap blocked --members {DESTINATIONS['blocked']} --wait")
        self.await_traffic(SOUND)

    def write_file(self, allocators=ALLOCATORS, moved=None, **settings):
        def at(node, port):
            return f"{(moved or {}).get(node, host_of(node))}:{port}"
        self.endpoints = ",".join(f"http://{at(node, 7443)}" for node in allocators)
        (self.folder / "region.json").write_text(json.dumps({
            "min_cap": "10Mbps", "next_hop": "127.0.0.1:4790", "data_dir": "data", **settings,
            "allocators": [{"id": node, "control": at(node, CONTROL_PORT), "admin": at(node, 7443)}
                           for node in allocators],
            "servers": [{"id": node, "control": at(node, CONTROL_PORT), "data": f"{host_of(node)}:4789",
                         "health": at(node, 7480)} for node in SERVERS]}))

    def words(self, command):
        words = shlex.split(command)
        reads_file = words[0] in ("init", "allocator", "server", "override")
        return [self.program, *words, *["--config", "region.json"] * reads_file]

    def attempt(self, command):
        environment = {"TIDEGATE_ENDPOINT": self.endpoints, "TIDEGATE_TOKEN_FILE": "tokens"}
        return subprocess.run(self.words(command), cwd=self.folder, env=os.environ | environment, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120)

    def tidegate(self, command):
        done = self.attempt(command)
        self.assertEqual(done.returncode, 0, f"{command}: {done.stdout}")
        return done.stdout

    def typed(self, command):
        """The command, which the page must have in just these words."""
        self.assertTrue(f"tidegate {command}" in (DOCS / self.page).read_text(), command)
        return command

    def start(self, *nodes, command=""):
        for node in nodes:
            words = self.words(f"{command or ('allocator' if node[0] == 'a' else 'server')} --id {node}")
            with open(self.folder / f"{node}.log", "a") as log:
                self.nodes[node] = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log)

    def end(self, nodes, how):
        processes = [self.nodes.pop(node) for node in nodes]
        for process in processes:
            how(process)
        for process in processes:
            process.wait()

    def kill(self, *nodes):
        self.end(nodes, subprocess.Popen.kill)

    def stop(self, *nodes):
        self.end(nodes, subprocess.Popen.terminate)

    def restart_in_turn(self, *nodes):
        for node in nodes:
            self.stop(node)
            self.start(node)
            eventually(lambda: node not in " ".join(self.problems()))

    def reboot_servers(self):
        self.kill(*SERVERS)
        for file in pathlib.Path("/dev/shm").iterdir():
            file.unlink()
        self.start(*SERVERS)

    def disk(self, node):
        return self.folder / "data" / node

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.disk(node))

    def drop(self, *matches):
        run("nft add table inet faults")
        run(["nft", "add chain inet faults input { type filter hook input priority 0; }"])
        for match in matches:
            run(["nft", f"add rule inet faults input {match} drop"])

    def mend(self):
        run("nft flush ruleset")

    def forwarded(self, servers):
        """For each server, the kinds of traffic of which it passes three packets of three."""
        tag = time.monotonic()
        sent = {datagram(kind, f"{server} {tag} {copy}"): (server, kind)
                for server in servers for kind in DESTINATIONS for copy in range(3)}
        for packet, (server, _) in sent.items():
            self.sink.sendto(packet, (host_of(server), 4789))
        try:
            while sent:
                sent.pop(self.sink.recv(2000), None)
        except TimeoutError:
            pass
        return [{kind for kind in DESTINATIONS if (server, kind) not in sent.values()} for server in servers]

    def await_traffic(self, kinds, servers=SERVERS):
        deadline = time.monotonic() + 30
        while (found := self.forwarded(servers)) != [kinds] * len(servers):
            self.assertLess(time.monotonic(), deadline, found)

    def problems(self):
        done = self.attempt("status --json")
        return json.loads(done.stdout)["problems"] if done.returncode == 0 else ALLOCATORS + SERVERS

    def await_health(self):
        deadline = time.monotonic() + 30
        while (done := self.attempt("status --check")).returncode != 0:
            self.assertLess(time.monotonic(), deadline, done.stdout)
            time.sleep(0.1)

    def expect_problem(self, cause):
        """Call it when traffic or calls begin to fail."""
        deadline = time.monotonic() + STATUS_KNOWS_WITHIN_S
        while True:
            is_due = time.monotonic() > deadline
            done = self.attempt("status --check --timeout 1")
            if done.returncode != 0 and re.search(cause, done.stdout):
                return done.stdout
            self.assertFalse(is_due, f"`status --check` does not name {cause!r}: {done.stdout}")
            time.sleep(0.1)


def main():
    enter_own_namespaces()
    run("ip link set lo up")
    run("mount -t tmpfs none /dev/shm")
    OperatedRegion.program = os.path.abspath(sys.argv.pop(1))
    unittest.main()
