"""How an attached server gets onto its devices, and stays there.

Usage: test_attach_setup.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import contextlib
import ctypes
import os
import re
import socket
import subprocess
import sys
import time
import unittest

from attached_router import (BPF_TCX, GATEWAYS, MEMBERS, OUTSIDE, PACKAGING, PINS, lay_lan, lay_link,
                             mount_pins, put_in_front, skip_without_bpf, tells_namespaces, unit_setting,
                             with_units_capabilities)
from flows import CAP, Flow, answers, socket_on
from network import enter_own_namespaces, eventually, made_on, run
from router_test import RouterTest
from test_attach_tunnels import ends
from wiring import on_router, spare_port, tunnel

NOBODY = 65534


def pins():
    return list(PINS.glob("*-*"))


def count_programs(host, device):
    count = ctypes.c_uint()
    if made_on(host, lambda: ctypes.CDLL("libbpf.so.1").bpf_prog_query(
            socket.if_nametoindex(device), BPF_TCX["egress"], 0, None, None, ctypes.byref(count))) != 0:
        raise unittest.SkipTest("it takes tcx")
    return count.value


def list_rules():
    return sorted(re.sub("comment .*", "", run("nft list ruleset", "router")).splitlines())


class Setup(RouterTest):
    def expect_capped_flow(self):
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1.5)
        self.expect_full_cap(flow)

    def test_caps_what_a_program_in_front_of_its_own_accepts(self):
        self.lay()
        put_in_front("ingress")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)

    def test_follows_new_devices_and_addresses(self):
        self.lay()
        run("ip link delete lan0", "router")
        eventually(lambda: not self.router.is_leased())
        lay_lan()
        eventually(self.router.is_leased)
        run("ip address add 192.0.2.1/32 dev lo", "router")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.stop()
        self.assertTrue(answers("customer", "192.0.2.1"))

    def test_a_blocked_member_reaches_the_routers_local_routes_and_broadcasts(self):
        self.lay(cap=None)
        run("ip route add local 192.0.2.0/24 dev lo", "router")
        run("sysctl -w net.ipv4.icmp_echo_ignore_broadcasts=0", "router")
        self.start("blocked")
        for target in ("192.0.2.77", "-b 100.64.0.255"):
            run(f"ping -c 1 -w 10 {target}", "customer")
        self.assertFalse(answers("customer", OUTSIDE[0]))

    def test_a_device_that_is_taken_off_the_list_passes_only_the_routers_own_packets(self):
        self.lay(cap=None)
        on_router("ip address flush dev lan0", "ip link add guest up type bridge",
                  "ip link add left up master guest type veth peer name right", "ip link set right up",
                  "ip link set lan0 master guest", f"ip address add {GATEWAYS[0]}/24 dev right")
        self.start()
        self.router.write_region([spare_port("lan1")])
        self.router.replace_server()
        self.assertTrue(answers("router", MEMBERS[0]))
        self.assertFalse(answers("customer", OUTSIDE[0]))

    def test_restores_taps_that_are_set_down_or_deleted(self):
        self.lay()
        for damage in ("set tg-s0-cut down", "delete tg-s0-cut"):
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                time.sleep(0.3)
                run(f"ip link {damage}", "router")
                damaged = time.time()
                time.sleep(2.5)
            self.expect_full_cap(flow, since=damaged)

    def test_a_failed_start_names_its_cause_and_attaches_nothing(self):
        self.lay(cap=None, environment={"LD_PRELOAD": no_tcx})
        run("tc qdisc add dev wan0 ingress", "router")
        for device, cause in (("lan9", "lan9: No such device"), ("lo", "not an Ethernet device"),
                              ("wan0", "wan0: replace its `ingress` qdisc"),
                              ("", "wan0: replace its `ingress` qdisc")):
            self.router.write_region([device] if device == "lan9" else ["lan0", *device.split()])
            self.assertIn(cause, self.router.run_to_end("server").stderr)
            self.assertTrue(answers("customer", OUTSIDE[0]))
        self.router.wrapper = ["setpriv", "--bounding-set", "-all"]
        self.assertIn("takes root", self.router.run_to_end("server").stderr)

    def test_known_issue_at_clsact_a_new_device_takes_an_ingress_qdisc(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        run("ip link add wan1 type veth", "router")
        eventually(lambda: "clsact" in run("tc qdisc show dev wan1", "router"), 20)
        with self.assertRaises(AssertionError, msg="the known issue has gone"):
            run("tc qdisc add dev wan1 ingress", "router")
        run("tc filter add dev wan1 ingress u32 match u32 0 0", "router")
        run("ip link set wan1 up", "router")
        self.expect_capped_flow()
        eventually(self.router.is_leased, 20)

    def test_needs_only_the_capabilities_of_its_unit(self):
        self.lay(cap=None)
        self.assertNotIn("CAP_SYS_ADMIN", unit_setting("CapabilityBoundingSet"))
        run(f"umount {PINS}")
        self.assertIn("BPF file system", self.router.run_to_end("server").stderr)
        mount_pins()

        with socket_on("router", "10.0.0.2", socket.SOCK_STREAM, port=7400) as in_the_way:
            in_the_way.listen()
            self.assertIn("in use", self.router.run_to_end("server").stderr)
            self.assertEqual(pins(), [])

        self.start()
        pinned = len(pins())
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        self.router.start_server()
        self.expect_capped_flow()
        self.assertEqual(len(pins()), pinned)
        self.stop()
        run(self.router.node_command("detach"))
        self.assertTrue(answers("customer", OUTSIDE[0]))
        self.assertEqual(pins(), [])

    def test_its_unit_takes_over_from_a_trial_as_root(self):
        for hook, environment in (("tcx", {}), ("clsact", {"LD_PRELOAD": no_tcx})):
            with self.subTest(hook), contextlib.ExitStack() as stack:
                stack.callback(self.doCleanups)
                self.lay(None, environment)
                run(f"umount {PINS}")
                self.router.wrapper = []
                self.start()
                self.stop()
                mount_pins()
                self.router.wrapper = with_units_capabilities()
                self.router.start_server()
                self.expect_capped_flow()
                self.stop()
                self.assertEqual(self.router.run_to_end("detach").returncode, 0)
                self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_the_pins_of_root_go_to_the_units_user(self):
        self.lay(cap=None)
        os.chown(PINS, NOBODY, NOBODY)
        self.router.wrapper = []
        self.router.start_server()
        self.assertEqual({pin.stat().st_uid for pin in pins()}, {NOBODY})

    def test_removing_the_package_opens_the_router_without_any_region_file(self):
        self.lay()
        self.stop()
        self.assertFalse(answers("customer", OUTSIDE[0]))
        path = f"PATH={os.path.dirname(self.program)}:{os.environ['PATH']}"
        for said in ("is detached", "is not attached"):
            self.assertIn(said, run(["env", path, "bash", PACKAGING / "prerm", "remove"], "router"))
            self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_starts_again_though_one_of_its_devices_has_gone(self):
        self.lay(cap=None)
        self.router.write_region(["lan0", spare_port("lan1")])
        self.start()
        run("ip link delete lan1", "router")
        self.stop()
        self.router.nodes["s0"] = subprocess.Popen(self.router.node_command("server"))
        eventually(lambda: answers("customer", OUTSIDE[0]), 20)
        spare_port("lan1")
        eventually(self.router.is_leased, 20)

    def test_soon_puts_back_an_exit_program_that_was_removed(self):
        def wait():
            run("tc qdisc delete dev wan0 clsact", "router")
            start = time.monotonic()
            eventually(lambda: run("tc filter show dev wan0 egress", "router"))
            return time.monotonic() - start
        self.lay(environment={"LD_PRELOAD": no_tcx})
        wait()  # So the next look at all devices is a second away.
        self.assertTrue(any(wait() < 0.3 for _ in range(10)))

    def test_is_not_ready_without_a_link(self):
        self.lay()
        run("ip link set eth0 down", "customer")
        eventually(lambda: not self.router.is_leased(), 20)
        run("ip link set eth0 up", "customer")
        eventually(self.router.is_leased)

    def programs_of_moved_device(self, state):
        self.lay()
        run(f"ip link add guest {state} type veth peer name host", "router")
        run("ip link set host up", "router")
        eventually(lambda: count_programs("router", "host") == 1)
        self.router.replace_server()
        run("ip link set guest netns internet", "router")
        return count_programs("internet", "guest")

    def test_leaves_no_program_on_a_new_device_that_goes_to_a_container(self):
        self.assertEqual(self.programs_of_moved_device("down"), 0)

    def test_known_issue_nor_on_one_that_was_up_before(self):
        self.assertEqual(self.programs_of_moved_device("up"), 1, "if it is 0, the known issue has gone")

    def test_such_a_program_leaves_the_containers_packets_alone(self):
        def move(number):
            run(f"ip link set guest{number} netns internet", "router")
            run(f"ip link set guest{number} up", "internet")
            run(f"ip address add 192.0.{number}.2/24 dev guest{number}", "internet")
            run(f"ip route replace {MEMBERS[0]} via 192.0.{number}.1", "internet")
            eventually(lambda: answers("internet", f"192.0.{number}.1"), 20)

        def passes():
            with Flow(MEMBERS[0], CAP / 10, inwards=True) as flow:
                time.sleep(0.1)
            return bool(flow.times)

        self.lay("blocked")
        for number in 2, 3:
            on_router(f"ip link add guest{number} up type veth peer name host{number}",
                      f"ip address add 192.0.{number}.1/24 dev host{number}", f"ip link set host{number} up")
        eventually(lambda: count_programs("router", "host3") == 1)
        self.router.replace_server()
        move(2)
        eventually(lambda: not passes(), 5)
        self.stop()
        move(3)
        self.assertFalse(passes() and tells_namespaces())
        self.start()
        eventually(passes, 5)


class Barrier(RouterTest):
    def test_a_running_server_mends_whatever_is_done_to_it(self):
        self.lay()
        saved = self.router.folder / "saved.nft"
        saved.write_text("flush ruleset\n" + run("nft list ruleset", "router"))
        lay_link("wan1", "internet", ("203.0.113.1",), ("203.0.113.2",), peer="eth1")
        run("ip route add 203.0.113.2 dev wan1", "router")
        closed = "table inet tidegate { chain barrier { type filter hook forward priority -300; drop; }; }"
        for damage in (["flush ruleset"], ["flush table inet tidegate"], ["flush table bridge tidegate"],
                       ["insert rule inet tidegate barrier drop"], [f"delete table inet tidegate; {closed}"],
                       ["add table inet tidegate { flags dormant; }"], ["--file", saved]):
            with self.subTest(damage):
                eventually(lambda: answers("customer", "203.0.113.2"), 20)
                whole = list_rules()
                run(["nft", *damage], "router")
                eventually(lambda: list_rules() == whole, 20)

    def test_its_command_mends_an_empty_one_and_leaves_a_whole_one(self):
        self.lay()
        self.stop()
        whole = run("nft list ruleset", "router")
        run(self.router.node_command("barrier"))
        self.assertEqual(run("nft list ruleset", "router"), whole)
        run("nft flush table inet tidegate", "router")
        run(self.router.node_command("barrier"))
        self.assertIn("drop", run("nft list table inet tidegate", "router"))

    def test_a_port_that_is_new_while_no_daemon_runs_gets_only_the_machines_packets(self):
        self.lay(cap=None)
        on_router("ip link add br0 up type bridge", "ip address add 192.0.2.1/24 dev br0")
        self.start()
        self.router.nodes["s0"].kill()
        time.sleep(1)  # From then on, packets pay only at their exit.
        on_router("ip link add box up master br0 type veth peer name box netns internet")
        run("ip link set box up", "internet")
        run("ip address add 192.0.2.2/24 dev box", "internet")
        eventually(lambda: answers("router", "192.0.2.2"), 10)
        with Flow(MEMBERS[0], CAP / 10, sockets=ends(MEMBERS[0], "192.0.2.2")) as flow:
            eventually(lambda: flow.sent > 200)
            self.assertEqual(len(flow.times), 0)
            self.router.start_server()
            eventually(lambda: flow.times, 10)

    def test_a_tunnel_over_a_device_that_is_made_anew_forwards_nothing(self):
        self.expect_a_tunnel_to_stay_closed_after(self.stop)

    def test_nor_does_such_a_tunnel_from_a_second_after_a_crash(self):
        def crash():
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
            time.sleep(1.1)
        self.expect_a_tunnel_to_stay_closed_after(crash)

    def expect_a_tunnel_to_stay_closed_after(self, end):
        self.lay(cap=None)
        inner = tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        self.start("blocked")
        end()
        run("ip link delete lan0", "router")
        lay_lan()
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        eventually(lambda: answers("router", inner), 10)
        with Flow(inner, CAP / 10) as upload, Flow(inner, CAP / 10, inwards=True) as download:
            time.sleep(1.5)
        self.assertEqual((len(upload.times), len(download.times)), (0, 0))
        self.router.start_server()
        self.assertFalse(answers("internet", inner))

    def lay_with_a_vrf(self):
        self.lay(cap=None)
        try:
            run("ip link add red up type vrf table 7", "router")
        except AssertionError:
            self.skipTest("it takes VRFs")
        run("sysctl -w net.ipv6.conf.all.keep_addr_on_down=1 net.ipv4.udp_l3mdev_accept=1", "router")

    def make_anew_in_the_vrf_after_a_crash(self):
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        run("ip link delete lan0", "router")
        lay_lan()
        run("ip link set lan0 master red", "router")
        for gateway in GATEWAYS:
            eventually(lambda: answers("customer", gateway))

    def count_uploads(self, member):
        with Flow(member, CAP / 100) as upload:
            time.sleep(1.5)
        return len(upload.times)

    def test_a_device_that_is_made_anew_in_a_vrf_forwards_nothing(self):
        self.lay_with_a_vrf()
        for device in ("lan0", "wan0"):
            run(f"ip link set {device} master red", "router")
        self.start()
        for outside in OUTSIDE:
            eventually(lambda: answers("customer", outside))
        self.make_anew_in_the_vrf_after_a_crash()
        self.assertEqual([self.count_uploads(member) for member in MEMBERS], [0, 0])
        self.router.start_server()
        for outside in OUTSIDE:
            eventually(lambda: answers("customer", outside))

    def test_nor_does_a_tunnel_over_one_in_a_vrf(self):
        self.lay_with_a_vrf()
        inner = tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
        self.start()
        eventually(lambda: answers("customer", "100.64.9.1"))
        run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
        device = run("ip -oneline route get 100.64.9.1", "customer").split()[2]
        run(f"ip neighbour change 100.64.9.1 dev {device} nud permanent", "customer")
        self.make_anew_in_the_vrf_after_a_crash()
        self.assertEqual(self.count_uploads(inner), 0)
        self.router.start_server()
        eventually(lambda: self.count_uploads(inner) > 0)

    def test_no_name_of_a_device_is_taken_for_the_number_of_another(self):
        self.lay(cap=None)
        for device in ("lan0", "wan0"):
            index = made_on("router", lambda: socket.if_nametoindex(device))
            run(f"ip link add name {index} up type veth", "router")
        self.start()
        self.assertTrue(answers("customer", OUTSIDE[0]))


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
