"""Fails each request and each output of every writing command in turn. Its exit code must fit what happened.

Usage: test_exit_codes.py TIDEGATE_PROGRAM [TEST]
"""
import http.client
import http.server
import itertools
import json
import pathlib
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import urllib.parse

HEADER = "name,mode,ingress_cap,egress_cap,members\n"


class Relay(http.server.BaseHTTPRequestHandler):
    """Passes `passing` requests on to the allocator. Of later ones it loses the request or the answer."""
    protocol_version = "HTTP/1.1"
    allocator, passing, loses_request, methods, delay = None, 0, True, [], 0
    last_answer, refusal = None, None  # To a write. The second takes the place of the true answer.
    decisions = 0  # Writes that leave no trace in a new region, and that the allocator has carried out.

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        Relay.methods.append(self.command)
        self.close_connection = len(Relay.methods) > Relay.passing
        if self.close_connection and Relay.loses_request:
            return
        time.sleep(Relay.delay if self.command == "POST" else 0)
        onward = http.client.HTTPConnection(Relay.allocator)
        onward.request(self.command, self.path, body, {name: value for name, value in self.headers.items()
                                                       if name.lower() != "expect"})
        answer = onward.getresponse()
        content = answer.read()
        onward.close()
        Relay.decisions += self.command == "POST" and self.path.startswith(("/v1/upgrade", "/v1/foreign"))
        if self.path == "/v1/import" and self.command == "GET":
            content = b'{"phase": "checking", "staged": 0}'
        if self.close_connection:
            return
        is_replaced = Relay.refusal and self.command != "GET"
        content = Relay.refusal if is_replaced else content
        Relay.last_answer = content if self.command != "GET" else Relay.last_answer
        self.send_response(404 if is_replaced else answer.status)
        self.send_header("content-length", len(content))
        self.send_header("retry-after", "1")
        self.end_headers()
        self.wfile.write(content)

    do_PUT = do_PATCH = do_POST = do_DELETE = do_GET

    def log_message(self, *_):
        pass


class ExitCodes(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        next_hop = cls.enterClassContext(socket.socket(type=socket.SOCK_DGRAM))
        next_hop.bind(("127.0.0.1", 0))
        cls.nowhere = f"127.0.0.1:{next_hop.getsockname()[1]}"
        cls.addClassCleanup(cls.direct, "cluster down")
        cls.direct(f"cluster up --servers 3 --allocators 1 --next-hop {cls.nowhere}")
        cluster = json.loads((cls.folder / "region/cluster.json").read_text())
        (cls.folder / "token").write_text(cluster["token"])
        Relay.allocator = urllib.parse.urlsplit(cluster["allocators"][0]["admin"]).netloc
        cls.relay = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay)
        threading.Thread(target=cls.relay.serve_forever, daemon=True).start()
        cls.direct("group set acme --cap 10Mbps --members 10.0.0.0/16")
        subprocess.run([program, "token", "add", "tokens", "first", "read"], cwd=cls.folder, check=True,
                       stdout=subprocess.DEVNULL)
        cls.numbers = itertools.count(11)

    @classmethod
    def direct(cls, command):
        return subprocess.run([program, *command.split(), "--dir", "region"], cwd=cls.folder, check=True,
                              stdout=subprocess.PIPE, text=True).stdout

    def state(self):
        status = json.loads(self.direct("status --json"))
        return (self.direct("export"), self.direct("outage-policy"),
                (status["next_limits"] or status)["max_servers"], Relay.decisions,
                [node["id"] for node in status["servers"] + status["allocators"]
                 if not node["state"].startswith("drain")],
                (self.folder / "tokens").read_text(),
                [(server["state"], server.get("zone")) for server in status["servers"][:3]])

    def relayed(self, command, passing=1000, loses_request=True, full=()):
        Relay.passing, Relay.loses_request, Relay.methods = passing, loses_request, []
        words = [program, *command.split()]
        if words[1] != "token":
            words += ["--endpoint", f"http://127.0.0.1:{self.relay.server_port}", "--token-file", "token",
                      "--timeout", "0"]
        with open("/dev/full", "w") as no_room:
            return subprocess.run(words, cwd=self.folder, text=True, check=False,
                                  **{name: no_room if name in full else subprocess.PIPE
                                     for name in ("stdout", "stderr")})

    def judge(self, make_command, **fault):
        command = make_command(next(self.numbers))
        with self.subTest(command, **fault):
            before = self.state()
            done = self.relayed(command, **fault)
            is_made = self.state() != before
            said = (done.stdout or "") + (done.stderr or "")
            if done.returncode == 3 and "stderr" not in fault.get("full", ()):
                self.assertNotIn("is saved", said)
                self.assertTrue("may or may not be saved" in said or not is_made, said)
            elif done.returncode != 3:
                self.assertIn(done.returncode, (0, 4) if is_made else (1, 2), said)
            return done

    def fail_each_step(self, make_command):
        self.assertIn(self.judge(make_command).returncode, (0, 4))
        write = next(place for place, method in enumerate(Relay.methods) if method != "GET")
        for passing in range(write + 3):
            self.judge(make_command, passing=passing)
        self.judge(make_command, passing=write, loses_request=False)
        mute = self.judge(make_command, passing=write, loses_request=False, full=["stderr"])
        self.assertEqual(mute.returncode, 3)
        for full in ["stdout"], ["stdout", "stderr"]:
            unprinted = self.judge(make_command, full=full)
            self.assertEqual(unprinted.returncode, 4, Relay.last_answer)

    def test_changes_of_groups(self):
        def deletion(number):
            self.direct(f"group set g{number} --cap 10Mbps")
            return f"group delete g{number}"

        for make_command in (lambda n: f"group set acme --cap {n}Mbps",
                             lambda n: f"member add acme 10.1.{n >> 8}.{n & 255}",
                             lambda n: f"ceiling set acme 10.0.0.1 --cap {n}Mbps", deletion):
            self.fail_each_step(make_command)

    def test_changes_of_members_and_their_rates(self):
        def after(first, command):
            def make_command(number):
                address = f"10.2.{number >> 8}.{number & 255}"
                self.direct(first.format(address))
                return command.format(address)
            return make_command

        self.direct("group set other --cap 100Gbps --members 10.3.0.1")
        for make_command in (after("member add other {}", "member remove other {}"),
                             after("member add other {}", "member move acme {}"),
                             after("ceiling set other 10.3.0.1 --cap 1Gbps", "ceiling remove other 10.3.0.1"),
                             after("minimum set other 10.3.0.1 --rate 1Mbps",
                                   "minimum remove other 10.3.0.1"),
                             lambda n: f"minimum set other 10.3.0.1 --rate {n}Mbps"):
            self.fail_each_step(make_command)

    def write_groups(self, number):
        (self.folder / "groups.csv").write_text(f"{HEADER}acme,strict,{number}Mbps,10Mbps,10.0.0.0/16\n")
        return "import groups.csv"

    def test_imports_and_restores(self):
        def restore(number):
            self.direct("backup backup")
            self.direct(f"group set acme --cap {number}Mbps")
            return "restore backup --discard-later-changes"

        for make_command in (self.write_groups,
                             lambda n: self.write_groups(n) + " --replace --allow-mass-delete", restore):
            self.fail_each_step(make_command)

    def test_an_import_that_cannot_show_its_progress(self):
        Relay.delay = 1.5
        self.addCleanup(setattr, Relay, "delay", 0)
        self.assertEqual(self.judge(self.write_groups, full=["stderr"]).returncode, 0)

    def test_changes_of_the_region(self):
        def policy(_):
            return "outage-policy " + ("even-shares" if "is stop" in self.direct("outage-policy") else "stop")

        def cordon(_):
            verb = "uncordon" if self.state()[-1][0][0] == "cordoned" else "cordon"
            return f"fleet {verb} s0 --wait-timeout 0"

        for make_command in (policy, cordon, lambda n: f"fleet zone z{n} s1",
                             lambda n: f"fleet limits --max-servers {n} --wait-timeout 0"):
            self.fail_each_step(make_command)

    def set_presence(self, node, present):
        """Of a node that never runs."""
        def is_so():
            status = json.loads(self.direct("status --json"))
            state = {each["id"]: each["state"] for each in status["servers"] + status["allocators"]}.get(node)
            if state in (("joining", "active") if present else (None,)):
                return True
            step = ["remove", node, "--powered-off"] if state else ["add", node, self.nowhere]
            subprocess.run([program, "fleet", *step, "--wait-timeout", "0", "--dir", "region"],
                           cwd=self.folder, check=False, capture_output=True)
            return False

        deadline = time.monotonic() + 60
        while not is_so():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)

    def test_changes_of_the_fleet(self):
        def with_presence(node, present, command):
            self.addCleanup(self.set_presence, node, False)
            return lambda _: self.set_presence(node, present) or f"fleet {command} --wait-timeout 0"

        self.fail_each_step(with_presence("a1", False, f"replace a0 a1 {self.nowhere}"))
        for node in "a1", "s3":
            self.fail_each_step(with_presence(node, False, f"add {node} {self.nowhere}"))
            self.fail_each_step(with_presence(node, True, f"remove {node}"))

    def test_an_addition_that_is_called_off(self):
        words = [program, "fleet", "add", "a1", self.nowhere, "--wait-timeout", "20", "--dir", "region"]
        with subprocess.Popen(words, cwd=self.folder, stdout=subprocess.PIPE, text=True) as waiting:
            self.assertIn("Saved", waiting.stdout.readline())
            self.direct("fleet remove a1")
            self.assertEqual(waiting.wait(), 1)

    def test_a_copied_refusal_from_a_gateway_that_drops_headers(self):
        self.assertEqual(self.relayed("group delete brief").returncode, 1)
        self.direct("group set brief --cap 10Mbps")
        Relay.refusal = Relay.last_answer
        self.addCleanup(setattr, Relay, "refusal", None)
        self.assertEqual(self.relayed("group delete brief").returncode, 3)

    def test_decisions(self):
        for command in "upgrade finish", "foreign-usage adopt 7", "foreign-usage discard 7":
            self.fail_each_step(lambda _, command=command: command)

    def test_tokens(self):
        for full in [], ["stdout"], ["stderr"], ["stdout", "stderr"]:
            added = self.judge(lambda _: "token add tokens second write", full=full)
            self.assertEqual(added.returncode, 4 if "stdout" in full else 0)
            self.assertEqual(self.judge(lambda _: "token remove tokens second", full=full).returncode, 0)

    def test_a_token_with_too_few_descriptors(self):
        for limit in range(4, 9):
            file = self.folder / f"tokens{limit}"
            words = ["prlimit", f"--nofile={limit}", program, "token", "add", file, "a", "read"]
            done = subprocess.run(words, check=False, capture_output=True)
            self.assertEqual(done.returncode in (0, 4), file.exists(), done.stderr)

    def test_limits_that_are_called_off(self):
        limit = json.loads(self.direct("status --json"))["max_servers"]
        self.direct(f"fleet limits --max-servers {limit}")
        self.direct("cluster fault pause s2")
        self.addCleanup(self.direct, "cluster fault resume s2")
        words = [program, "fleet", "limits", "--max-servers", str(limit + 1), "--dir", "region"]
        with subprocess.Popen(words, cwd=self.folder, stdout=subprocess.PIPE, text=True) as waiting:
            self.assertIn("Saved", waiting.stdout.readline())
            self.direct(f"fleet limits --max-servers {limit}")
            self.assertEqual(waiting.wait(), 1)

    def test_one_import_after_another_never_finds_the_allocator_busy(self):
        connection = http.client.HTTPConnection(Relay.allocator)
        self.addCleanup(connection.close)
        for _ in range(60):
            connection.request("POST", "/v1/import?dry_run=true", f"{HEADER}g,strict,10Mbps,10Mbps,\n",
                               {"authorization": "Bearer " + (self.folder / "token").read_text()})
            with connection.getresponse() as answer:
                self.assertEqual(answer.status, 200, answer.read())


if __name__ == "__main__":
    program = pathlib.Path(sys.argv.pop(1)).resolve()
    unittest.main()
