"""An attached server, judged by the packets that come out of its router.

Usage: test_attach.py TIDEGATE_PROGRAM NO_TCX_LIBRARY [TEST]
"""
import bisect
import ctypes
import itertools
import json
import multiprocessing
import os
import pathlib
import random
import re
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest

from attached_router import (GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, AttachedRouter, lay_lan, put_in_front,
                             skip_without_bpf)
from network import enter_own_namespaces, eventually, made_on, run, words_for

SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
IP_TRANSPARENT = 19
ETH_P_ALL = 3
UDP_SEGMENT = 103
LENGTH = 1400  # Of each IP packet.
CAP = 20e6
STRICT = 1.01


def socket_on(host, address, kind, port=0):
    made = made_on(host, lambda: socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, kind))
    made.setsockopt(socket.SOL_IP, IP_TRANSPARENT, 1)
    made.bind((address, port))
    return made


def socket_pair(member, inwards, kind):
    """The sender's and the receiver's."""
    ends = [socket_on("customer", member, kind), socket_on("internet", OUTSIDE[":" in member], kind)]
    return ends[::-1] if inwards else ends


class Flow:
    """Numbered UDP packets from or to a member, and the kernel's time of each arrival."""

    def __init__(self, member, bits_per_second, inwards=False, ecn=False, sockets=None):
        self.sender, self.receiver = sockets or socket_pair(member, inwards, socket.SOCK_DGRAM)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
        self.receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.receiver.settimeout(0.5)
        self.target = self.receiver.getsockname()
        if ecn and ":" in member:
            self.sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_TCLASS, 2)
            self.receiver.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVTCLASS, 1)
        elif ecn:
            self.sender.setsockopt(socket.SOL_IP, socket.IP_TOS, 2)
            self.receiver.setsockopt(socket.SOL_IP, socket.IP_RECVTOS, 1)
        self.padding = bytes(LENGTH - (48 if ":" in member else 28) - 8)
        self.gap = 8 * LENGTH / bits_per_second
        self.sent, self.marked, self.times, self.numbers = 0, 0, [], []
        self.running = True
        self.threads = [threading.Thread(target=job) for job in (self.send_all, self.receive_all)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.running = False
        for thread in self.threads:
            thread.join()
        self.sender.close()
        self.receiver.close()

    def send(self, payload):
        self.sender.sendto(payload, self.target)

    def send_all(self):
        due = time.monotonic()
        while self.running:
            due = max(due, time.monotonic() - 0.01) + self.gap
            if (ahead := due - time.monotonic()) > 0:
                time.sleep(ahead)
            self.send(struct.pack("q", self.sent) + self.padding)
            self.sent += 1

    def receive_all(self):
        while True:
            try:
                payload, notes, *_ = self.receiver.recvmsg(8, 128)
            except TimeoutError:
                if self.running:
                    continue
                return
            seconds, nanoseconds = struct.unpack("qq", notes[0][2])
            self.times.append(seconds + nanoseconds / 1e9)
            self.numbers.append(struct.unpack("q", payload)[0])
            self.marked += len(notes) > 1 and notes[1][2][0] & 3 == 3


class TaggedFlow(Flow):
    """From the customer, with two tags of VLAN 0, which a router takes off without a VLAN device."""

    def __init__(self, bits_per_second):
        super().__init__(MEMBERS[0], bits_per_second)
        self.sender.close()
        self.sender = made_on("customer", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        self.sender.bind(("eth0", 0))
        router = json.loads(run("ip -json link show lan0", "router"))[0]["address"].replace(":", "")
        ip = bytearray(struct.pack("!HHIBBH4s4s", 0x4500, LENGTH, 0, 64, socket.IPPROTO_UDP, 0,
                                   socket.inet_aton(MEMBERS[0]), socket.inet_aton(OUTSIDE[0])))
        struct.pack_into("!H", ip, 10, -int.from_bytes(ip, "big") % 0xffff)
        udp = struct.pack("!HHHH", 9, self.receiver.getsockname()[1], LENGTH - 20, 0)
        self.headers = bytes.fromhex(router + "020000000001 88a80000 81000000 0800") + ip + udp

    def send(self, payload):
        self.sender.send(self.headers + payload)


class OffloadedFlow(Flow):
    """Reaches the router in large packets, each of which stands for many segments."""
    SEGMENTS = 44

    def __init__(self, member, bits_per_second):
        super().__init__(member, bits_per_second / self.SEGMENTS)
        self.sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 8 + len(self.padding))

    def send(self, payload):
        super().send(payload * self.SEGMENTS)


class Flood(Flow):
    """Dense enough for a full cap to keep its lane. Two processes send it, so two cores spend from that."""

    def __init__(self, member):
        super().__init__(member, 30_000 * 8 * LENGTH)
        self.threads = self.threads[1:]
        self.senders = [multiprocessing.Process(target=self.send_all) for _ in range(2)]

    def __enter__(self):
        for sender in self.senders:
            sender.start()
        return super().__enter__()

    def __exit__(self, *_):
        for sender in self.senders:
            sender.kill()
            sender.join()
        super().__exit__()
        self.numbers.clear()  # Each sender has its own order.


def fullest_second(*flows, since=0.0):
    """In bits."""
    times = sorted(at for flow in flows for at in flow.times if at >= since)
    return 8 * LENGTH * max((bisect.bisect(times, at + 1) - i for i, at in enumerate(times)), default=0)


def answers(host, address):
    ping = words_for(f"ping -c 1 -W 1 {address}", host)
    return subprocess.run(ping, capture_output=True).returncode == 0


class RouterTest(unittest.TestCase):
    program = None  # The path of tidegate.

    def lay(self, cap="20Mbps", environment=None):
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        self.router = AttachedRouter(self.program, pathlib.Path(scratch.name), environment)
        self.addCleanup(self.router.close)
        if cap:
            self.router.start_server()
            self.router.tidegate(f"group set acme --cap {cap} --members 100.64.0.2/31 2001:db8:1::/64 --wait")

    def billed(self, direction, group="acme"):
        return json.loads(self.router.tidegate(f"usage {group} --from 1h --json"))[direction]["bytes"]

    def pause_server(self, seconds):
        self.router.nodes["s0"].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.router.nodes["s0"].send_signal(signal.SIGCONT)

    def kernel_decides(self, flow):
        handed_over, arrived = self.router.handed_over(), len(flow.times)
        time.sleep(0.2)
        return self.router.handed_over() - handed_over < (len(flow.times) - arrived) / 2

    def expect_bill(self, direction, *flows):
        arrived = LENGTH * sum(len(flow.times) for flow in flows)
        eventually(lambda: self.billed(direction) >= arrived, 20)
        self.assertEqual(self.billed(direction), arrived)

    def expect_full_cap(self, *flows, cap=CAP, since=0.0):
        self.assertLessEqual(fullest_second(*flows, since=since), STRICT * cap)
        self.assertGreater(fullest_second(*flows, since=since), 0.8 * cap)
        for flow in flows:
            self.assertTrue(flow.numbers == sorted(flow.numbers), "packets have been overtaken")


class Attached(RouterTest):
    def test_caps_marks_and_bills_both_families_in_both_directions(self):
        self.lay()
        for direction, inwards in (("egress", False), ("ingress", True)):
            with Flow(MEMBERS[0], CAP, inwards, True) as ipv4, Flow(MEMBERS[1], CAP, inwards, True) as ipv6:
                time.sleep(2.5)
            self.expect_full_cap(ipv4, ipv6)
            self.expect_bill(direction, ipv4, ipv6)
            self.assertGreater(min(ipv4.marked, ipv6.marked), 0)

    def test_polices_tagged_frames(self):
        self.lay()
        with TaggedFlow(2 * CAP) as flow:
            time.sleep(2.5)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)

    def test_polices_the_fragments_that_its_firewall_makes_anew(self):
        self.lay()
        run(["nft", "table inet own { chain through { type filter hook forward priority 0; "
             "ct state new accept; }; }"], "router")
        hop_by_hop = bytes([0, 0, 1, 4, 0, 0, 0, 0])
        size, sent = 3000, 0
        # While somebody captures packets, the kernel cannot reuse the fragments that came in.
        with made_on("router", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW)) as capture:
            capture.bind(("wan0", ETH_P_ALL))
            for source, options in ((OUTSIDE[1], b""), (OUTSIDE[1], hop_by_hop), (GATEWAYS[1], b"")):
                with (socket_on("internet", source, socket.SOCK_DGRAM) as sender,
                      socket_on("customer", MEMBERS[1], socket.SOCK_DGRAM) as receiver):
                    sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_HOPOPTS, options)
                    sender.sendto(bytes(size), receiver.getsockname())
                    receiver.settimeout(10)
                    self.assertEqual(len(receiver.recv(size)), size)
                sent += 8 + size + 3 * (48 + len(options))  # Three fragments.
        eventually(lambda: self.billed("ingress") >= sent, 20)
        self.assertEqual(self.billed("ingress"), sent)

        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(f"ping -c 1 -s {size} {GATEWAYS[1]}", "customer")  # The router's own fragments still pass.

    def transfer(self, member, inwards, size):
        """Sends so many bytes by TCP. Returns the seconds taken."""
        sender, listener = socket_pair(member, inwards, socket.SOCK_STREAM)
        content = random.Random(size).randbytes(size)
        with sender, listener:
            listener.listen()
            sender.settimeout(30)
            sender.connect(listener.getsockname())
            began = time.monotonic()
            threading.Thread(target=sender.sendall, args=(content,)).start()
            with listener.accept()[0] as receiver, receiver.makefile("rb") as reader:
                receiver.settimeout(30)
                self.assertTrue(reader.read(size) == content)
        return time.monotonic() - began

    def test_charges_offloaded_tcp_as_its_segments_behind_nat(self):
        self.lay()
        run(["nft", "table ip nat { chain out { type nat hook postrouting priority 100; "
             "oif wan0 masquerade; }; }"], "router")
        least = 0
        for cap, size in ((20_000_000, 3_000_000), (2_000_000_000, 50_000_000)):
            self.router.tidegate(f"group set acme --cap {cap}bps --wait")
            for member, inwards in zip(MEMBERS, (False, True)):
                self.assertGreater(self.transfer(member, inwards, size), 8 * size / cap - 0.05)
            least += size * 1500 // 1448
        for direction in ("egress", "ingress"):
            eventually(lambda: self.billed(direction) >= least, 20)
            self.assertLess(self.billed(direction), 1.15 * least)

    def expect_cap_whatever_happens_to_the_daemon(self):
        server = self.router.nodes["s0"]
        with Flow(MEMBERS[0], 2 * CAP) as out, Flow(MEMBERS[1], 2 * CAP, inwards=True) as back:
            for pause in (0.03, 0.3, 1.5):
                time.sleep(1)
                self.pause_server(pause)
            eventually(self.router.is_leased)
            time.sleep(1.5)
        for direction, flow in (("egress", out), ("ingress", back)):
            self.expect_full_cap(flow)
            self.expect_bill(direction, flow)

        with Flow(MEMBERS[0], 2 * CAP) as later:
            time.sleep(1)
            server.kill()
            server.wait()
            time.sleep(1.5)
            for gateway, member in zip(GATEWAYS, MEMBERS):
                run("ip neighbour flush all", "customer")
                self.assertTrue(answers("customer", gateway) and answers("router", member))
            self.router.start_server()
            restarted = time.time()
            time.sleep(2)
        self.expect_full_cap(later)
        self.expect_full_cap(later, since=restarted)
        self.assertLessEqual(self.billed("egress"), LENGTH * len(out.times + later.times))

        self.assertIn("stop it first", self.router.run_to_end("detach").stderr)
        self.router.nodes["s0"].terminate()
        self.assertEqual(self.router.nodes["s0"].wait(30), 0)
        self.assertFalse(answers("customer", OUTSIDE[0]))
        self.assertEqual(self.router.run_to_end("detach").returncode, 0)
        self.assertTrue(answers("customer", OUTSIDE[0]))

    def test_keeps_the_cap_at_tcx_whatever_happens_to_the_daemon(self):
        self.lay()
        self.expect_cap_whatever_happens_to_the_daemon()

    def test_keeps_the_cap_at_clsact_whatever_happens_to_the_daemon(self):
        self.lay(environment={"LD_PRELOAD": no_tcx})
        self.assertIn("tidegate_out", run("tc filter show dev lan0 egress", "router"))
        self.expect_cap_whatever_happens_to_the_daemon()

    def test_the_kernel_decides_what_need_not_wait(self):
        self.lay("10Gbps")
        for change in ("group set acme --cap 10Gbps", "group set acme --egress unlimited",
                       "group set acme --cap 10Mbps --shadow", "group delete acme"):
            self.router.tidegate(f"{change} --wait")
            before = self.router.handed_over()
            with Flow(MEMBERS[0], CAP) as ipv4, Flow(MEMBERS[1], CAP) as ipv6:
                time.sleep(1)
            self.assertLess(self.router.handed_over() - before, ipv4.sent / 2, change)
            self.assertGreater(len(ipv4.times + ipv6.times), 0.9 * (ipv4.sent + ipv6.sent), change)
            if "10Gbps" in change:
                self.expect_bill("egress", ipv4, ipv6)

    def test_only_its_own_flow_follows_a_packet_to_the_daemon(self):
        self.lay("10Gbps")
        self.assertTrue(all(answers("customer", address) for address in OUTSIDE))
        for tap in ("tg-s0-whole", "tg-s0-whole1"):
            run(f"tc qdisc add dev {tap} root pfifo limit 0", "router")
        with Flow(MEMBERS[0], CAP / 10):  # From the pause on, some of its packets always count as away.
            self.pause_server(0.1)
            time.sleep(0.5)

            def another_flow_passes():
                with Flow(MEMBERS[1], CAP / 10) as other:
                    time.sleep(0.2)
                return len(other.times) == other.sent
            eventually(another_flow_passes, 20)

    def test_the_kernel_goes_on_while_the_control_thread_is_busy(self):
        self.lay("10Gbps")
        ptrace, control_thread = ctypes.CDLL(None).ptrace, self.router.nodes["s0"].pid
        seize, interrupt, detach = 0x4206, 0x4207, 17

        def goes_on():
            time.sleep(0.3)
            before = self.router.handed_over()
            for verb in (seize, interrupt):
                self.assertEqual(ptrace(verb, control_thread, None, None), 0)
            os.waitpid(control_thread, 0)
            time.sleep(0.05)
            ptrace(detach, control_thread, None, None)
            return self.router.handed_over() - before < 10
        with Flow(MEMBERS[0], CAP):
            eventually(goes_on, 20)

    def test_the_kernel_stops_spending_at_a_cut_and_without_its_daemon(self):
        self.lay("10Gbps")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            time.sleep(0.5)
            self.router.tidegate("group set acme --cap 20Mbps --wait")
            cut = time.time()
            time.sleep(2)
        self.expect_full_cap(flow, since=cut)

        self.router.tidegate("group set acme --cap 10Gbps --wait")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            time.sleep(1.5)
            self.router.nodes["s0"].kill()
            killed = time.time()
            time.sleep(1)
        self.assertGreater(fullest_second(flow), STRICT * CAP)
        self.assertEqual(fullest_second(flow, since=killed + 0.2), 0)

    def test_the_kernel_keeps_a_full_cap_by_itself(self):
        self.lay("100Mbps")
        with Flood(MEMBERS[0]) as flood:
            eventually(lambda: self.kernel_decides(flood))
            time.sleep(1.5)
            self.pause_server(0.3)
            time.sleep(1.5)
        self.expect_full_cap(flood, cap=100e6)
        self.expect_bill("egress", flood)

    def test_the_kernel_spares_a_quiet_address_beside_a_flood(self):
        self.lay("100Mbps")
        with Flood(MEMBERS[0]) as flood:
            eventually(lambda: self.kernel_decides(flood))
            with Flow(MEMBERS[1], 2e6) as quiet:
                eventually(lambda: self.kernel_decides(flood))
                time.sleep(2)
        self.assertGreater(len(quiet.times), 0.95 * quiet.sent)
        self.expect_full_cap(flood, quiet, cap=100e6)

    def test_offloaded_udp_fills_a_large_cap(self):
        self.lay("200Mbps")
        with OffloadedFlow(MEMBERS[0], 600e6) as flow:
            time.sleep(3)
        self.expect_full_cap(flow, cap=200e6)
        self.expect_bill("egress", flow)

    def test_an_offloaded_flood_leaves_room_for_other_groups_on_the_way_to_the_daemon(self):
        self.lay()
        quiet = "100.64.0.9"
        self.router.tidegate(f"group set quiet --cap 20Mbps --members {quiet} --wait")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        sender, receiver = socket_pair(quiet, False, socket.SOCK_DGRAM)
        with sender, receiver, socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM) as flooder:
            flooder.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 100)
            # A paused daemon stands for one that is too slow. The flood has more segments than a TAP holds.
            self.router.nodes["s0"].send_signal(signal.SIGSTOP)
            time.sleep(0.03)
            for _ in range(1000):
                flooder.sendto(bytes(6000), (OUTSIDE[0], 9))
            sender.sendto(b"quiet", receiver.getsockname())
            self.router.nodes["s0"].send_signal(signal.SIGCONT)
            receiver.settimeout(10)
            self.assertEqual(receiver.recv(100), b"quiet")

    def test_caps_what_a_program_in_front_of_its_own_accepts(self):
        self.lay()
        put_in_front("ingress")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)

    def test_a_ceiling_binds_only_its_address(self):
        self.lay("10Gbps")
        self.router.tidegate(f"ceiling set acme {NEIGHBOUR} --cap 20Mbps --wait")
        with Flow(NEIGHBOUR, 2 * CAP) as bound, Flow(MEMBERS[0], 2 * CAP) as free:
            time.sleep(2.5)
        self.expect_full_cap(bound)
        self.assertGreater(fullest_second(free), STRICT * CAP)
        self.expect_bill("egress", bound, free)

    def test_the_kernel_finds_the_members_of_an_imported_table(self):
        self.lay("10Gbps")
        dice = random.Random(36)
        tables = {"dense": [f"100.65.{i >> 8}.{i & 255}" for i in dice.sample(range(1 << 16), 20_000)],
                  "sparse": [f"100.{70 + i % 50}.{i // 50}.9" for i in range(5_000)],
                  "blocks": [f"100.66.{i}.0/{24 + i % 8}" for i in range(200)],
                  "six": [f"2001:db8:{i + 16:x}::/{(48, 56, 64, 127, 128)[i % 5]}" for i in range(900)]}
        rows = (f"{name},strict,unlimited,unlimited,{' '.join(members)}\n"
                for name, members in tables.items())
        file = self.router.folder / "groups.csv"
        file.write_text("".join(itertools.chain(["name,mode,ingress_cap,egress_cap,members\n"], rows)))
        self.router.tidegate(f"import {file} --wait")
        before = self.router.handed_over()
        for members in tables.values():
            for address in (member.partition("/")[0] for member in dice.sample(members, 200)):
                with socket_on("customer", address, socket.SOCK_DGRAM) as sender:
                    sender.sendto(bytes(52 if ":" in address else 72), (OUTSIDE[":" in address], 9))
        self.assertLess(self.router.handed_over() - before, 50)
        for name in tables:
            eventually(lambda: self.billed("egress", name) == 200 * 100, 20)

    def test_a_packet_that_has_waited_keeps_its_mark_device_and_priority(self):
        self.lay()
        run(["nft", "table inet own { chain through { type filter hook forward priority 0; policy drop; "
             "iif lan0 meta mark 0 accept; iif wan0 meta priority set 1:2 accept; }; }"], "router")
        run("tc qdisc add dev lan0 root handle 1: htb default 1", "router")
        for number, rate in ((1, "1mbit"), (2, "10gbit")):
            run(f"tc class add dev lan0 parent 1: classid 1:{number} htb rate {rate} burst 1m", "router")
        with Flow(MEMBERS[0], 2 * CAP) as out, Flow(MEMBERS[0], 2 * CAP, inwards=True) as back:
            time.sleep(2)
        self.expect_full_cap(out)
        self.expect_full_cap(back)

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
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        self.assertTrue(answers("customer", "192.0.2.1"))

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
                              ("wan0", "wan0: replace its `ingress` qdisc")):
            self.router.write_region(["lan0", device])
            self.assertIn(cause, self.router.run_to_end("server").stderr)
            self.assertTrue(answers("customer", OUTSIDE[0]))
        self.router.wrapper = ["setpriv", "--bounding-set", "-all"]
        self.assertIn("takes root", self.router.run_to_end("server").stderr)

    def test_needs_only_the_capabilities_of_its_unit(self):
        self.lay(cap=None)
        unit = (pathlib.Path(__file__).parents[2] / "packaging/tidegate-attached@.service").read_text()
        granted = re.search("^CapabilityBoundingSet=(.*)", unit, re.MULTILINE)[1].split()
        self.assertNotIn("CAP_SYS_ADMIN", granted)
        self.router.wrapper = ["setpriv", "--bounding-set", "-all" + "".join(
            ",+" + name.removeprefix("CAP_").lower() for name in granted)]
        self.assertIn("BPF file system", self.router.run_to_end("server").stderr)
        pins = pathlib.Path("/run/tidegate/bpf")
        pins.mkdir(parents=True)
        run(f"mount -t bpf bpf {pins}")
        self.addCleanup(run, f"umount {pins}")

        with socket_on("router", "10.0.0.2", socket.SOCK_STREAM, port=7400) as in_the_way:
            in_the_way.listen()
            left = set()
            for _ in range(2):
                self.assertIn("in use", self.router.run_to_end("server").stderr)
                left.add(len(list(pins.glob("*-*"))))
            self.assertEqual(len(left), 1, "failed starts leave more and more behind")

        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 20Mbps --members {MEMBERS[0]} --wait")
        pinned = len(list(pins.glob("*-*")))
        self.router.nodes["s0"].kill()
        self.router.nodes["s0"].wait()
        self.router.start_server()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1.5)
        self.expect_full_cap(flow)
        self.assertEqual(len(list(pins.glob("*-*"))), pinned)
        self.router.nodes["s0"].terminate()
        self.router.nodes["s0"].wait(30)
        run(self.router.node_command("detach"))
        self.assertTrue(answers("customer", OUTSIDE[0]))
        self.assertEqual(list(pins.glob("*-*")), [])


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program, no_tcx = sys.argv.pop(1), sys.argv.pop(1)
    unittest.main()
