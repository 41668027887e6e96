"""An attached server's standby takes over from a process that dies or stands still.

Usage: test_attach_standby.py TIDEGATE_PROGRAM [TEST]
"""
import contextlib
import os
import pathlib
import signal
import socket
import sys
import threading
import time
import unittest

from attached_router import MEMBERS, PINS, AttachedRouter, processes_at, skip_without_bpf
from flows import CAP, STRICT, Flow, fullest_second
from host import floor
from network import enter_own_namespaces, eventually, run
from router_test import WAIT_ALL, RouterTest
from test_attach_handover import longest_gap
from test_attach_xdp import DEVICES, as_on_a_wire, forwarded_by_kernel

# Far below the second that a start waits. time_restart.py and the second checker hold the real bounds.
LONGEST_GAP = 0.3


class Standby(RouterTest):
    def setUp(self):
        self.lay(cap=None)
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set shop --cap 10Gbps --members {MEMBERS[1]} --wait")

    @contextlib.contextmanager
    def probing(self):
        """As a routing daemon does, but much more often."""
        answers, done = [], threading.Event()

        def probe():
            while not done.wait(0.005):
                answers.append(self.router.ask("readyz")[0])
        prober = threading.Thread(target=probe)
        prober.start()
        try:
            yield answers
        finally:
            done.set()
            prober.join()

    def strike(self, number):
        server, standby = self.router.await_standby()
        os.kill(server, number)
        self.await_takeover(standby)

    def await_takeover(self, standby):
        eventually(lambda: f"process {standby} serves" in self.router.ask("standbyz")[1])

    def test_keeps_the_traffic_the_cap_the_routes_and_the_bill(self):
        self.router.await_standby()
        time.sleep(2)  # Until the gap of the start has closed.
        gap = self.gap_seconds()
        with (Flow(MEMBERS[0], 2 * CAP) as full, Flow(MEMBERS[1], CAP, inwards=True) as roomy,
              self.probing() as answers):
            time.sleep(1.2)
            for number in signal.SIGKILL, signal.SIGSTOP, signal.SIGABRT:
                self.strike(number)
            self.router.await_standby()
            self.router.replace_server()
            time.sleep(1.2)
        self.expect_full_cap(full)
        self.expect_bill("egress", full)
        self.expect_bill("ingress", roomy, group="shop")
        self.assertEqual(self.gap_seconds(), gap)
        with floor(self):
            self.assertNotIn(503, answers)
            self.assertLess(max(longest_gap(full), longest_gap(roomy)), LONGEST_GAP)

    def test_takes_over_in_the_driver(self):
        for host in "customer", "internet":
            as_on_a_wire(host)
        for device in "all", *DEVICES:
            run(f"sysctl -w net.ipv4.conf.{device}.rp_filter=0", "router")
        self.router.write_region(["lan0"], xdp=DEVICES)
        self.router.replace_server()

        def is_in_driver():
            by_kernel, arrived = forwarded_by_kernel(), len(roomy.times)
            time.sleep(0.2)
            return forwarded_by_kernel() - by_kernel < (len(roomy.times) - arrived) / 2
        with Flow(MEMBERS[1], CAP) as roomy:
            eventually(is_in_driver)
            self.strike(signal.SIGSTOP)
            eventually(is_in_driver)
        self.expect_bill("egress", roomy, group="shop")

    def test_takes_over_from_a_control_thread_that_hangs(self):
        server, standby = self.router.await_standby()
        with Flow(MEMBERS[0], 2 * CAP) as full:
            time.sleep(1.2)
            with self.thread_paused("tidegate", process=server):
                self.await_takeover(standby)
            os.waitpid(server, WAIT_ALL)  # Its tracer sees it end first.
            time.sleep(1.2)
        self.expect_full_cap(full)
        self.expect_bill("egress", full)

    def test_takes_over_from_a_thread_for_packets_that_hangs(self):
        server, standby = self.router.await_standby()
        with Flow(MEMBERS[0], 2 * CAP) as full:
            with self.thread_paused("packets", process=server):
                self.await_takeover(standby)
                for thread in pathlib.Path(f"/proc/{server}/task").iterdir():  # Its tracer must see it end.
                    with contextlib.suppress(ChildProcessError):
                        os.waitpid(int(thread.name), WAIT_ALL)
            since = time.time()
            time.sleep(1.5)
        self.expect_full_cap(full, since=since)
        self.assertLessEqual(fullest_second(full), STRICT * CAP)

    def test_takes_over_from_a_health_port_that_hangs(self):
        server, standby = self.router.await_standby()
        threads = list(pathlib.Path(f"/proc/{server}/task").iterdir())
        with Flow(MEMBERS[0], 2 * CAP) as full:
            with self.thread_paused("http", process=server):
                eventually(lambda: sum(thread.exists() for thread in threads) <= 2)  # It and the main one.
                self.await_takeover(standby)
                for thread in threads:  # Its tracer must see it end.
                    with contextlib.suppress(ChildProcessError):
                        os.waitpid(int(thread.name), WAIT_ALL)
        self.assertLessEqual(fullest_second(full), STRICT * CAP)

    def test_without_one_such_a_server_is_unready_until_that_thread_wakes(self):
        self.router.write_region(["lan0"], standby=False)
        self.router.replace_server()
        with self.thread_paused("packets"):
            eventually(lambda: self.router.ask("readyz") == (503, "a thread that carries packets hangs\n"))
        eventually(self.router.is_leased)

    def test_follows_changes_and_keeps_an_override_and_needs_no_file(self):
        self.router.await_standby()
        self.router.tidegate("group set acme --cap 10Mbps --wait")
        self.router.override("even-shares")
        for name in "region.json", "cluster.key":
            (self.router.folder / name).rename(self.router.folder / f"{name}.gone")
        self.strike(signal.SIGKILL)
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1.5)
        self.expect_full_cap(flow, cap=CAP / 2)
        self.assertIn("even-shares", self.router.ask("metrics")[1] + self.router.tidegate("status --json"))

    def test_known_issue_takes_over_without_allocators_but_waits_as_at_a_start(self):
        before = self.router.await_standby()
        self.router.nodes["a0"].send_signal(signal.SIGSTOP)
        eventually(lambda: self.router.ask("readyz") == (200, "headless\n"))
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1)
            for number in signal.SIGSTOP, signal.SIGCONT:  # It is better left alive.
                os.kill(before[0], number)
                time.sleep(0.1)
            self.assertEqual(self.router.await_standby(), before)
            self.strike(signal.SIGKILL)
            since = time.time()
            eventually(lambda: fullest_second(flow, since=since) > 0.8 * CAP)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)
        self.assertGreater(longest_gap(flow), LONGEST_GAP, "the known issue has gone")

    def test_stays_put_while_the_whole_server_is_paused_again_and_again(self):
        before = self.router.await_standby()
        for pause in [0.003, 0.02, 0.15] * 5 + [1]:
            for number in signal.SIGSTOP, signal.SIGCONT:
                os.killpg(self.router.nodes["s0"].pid, number)
                time.sleep(pause)
        self.assertEqual(self.router.await_standby(), before)

    def test_a_standby_is_replaced_and_leaves_nothing_at_a_stop(self):
        server, standby = self.router.await_standby()
        pins = len(list(PINS.iterdir()))
        os.kill(standby, signal.SIGSTOP)
        self.assertEqual(self.router.await_standby(other_than=standby)[0], server)
        self.assertEqual(len(list(PINS.iterdir())), pins)
        self.strike(signal.SIGKILL)
        self.router.await_standby()
        self.router.nodes["s0"].terminate()
        self.assertEqual(self.router.nodes["s0"].wait(30), 0)
        self.assertNotIn("tg-", run("ip link", "router"))
        run(self.router.node_command("detach"))

    def test_a_stopped_one_is_woken_when_the_server_dies(self):
        server, standby = self.router.await_standby()
        os.kill(standby, signal.SIGSTOP)
        os.kill(server, signal.SIGKILL)
        self.await_takeover(standby)
        eventually(self.router.is_leased)

    def kill_while_a_standby_loads(self):
        server, standby = self.router.await_standby()
        children = pathlib.Path("/proc/{0}/task/{0}/children".format(self.router.nodes["s0"].pid))
        os.kill(standby, signal.SIGKILL)
        eventually(lambda: set(children.read_text().split()) - {str(server), str(standby)})
        time.sleep(0.3)
        os.kill(server, signal.SIGKILL)
        eventually(lambda: processes_at("10.0.0.2:7480")[0] not in (0, server))

    def test_one_that_is_still_loading_starts_in_place_of_a_dead_server(self):
        self.kill_while_a_standby_loads()
        self.router.await_standby()
        eventually(self.router.is_leased)

    def test_one_without_the_table_passes_nothing_blocked_under_an_override(self):
        self.router.tidegate("group set acme --cap blocked --wait")
        self.router.nodes["a0"].send_signal(signal.SIGSTOP)
        self.router.override("forward-all")
        with Flow(MEMBERS[0], CAP) as flow:
            self.kill_while_a_standby_loads()
            time.sleep(2)
        self.assertEqual(len(flow.times), 0)

    def test_a_reload_takes_over_from_a_server_that_stops_while_it_loads(self):
        server, standby = self.router.await_standby()
        old = self.router.nodes["s0"]
        self.router.spawn_server()
        eventually(lambda: not os.path.exists(f"/proc/{standby}"))
        os.kill(server, signal.SIGSTOP)
        old.wait(30)
        eventually(self.router.is_leased)

    def test_outlives_its_main_process_and_feeds_the_watchdog(self):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
            systemd.bind(str(self.router.folder / "notify"))
            systemd.settimeout(10)
            self.router.environment["NOTIFY_SOCKET"] = systemd.getsockname()
            self.router.await_standby()
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
            self.strike(signal.SIGKILL)
            eventually(self.router.is_leased)
            self.router.start_server()
            eventually(lambda: systemd.recv(100).startswith(b"MAINPID="))
            self.assertEqual(systemd.recv(100), b"WATCHDOG=1")
        self.router.await_standby()
        self.router.nodes["s0"].send_signal(signal.SIGABRT)  # As the watchdog does.
        self.assertEqual(self.router.nodes["s0"].wait(30), 128 + signal.SIGKILL)
        self.assertNotIn("tg-", run("ip link", "router"))


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    AttachedRouter.has_standby = True
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
