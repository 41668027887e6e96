"""Control paths that pass only some messages, and nodes that return to a region which has changed.

Usage: test_control_paths.py TIDEGATE_PROGRAM [TEST]
"""
import concurrent.futures
import ctypes
import fcntl
import json
import os
import random
import signal
import subprocess
import time

from network import eventually, run
from operated_region import (ALLOCATORS, CONTROL_PORT, DESTINATIONS, SOUND, OperatedRegion, host_of, main)

# The body of a frame begins after UDP's header and two bytes of its own.
SLICE_MESSAGES = f"udp dport {CONTROL_PORT} @th,80,8 0x12"


class ControlPaths(OperatedRegion):
    def expect_changes_and_a_table_to_reach_s0(self):
        draw = random.Random(1)
        members = " ".join(f"2001:db8:{i:x}:{draw.getrandbits(16):x}::1" for i in range(3000))
        self.tidegate(f"group set big --cap blocked --members {DESTINATIONS['free']} {members} --wait")
        self.await_traffic({"capped"})
        self.kill("s0")
        self.start("s0")
        self.await_traffic({"capped"})

    def test_servers_follow_changes_though_a_firewall_drops_their_tcp(self):
        self.drop(f"ip daddr 127.0.2.0/24 tcp dport {CONTROL_PORT}")
        self.expect_changes_and_a_table_to_reach_s0()
        eventually(lambda: "TCP does not reach them: s0 s1 s2" in "".join(self.problems()), 20)
        self.mend()
        self.await_health()

    def test_status_names_a_server_whose_own_tcp_is_dropped(self):
        self.kill("s0")
        self.drop(f"ip daddr 127.0.1.0/24 tcp dport {CONTROL_PORT} tcp flags syn")
        self.start("s0")
        self.await_traffic(SOUND)
        time.sleep(5)
        self.assertIn("does not come by TCP: s0", " ".join(self.problems()))
        self.mend()
        self.await_health()

    def test_or_a_narrow_link_drops_its_long_segments(self):
        self.drop("ip daddr 127.0.2.0/24 meta length > 1280")
        self.expect_changes_and_a_table_to_reach_s0()

    def test_shards_open_without_a_server_whose_messages_about_shares_are_lost(self):
        self.drop(f"ip saddr {host_of('s0')} {SLICE_MESSAGES}")
        self.kill(*ALLOCATORS[1:])
        self.start(*ALLOCATORS[1:])
        eventually(lambda: self.problems() == ["leased but not ready: s0"], 20)
        for node in ALLOCATORS:
            self.restart_in_turn(node)
            eventually(lambda: self.problems() == ["leased but not ready: s0"], 20)
        self.mend()
        self.await_health()

    def test_a_sound_server_is_never_called_silent(self):
        def expect_none_silent():
            for _ in range(25):
                status = json.loads(self.tidegate(f"status --json --endpoint http://{host_of('a0')}:7443"))
                self.assertNotIn("silent", [server["lease"] for server in status["servers"]])
                time.sleep(0.1)
        self.drop(f"ip saddr {host_of('s1')} ip daddr {host_of('a0')}")
        expect_none_silent()
        self.nodes["a0"].send_signal(signal.SIGSTOP)
        time.sleep(1)
        self.nodes["a0"].send_signal(signal.SIGCONT)
        expect_none_silent()

    def test_nodes_go_on_while_the_opening_of_their_key_file_hangs(self):
        os.link(self.folder / "cluster.key", self.folder / "key")
        os.mkfifo(self.folder / "pipe", 0o600)
        (self.folder / "pipe").replace(self.folder / "cluster.key")
        time.sleep(1.5)
        self.await_traffic(SOUND)
        (self.folder / "operator.json").write_text(json.dumps(
            json.loads((self.folder / "region.json").read_text()) | {"key_file": "key"}))
        run([self.program, "override", "clear", "--all", "--config", self.folder / "operator.json"])
        self.stop("a0")
        log = self.folder / "s0.log"
        eventually(lambda: "does not answer" in log.read_text())
        (self.folder / "key").replace(self.folder / "cluster.key")
        eventually(lambda: "loaded 1 cluster key" in log.read_text())

    def test_a_token_is_revoked_after_the_dead_mount_of_its_file_has_been_taken_away(self):
        secrets, libc = self.folder / "secrets", ctypes.CDLL(None)
        secrets.mkdir()
        self.tidegate("token add tokens leaver write")
        (self.folder / "tokens").replace(secrets / "tokens")
        (self.folder / "tokens").symlink_to(secrets / "tokens")
        os.link(secrets / "tokens", self.folder / "mine")
        has_fuse = os.access("/dev/fuse", os.W_OK)
        fuse = self.enterContext(open("/dev/fuse", "r+b", 0)).fileno() if has_fuse else -1
        options = b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fuse
        if libc.mount(b"dead", bytes(secrets), b"fuse", 0, options):
            self.skipTest("this machine has no FUSE")
        try:
            eventually(lambda: "does not answer" in self.attempt("token list --token-file mine").stdout)
        finally:
            lazily = 2
            libc.umount2(bytes(secrets), lazily)
        self.tidegate("token remove tokens leaver")
        self.assertNotIn("leaver", self.tidegate("token list"))

    def test_status_names_a_token_file_that_cannot_be_read(self):
        (self.folder / "tokens").rename(self.folder / "mine")
        self.assertIn("keeps old tokens", self.attempt("status --check --token-file mine").stdout)
        (self.folder / "mine").rename(self.folder / "tokens")
        self.tidegate("status --check")

    def test_a_replacement_that_is_called_off_says_so(self):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            replacing = pool.submit(self.attempt, f"fleet replace a0 a3 {host_of('a3')}:{CONTROL_PORT}")
            eventually(lambda: "a3" in self.attempt("status").stdout)
            self.tidegate("fleet remove a3")
        self.assertEqual(replacing.result().returncode, 1, replacing.result().stdout)
        self.assertTrue(replacing.result().stdout.endswith("has taken the place of this one\n"))

    def test_a_cordon_calls_no_addition_off(self):
        """The command's output is full, so it stands still once it has saved the addition."""
        reader, writer = os.pipe()
        os.write(writer, b" " * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
        words = self.words(f"fleet add s3 {host_of('s3')}:{CONTROL_PORT} --endpoint {self.endpoints} "
                           "--token-file tokens --wait-timeout 20")
        with subprocess.Popen(words, cwd=self.folder, stdout=writer) as adding, open(reader) as output:
            os.close(writer)
            eventually(lambda: self.attempt("fleet cordon s3").returncode == 0)
            self.assertIn("s3 is cordoned", output.read().strip())
        self.assertEqual(adding.returncode, 0)

    def test_a_new_allocator_learns_from_the_others_where_a_server_has_moved(self):
        self.write_file(moved={"s0": "127.0.3.10"})
        self.stop(*self.nodes)
        self.start(*ALLOCATORS, "s1", "s2", "s0")
        self.await_health()
        self.kill("s0")
        self.write_file([*ALLOCATORS, "a3"])
        self.start("a3")
        self.tidegate(f"fleet add a3 {host_of('a3')}:{CONTROL_PORT}")
        self.kill("a0")
        self.write_file([*ALLOCATORS, "a3"], moved={"s0": "127.0.3.10"})
        self.start("s0")
        self.await_traffic(SOUND)

    def test_a_server_returns_when_every_node_that_it_knows_is_gone(self):
        self.drop(f"ip saddr {host_of('s0')}", f"ip daddr {host_of('s0')}")
        allocators = list(ALLOCATORS)
        for old, new in zip(ALLOCATORS, ["a3", "a4", "a5"]):
            allocators.append(new)
            self.write_file(allocators)
            self.start(new)
            self.tidegate(f"fleet replace {old} {new} {host_of(new)}:{CONTROL_PORT}")
            self.kill(old)
            allocators.remove(old)
        self.kill("s1", "s2")
        self.expect_problem("without a lease: s0")
        self.mend()
        self.await_traffic(SOUND, ["s0"])


if __name__ == "__main__":
    main()
