"""A reload that fails, at whichever step, leaves the running server alone.

Usage: test_attach_reload.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]

TIDEGATE_LAST_RELEASE may name the last release's program, which then hands over to this one and back.
"""
import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, PINS, skip_without_bpf, unit_setting
from flows import CAP, Flow, answers, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import bridge_over, nft, tunnel


class Reload(RouterTest):
    def reload(self):
        """As the unit does. The new process keeps its standard error, so that is a file."""
        log = self.router.folder / "reload.log"
        with open(log, "w") as file:
            code = subprocess.run(self.router.node_command(unit_setting("ExecReload")[1]), stderr=file,
                                  env=self.router.environment, timeout=120).returncode
        return code, log.read_text()

    def stop_reloaded_server(self):
        for pid in run("ip netns pids router").split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.SIGKILL)

    def test_reloads_a_slow_server_and_then_again_at_once(self):
        self.lay()
        self.addCleanup(self.stop_reloaded_server)
        server = self.router.nodes["s0"]
        server.send_signal(signal.SIGSTOP)
        threading.Timer(0.3, server.send_signal, [signal.SIGCONT]).start()
        for _ in range(4):
            code, log = self.reload()
            self.assertEqual(code, 0, log)

    def expect_refusal(self, cause, devices=("lan0",), region=None, **settings):
        with self.subTest(cause):
            self.router.write_region(list(devices), **settings)
            file = self.router.folder / "region.json"
            file.write_text(json.dumps({**json.loads(file.read_text()), **(region or {})}))
            pinned = set(PINS.iterdir())
            code, log = self.reload()
            self.assertIn(cause, log)
            self.assertNotEqual(code, 0)
            self.assertIsNone(self.router.nodes["s0"].poll())
            self.assertEqual(set(PINS.iterdir()), pinned)

    def test_the_old_process_on_a_device_is_no_proof_that_the_new_one_can_attach_there(self):
        self.lay("10Gbps", {"LD_PRELOAD": no_tcx})
        self.addCleanup(self.stop_reloaded_server)
        with self.server_paused():
            run("ip link add old up type veth", "router")
            run("tc qdisc add dev old ingress", "router")
        number = re.search(r" id (\d+)", run("tc filter show dev wan0 egress", "router"))[1]
        run(f"tc filter add dev old ingress prio 1 bpf da pinned {PINS}/program-{number}", "router")
        self.expect_refusal("old: replace its `ingress` qdisc", ["lan0", "old"])

    def test_each_mistake_is_found_while_the_old_process_forwards(self):
        self.lay("10Gbps", {"LD_PRELOAD": no_tcx})
        self.addCleanup(self.stop_reloaded_server)
        folder = self.router.folder
        (folder / "other.key").write_text("k" * 64)
        with self.server_paused():
            for device in ("old", "busy", 'a"b'):
                run(["ip", "link", "add", device, "type", "veth"], "router")
            run("tc qdisc add dev old ingress", "router")
            run("tc qdisc add dev busy clsact", "router")
            run("tc filter add dev busy ingress prio 1 protocol ip u32 match u32 0 0", "router")
        eventually(lambda: self.router.is_leased() and answers("customer", OUTSIDE[0]))
        for tool in ("ip", "setpriv"):
            (folder / tool).symlink_to(shutil.which(tool))
        stranger = self.enterContext(socket_on("router", "10.0.0.2", socket.SOCK_STREAM, port=7481))
        stranger.listen()

        with Flow(MEMBERS[0], CAP / 10) as flow:
            self.expect_refusal("no such setting", thraeds=2)
            self.expect_refusal("No such device", ["lan0", "lan9"])
            self.expect_refusal("old: replace its `ingress` qdisc", ["lan0", "old"])
            self.expect_refusal("busy: cannot add a tc filter", ["lan0", "busy"])
            self.expect_refusal("is not the name of a device", ["lan0", 'a"b'])
            self.expect_refusal("nowhere.key", region={"key_file": "nowhere.key"})
            self.expect_refusal("other.key does not match", region={"key_file": "other.key"})
            self.expect_refusal("is not running here", region={"data_dir": "elsewhere"})
            self.expect_refusal("10.0.0.22:7400", control="10.0.0.22:7400")
            self.expect_refusal("nor the roster's", control="10.0.0.2:7401")
            self.expect_refusal("10.0.0.22:7480", health="10.0.0.22:7480")
            self.expect_refusal("10.0.0.2:7481: Address already in use", health="10.0.0.2:7481")
            self.router.environment["PATH"] = str(folder)
            self.expect_refusal("cannot run nft")
        self.assertEqual(len(flow.times), flow.sent)

        self.router.environment["PATH"] = os.environ["PATH"]
        self.router.write_region(["lan0"], health="0.0.0.0:7480")
        self.assertEqual(self.reload()[0], 0)
        self.assertEqual(self.router.nodes["s0"].wait(30), 0)
        eventually(self.router.is_leased)
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_a_device_that_takes_no_program_ends_neither_the_old_process_nor_the_new(self):
        self.lay("10Gbps", {"LD_PRELOAD": no_tcx})
        self.addCleanup(self.stop_reloaded_server)
        with self.server_paused():
            run("ip link add odd type veth", "router")
            run("tc qdisc add dev odd ingress", "router")
        run("ip link set odd up", "router")
        eventually(lambda: not self.router.is_leased())
        self.assertEqual(self.reload()[0], 0)
        eventually(lambda: answers("customer", OUTSIDE[0]))
        run("ip link delete odd", "router")
        eventually(self.router.is_leased)

    def test_a_second_reload_gives_way_to_the_first(self):
        self.lay()
        self.router.nodes["a0"].send_signal(signal.SIGSTOP)  # So the first cannot load a table.
        with subprocess.Popen(self.router.node_command("server"), stderr=subprocess.PIPE, text=True) as first:
            try:
                self.assertIn("running already", first.stderr.readline())
                self.expect_refusal("resource busy")
            finally:
                first.kill()

    def test_a_server_that_forwards_without_a_lease_is_not_replaced(self):
        self.lay()
        self.addCleanup(self.stop_reloaded_server)
        self.router.override("forward-all")
        new = subprocess.Popen(self.router.node_command("server"), stderr=subprocess.PIPE, text=True)
        with new.stderr:
            self.assertIn("running already", new.stderr.readline())
            time.sleep(0.3)  # It has its table, but watches the queues for a second before it takes over.
            new.send_signal(signal.SIGSTOP)
            self.router.nodes["a0"].send_signal(signal.SIGSTOP)
            eventually(lambda: not self.router.is_leased())
            new.send_signal(signal.SIGCONT)
            self.assertNotEqual(new.wait(30), 0)
            self.assertIn("without a lease", new.stderr.read())
        self.assertTrue(answers("customer", OUTSIDE[0]))
        self.router.nodes["a0"].send_signal(signal.SIGCONT)
        eventually(self.router.is_leased)
        self.router.replace_server()

    def test_a_reload_with_no_node_in_reach_fails_too(self):
        self.lay()
        self.router.override("forward-all")
        self.router.nodes["a0"].kill()
        eventually(lambda: not self.router.is_leased())
        self.assertIn("without a lease", self.router.run_to_end("server").stderr)
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_a_server_on_trial_is_replaced_in_an_outage(self):
        self.lay()
        file = self.router.folder / "region.json"
        region = json.loads(file.read_text())
        region["servers"].append({"id": "s1", "control": "10.0.0.1:7401", "health": "10.0.0.1:7481",
                                  "data": "127.0.0.1:4789", "next_hop": "127.0.0.1:4790"})
        file.write_text(json.dumps({**region, "trial": True}))
        self.router.nodes["s1"] = subprocess.Popen(self.router.node_command("server", "s1"))
        self.router.tidegate("fleet add s1 10.0.0.1:7401")
        self.router.replace_server()
        self.router.nodes["a0"].kill()
        eventually(lambda: not self.router.is_leased())
        self.router.nodes["new"] = subprocess.Popen(self.router.node_command("server"))
        self.assertEqual(self.router.nodes["s0"].wait(30), 0)
        eventually(lambda: answers("customer", OUTSIDE[0]), 10)

    def test_no_packet_passes_a_block_as_attach_and_uplinks_take_turns(self):
        """The other devices make each change of programs last."""
        self.lay("blocked")
        for number in range(30):
            run(f"ip link add spare{number} up type bridge", "router")
        with Flow(MEMBERS[0], 5 * CAP) as out, Flow(MEMBERS[0], 5 * CAP, inwards=True) as back:
            for _ in range(2):
                self.router.write_region([], uplinks=["wan0"])
                self.router.replace_server()
                self.router.write_region(["lan0"])
                self.router.replace_server()
        self.assertEqual(out.times + back.times, [])

    @unittest.skipUnless(os.environ.get("TIDEGATE_LAST_RELEASE"), "it takes the last release")
    def test_the_last_release_forwards_for_all_behind_a_bridge_that_it_has_taken_over(self):
        programs = (self.program, str(pathlib.Path(os.environ["TIDEGATE_LAST_RELEASE"]).absolute()))
        self.program = programs[1]
        self.lay(cap=None)
        bridge_over("lan0", GATEWAYS[0])
        self.router.write_region(["br0"])
        self.router.start_server()
        for self.router.program in programs:
            self.router.replace_server()
        eventually(lambda: answers("customer", OUTSIDE[0]), 10)

    @unittest.skipUnless(os.environ.get("TIDEGATE_LAST_RELEASE"), "it takes the last release")
    def test_no_packet_passes_a_block_as_the_two_releases_take_turns_beside_nat_and_a_tunnel(self):
        programs = (self.program, str(pathlib.Path(os.environ["TIDEGATE_LAST_RELEASE"]).absolute()))
        self.program = programs[1]
        self.lay(cap=None)
        inner = tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1 src {inner}", "customer")
        nft("table ip6 front { chain in { type nat hook prerouting priority -100; "
            f"ip6 daddr {GATEWAYS[1]} udp dport > 0 dnat to {OUTSIDE[1]}; }}; }}")
        flows = [Flow(inner, CAP / 2), Flow(inner, CAP / 2, inwards=True), Flow(MEMBERS[1], CAP / 2)]
        flows[2].target = GATEWAYS[1], flows[2].target[1]
        self.start("blocked")
        with flows[0], flows[1], flows[2]:
            for self.router.program in 2 * programs:
                self.router.replace_server()
                self.assertTrue(answers("customer", GATEWAYS[0]))
            self.assertEqual([len(flow.times) for flow in flows], [0, 0, 0])
            self.router.tidegate("group set acme --cap 1Gbps --wait")
            eventually(lambda: all(flow.times for flow in flows), 10)

    @unittest.skipUnless(os.environ.get("TIDEGATE_LAST_RELEASE"), "it takes the last release")
    def test_the_last_release_hands_over_and_takes_over(self):
        programs = (str(pathlib.Path(os.environ["TIDEGATE_LAST_RELEASE"]).absolute()), self.program)
        self.program = programs[0]
        self.lay()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            for self.router.program in programs[::-1] * 2:
                time.sleep(1.2)
                self.router.replace_server()
            replaced = time.time()
            time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_full_cap(flow, since=replaced)
        self.expect_bill("egress", flow)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
