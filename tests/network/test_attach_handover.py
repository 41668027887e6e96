"""A new daemon takes over from a running attached server.

Usage: test_attach_handover.py TIDEGATE_PROGRAM [TEST]

TIDEGATE_CROWD sets the number of "very many groups". The most, 1199999, takes minutes and much memory.
"""
import ctypes
import fcntl
import itertools
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import unittest

from attached_router import BPF_TCX, GATEWAYS, MEMBERS, OUTSIDE, lay_link, skip_without_bpf
from flows import CAP, LENGTH, Flow, answers
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from wiring import bridge_over

START_WAIT = 1.0


def longest_gap(flow, since=0.0):
    """In seconds."""
    return max(later - at for at, later in itertools.pairwise(flow.times) if later > since)


def delete_alone(device):
    """With their namespace, fifty devices would hold the whole machine's lock on devices for seconds."""
    run(f"ip link delete {device}", "router")
    time.sleep(0.1)


class Handover(RouterTest):
    def test_keeps_the_cap_and_the_bill_and_spares_the_wait(self):
        self.lay()
        self.router.tidegate(f"group set acme --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set shop --cap 10Gbps --members {MEMBERS[1]} --wait")
        with Flow(MEMBERS[0], 2 * CAP) as full, Flow(MEMBERS[1], CAP, inwards=True) as roomy:
            for _ in range(3):
                time.sleep(1.2)
                self.router.replace_server()
            time.sleep(1.2)
        self.expect_full_cap(full)
        self.expect_bill("egress", full)
        eventually(lambda: self.billed("ingress", "shop") >= LENGTH * len(roomy.times), 20)
        self.assertEqual(self.billed("ingress", "shop"), LENGTH * len(roomy.times))
        self.assertLess(max(longest_gap(full), longest_gap(roomy)), START_WAIT)

        with Flow(MEMBERS[1], CAP) as flow:
            time.sleep(0.2)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
            self.router.start_server()
            time.sleep(0.3)
        self.assertGreater(longest_gap(flow), START_WAIT, "after a crash, nothing has been handed over")

    def test_many_ports_of_an_attached_bridge_do_not_make_it_stop_for_longer(self):
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        for number in range(50):
            run(f"ip link add p{number} up master br0 type veth peer netns internet", "router")
            self.addCleanup(delete_alone, f"p{number}")
        run("ip link delete wan0", "router")
        lay_link("wan0", "internet", ("198.51.100.1",), OUTSIDE)  # It is now the last device.
        self.router.write_region(["br0"])
        self.start("10Gbps")

        def stop_in_a_reload():
            """Other tests can hold the kernel's lock of all devices for long, so the best of a few counts."""
            with Flow(MEMBERS[0], CAP / 10) as flow:
                eventually(lambda: flow.times)
                self.router.replace_server()
                ready = time.time()
                eventually(lambda: flow.times[-1] > ready)
            return longest_gap(flow)
        self.assertTrue(any(stop_in_a_reload() < START_WAIT for _ in range(4)))

    def test_follows_changes_while_it_loads_its_table(self):
        self.lay("10Gbps")
        self.router.import_crowd(groups=3000)
        old = self.router.nodes["s0"]
        self.router.nodes["s0"] = subprocess.Popen(self.router.node_command("server"))
        self.addCleanup(old.kill)
        for cap in itertools.count(1000):
            self.router.tidegate(f"group set acme --cap {cap}Mbps --wait")
            if old.poll() is not None:
                break
        self.router.tidegate("group set acme --cap 20Mbps --wait")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)

    def test_the_kernel_polices_and_bills_the_last_of_very_many_groups(self):
        self.lay(cap=None)
        self.router.start_server()
        self.router.import_crowd(groups=int(os.environ.get("TIDEGATE_CROWD", 70_000)), size=1)
        self.router.tidegate(f"group set acme --cap 10Gbps --members {MEMBERS[0]} --wait")
        with Flow(MEMBERS[0], CAP) as first:
            eventually(lambda: self.kernel_decides(first))
            self.router.replace_server()
            eventually(lambda: self.kernel_decides(first))
        self.expect_bill("egress", first)
        with Flow(MEMBERS[0], CAP) as last:
            # Well after a sample, so that none is on its way to the disk.
            time.sleep(1 + (0.5 - time.time()) % 1)
            last.running = False
            time.sleep(0.1)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
        self.router.start_server()
        self.expect_bill("egress", first, last)

    def test_a_small_region_takes_no_kernel_memory_for_the_groups_that_it_lacks(self):
        self.lay()
        maps = pathlib.Path(f"/proc/{self.router.nodes['s0'].pid}/maps").read_text()
        spans = re.findall(r"^(\w+)-(\w+) .*bpf-map$", maps, re.MULTILINE)
        megabytes = sum(int(end, 16) - int(start, 16) for start, end in spans) / 1e6
        processors = ctypes.CDLL("libbpf.so.1").libbpf_num_possible_cpus()
        self.assertAlmostEqual(megabytes - 1.57 * processors, 176, delta=7)

    def test_a_successor_that_is_killed_before_its_usage_file_opens_leaves_a_gap(self):
        self.lay("10Gbps")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, lambda *_: None))
        with open(self.router.folder / "disks/s0/telemetry.db") as file, Flow(MEMBERS[0], CAP) as flow:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)  # Opening it to write now waits.
            self.router.start_server()
            eventually(lambda: flow.times)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
        for device in ("control", "lan0", "wan0"):  # As a reboot does, this loses the kernel's counts.
            made_on("router", lambda: ctypes.CDLL("libbpf.so.1").bpf_prog_detach(
                socket.if_nametoindex(device), BPF_TCX["egress"]))
        self.router.start_server()
        eventually(lambda: self.gap_seconds() > before, 20)
        time.sleep(3)  # Seconds that are only late would have been booked by now.
        self.assertGreater(self.gap_seconds(), before)

    def test_traffic_flows_while_the_old_process_waits_for_a_slow_firewall(self):
        self.lay(cap=None)
        slow, waits = self.router.folder / "slow", self.router.folder / "waits"
        (self.router.folder / "nft").write_text(
            f'#!/bin/sh\nif mv {slow} {waits} 2>&-; then while [ -e {waits} ]; do sleep 0.1; done; fi\n'
            f'exec {shutil.which("nft")} "$@"\n')
        (self.router.folder / "nft").chmod(0o755)
        self.router.environment["PATH"] = f"{self.router.folder}:{self.router.environment['PATH']}"
        self.start()
        slow.touch()
        run("nft add table ip own", "router")
        eventually(waits.exists)
        new = self.router.nodes["new"] = subprocess.Popen(self.router.node_command("server"),
                                                          stderr=subprocess.PIPE, text=True)
        self.assertIn("running already", self.enterContext(new.stderr).readline())
        time.sleep(2)
        eventually(lambda: answers("customer", OUTSIDE[0]), 5)
        waits.unlink()
        self.assertEqual(self.router.nodes["s0"].wait(30), 0)

    def test_a_successor_that_fails_or_is_stopped_leaves_the_server_running(self):
        self.lay()
        self.router.write_region(["lan9"])
        self.assertIn("No such device", self.router.run_to_end("server").stderr)
        self.router.write_region(["lan0"])
        self.router.nodes["a0"].send_signal(signal.SIGSTOP)  # So it cannot load a table.
        with subprocess.Popen(self.router.node_command("server"), stderr=subprocess.PIPE, text=True) as new:
            self.assertIn("running already", new.stderr.readline())
            time.sleep(0.3)
            new.terminate()
            self.assertEqual(new.wait(30), 0)
        self.router.nodes["a0"].send_signal(signal.SIGCONT)
        eventually(lambda: answers("customer", OUTSIDE[0]))
        self.assertIsNone(self.router.nodes["s0"].poll())
        self.router.replace_server()

    def test_forwards_through_a_restart_by_systemd_and_ends_with_its_main_process(self):
        self.lay("10Gbps", {"NOTIFY_SOCKET": "@nobody"})

        def end_main_process(number):
            self.router.nodes["s0"].send_signal(number)
            return self.router.nodes["s0"].wait(30)

        def runs(prefix):
            return prefix in run("ip link", "router")
        with Flow(MEMBERS[0], CAP) as flow:
            self.assertEqual(end_main_process(signal.SIGUSR2), 0)
            sent = flow.sent
            eventually(lambda: len(flow.times) > sent + 1000)
            self.router.start_server()
            eventually(lambda: not runs("tg-s0-") and self.router.is_leased())
        self.assertLess(longest_gap(flow), START_WAIT)
        self.expect_bill("egress", flow)
        end_main_process(signal.SIGKILL)
        eventually(lambda: not runs("tg-s0"), 5)

        self.router.start_server()
        self.assertEqual(end_main_process(signal.SIGUSR2), 0)
        eventually(lambda: not runs("tg-s0"))  # No new process comes.

    def test_a_stop_by_systemd_also_stops_a_successor_that_is_loading(self):
        self.lay("10Gbps", {"NOTIFY_SOCKET": "@nobody"})
        with subprocess.Popen(self.router.node_command("server"), env=self.router.environment,
                              stderr=subprocess.PIPE, text=True) as new:
            try:
                self.assertIn("running already", new.stderr.readline())
                self.router.nodes["s0"].terminate()
                self.assertEqual(new.wait(30), 0)
            finally:
                new.kill()

    def test_tells_systemd_of_its_process_and_is_seen_to_run(self):
        self.lay()
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
            systemd.bind(str(self.router.folder / "notify"))
            systemd.settimeout(10)
            self.router.environment["NOTIFY_SOCKET"] = systemd.getsockname()
            self.router.replace_server()
            notice = next(one for one in iter(lambda: systemd.recv(100), b"") if one != b"WATCHDOG=1")
            self.assertEqual(notice.decode(), f"MAINPID={self.router.nodes['s0'].pid}")
        self.assertIn("stop it first", self.router.run_to_end("detach").stderr)
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(self.router.node_command("detach"))


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
