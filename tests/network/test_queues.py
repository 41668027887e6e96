"""Caps and bills hold when a server's own kernel delays or drops what the server has sent.

Usage: test_queues.py TIDEGATE_PROGRAM [TEST...]
"""
import bisect
import contextlib
import ipaddress
import itertools
import json
import os
import pathlib
import random
import re
import socket
import struct
import sys
import tempfile
import time
import unittest
import unittest.mock
from concurrent.futures import ThreadPoolExecutor

from host import floor
from network import ANYCAST, Network, enter_own_namespaces, eventually, health, made_on, run

SIZE = 1250  # So that 10 Mbps is 1,000 packets a second.
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35
SINK_PORT = 4790
KERNEL = [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]]


def lay_data_link():
    """Forwarded traffic leaves s1 by a link of its own, so that faults there spare its lease."""
    run("ip link add far up type veth peer name out netns s1")
    run("ip link set out up", "s1")
    for host, device, last in (None, "far", 1), ("s1", "out", 2):
        run(f"ip address add 10.0.20.{last}/24 dev {device}", host)
        run(f"ip address add fd20::{last}/64 dev {device} nodad", host)


def point_at_sink(server, next_hop, threads=1):
    file = network.folder / "region.json"
    region = json.loads(file.read_text())
    region["servers"][server].update(next_hop=f"{next_hop}:{SINK_PORT}", threads=threads)
    file.write_text(json.dumps(region))
    network.restart(f"s{server}")
    eventually(lambda: health(f"s{server}", "/readyz") is not None)


def fullest_second(times):
    return max(bisect.bisect_left(times, start + 1) - i for i, start in enumerate(times))


class Queues(unittest.TestCase):
    groups = 0
    device = "out"  # That is shaped.

    def start(self, cap, next_hop="10.0.20.1", threads=1):
        point_at_sink(1, next_hop, threads)
        Queues.groups += 1
        self.group = f"g{self.groups}"
        network.tidegate(f"group set {self.group} --cap {cap} --members 100.64.9.{self.groups} --wait")
        self.sink = self.enterContext(socket.socket(socket.AF_INET6, socket.SOCK_DGRAM))
        self.sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        self.sink.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.sink.bind(("::", SINK_PORT))
        self.sink.settimeout(1)
        self.tunnels = made_on("s1", lambda: [self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
                                              for _ in range(64)])
        self.sent = 0

    def offer(self, per_second, seconds):
        """Sends the group's packets to s1 from each tunnel, and returns a future for the end of that."""
        datagram = bytes.fromhex(f"0800000000000100 ffffffffffff 020000000001 0800 4500{SIZE:04x} 00000000"
                                 f"40fd0000 644009{self.groups:02x} 644000fe")

        def send():
            start = time.monotonic()
            for i in range(int(per_second * seconds)):
                if (early := start + i / per_second - time.monotonic()) > 0:
                    time.sleep(early)
                tunnel = self.tunnels[i % len(self.tunnels)]
                tunnel.sendto(datagram + self.sent.to_bytes(SIZE - 20, "little"), (ANYCAST, 4789))
                self.sent += 1

        return self.enterContext(ThreadPoolExecutor(1)).submit(send)

    def arrivals(self):
        times = []
        try:
            while True:
                datagram, stamps, _, _ = self.sink.recvmsg(2000, 64)
                if len(datagram) > SIZE and datagram[6] == 1:  # The network.
                    seconds, nanos = struct.unpack("qq", stamps[0][2])
                    times.append(seconds + nanos / 1e9)
        except TimeoutError:
            return sorted(times)

    def egress(self):
        return json.loads(network.tidegate(f"explain {self.group} --json"))["egress"]

    def check_bill(self, arrived):
        eventually(lambda: self.egress()["offered"]["bytes"] == self.sent * SIZE, patience_s=10)
        self.assertEqual(self.egress()["forwarded"]["bytes"], arrived * SIZE)

    def shape(self, rate, queue, only=""):
        self.addCleanup(run, f"tc qdisc del dev {self.device} root", "s1")
        run(f"tc qdisc add dev {self.device} root handle 1: htb", "s1")
        self.set_rate(rate)
        run(f"tc qdisc add dev {self.device} parent 1:1 {queue}", "s1")
        run(f"tc filter add dev {self.device} parent 1: u32 match ip dport {SINK_PORT} 0xffff {only} "
            "flowid 1:1", "s1")

    def set_rate(self, rate):
        run(f"tc class replace dev {self.device} parent 1: classid 1:1 htb rate {rate} quantum 1500", "s1")

    def check_cap_through(self, spoil, mend, seconds):
        sending = self.offer(2000, seconds + 4)
        time.sleep(1.5)
        spoil()
        time.sleep(seconds)
        mend()
        sending.result()
        times = self.arrivals()
        self.assertLessEqual(fullest_second(times), 1010)
        with floor(self):
            self.assertGreater(sum(at > times[-1] - 1 for at in times), 850)
        self.check_bill(len(times))

    def check_cap_through_a_silent_neighbour(self, forget="flush dev out"):
        def silence():
            run("ip link set far arp off")
            run("ip address del fd20::1/64 dev far")
            run(f"ip neighbour {forget}", "s1")

        def answer():
            run("ip link set far arp on")
            run("ip address add fd20::1/64 dev far nodad")

        self.check_cap_through(silence, answer, 0.7)

    def test_a_next_hop_that_briefly_answers_no_arp_passes_no_cap(self):
        self.start("10Mbps")
        self.check_cap_through_a_silent_neighbour()

    def test_nor_does_a_silent_ipv6_gateway_with_three_threads(self):
        run("ip address add fd21::1/128 dev lo")
        run("ip route add fd21::1 via fd20::1", "s1")
        self.start("10Mbps", next_hop="[fd21::1]", threads=3)
        self.check_cap_through_a_silent_neighbour()

    def test_nor_does_a_slow_queue_that_empties_at_once(self):
        self.start("10Mbps")
        self.shape("1gbit", "pfifo limit 1000")
        self.check_cap_through(lambda: self.set_rate("8mbit"), lambda: self.set_rate("1gbit"), 1.5)

    def check_cap_through_a_class_that_others_overtake(self, rate):
        self.start("10Mbps")
        self.shape("1gbit", "pfifo limit 1000", only="match u32 0x100 0xffffff00 at 32")  # Network 1.
        self.tunnels = self.tunnels[:1]
        other_network = bytes.fromhex("0800000000000200 ffffffffffff 020000000001 0800 45000014 00000000"
                                      "40fd0000 c6336401 c6336402")

        def overtake():
            for _ in range(1000):
                self.tunnels[0].sendto(other_network, (ANYCAST, 4789))
                time.sleep(0.004)

        self.enterContext(ThreadPoolExecutor(1)).submit(overtake)
        self.check_cap_through(lambda: self.set_rate(rate), lambda: self.set_rate("1gbit"), 1)

    def test_nor_does_a_slow_class_that_others_overtake(self):
        self.check_cap_through_a_class_that_others_overtake("7mbit")

    def test_nor_does_a_stalled_class_that_others_overtake(self):
        self.check_cap_through_a_class_that_others_overtake("100kbit")

    def check_cap_through_a_backlog_left_behind(self, set_rate, stalled_s=2):
        sending = self.offer(2000, 2.4)
        time.sleep(2)
        set_rate("5mbit")
        time.sleep(0.15)
        set_rate("8kbit")
        sending.result()
        self.tunnels = [self.enterContext(made_on("s0", lambda: socket.socket(type=socket.SOCK_DGRAM)))]
        sending = self.offer(2000, stalled_s + 1.5)
        time.sleep(stalled_s)
        set_rate("1gbit")
        sending.result()
        self.assertLessEqual(fullest_second(self.arrivals()), 1010)

    def test_nor_does_a_backlog_that_its_traffic_has_left_behind(self):
        point_at_sink(0, "10.0.10.1")
        self.start("10Mbps")
        self.shape("1gbit", "pfifo limit 1000")
        self.check_cap_through_a_backlog_left_behind(self.set_rate)

    def fullest_second_of_a_backlog_from_before(self, change):
        self.shape("8kbit", "pfifo limit 1000")
        self.offer(2000, 0.2).result()
        network.tidegate(f"{change} --wait")
        self.tunnels = [self.enterContext(made_on("s0", lambda: socket.socket(type=socket.SOCK_DGRAM)))]
        sending = self.offer(2000, 3.5)
        time.sleep(2)
        self.set_rate("1gbit")
        sending.result()
        return fullest_second(self.arrivals())

    def test_a_backlog_from_before_its_group_had_a_cap_does_not_pass_that(self):
        point_at_sink(0, "10.0.10.1")
        self.start("unlimited")
        fullest = self.fullest_second_of_a_backlog_from_before(f"group set {self.group} --cap 10Mbps")
        self.assertLessEqual(fullest, 1010)

    def test_a_backlog_from_before_its_address_joined_a_group_does_not_pass_that_cap(self):
        point_at_sink(0, "10.0.10.1")
        self.start("10Mbps")
        member = f"{self.group} 100.64.9.{self.groups}"
        network.tidegate(f"member remove {member} --wait")
        self.assertLessEqual(self.fullest_second_of_a_backlog_from_before(f"member add {member}"), 1010)

    def check_cap_through_a_backlog_that_cuts_its_server_off(self, most_packets=None, stalled_s=2):
        def set_rate(rate):
            run(f"tc class replace dev eth0 parent 1: classid 1:1 htb rate {rate} quantum 1500", "s1")
        point_at_sink(0, "10.0.10.1")
        self.start("10Mbps", next_hop="10.0.11.1", threads=3)
        self.addCleanup(run, "tc qdisc del dev eth0 root", "s1")
        run("tc qdisc add dev eth0 root handle 1: htb default 1", "s1")
        if most_packets:
            set_rate("1gbit")
            run(f"tc qdisc add dev eth0 parent 1:1 pfifo limit {most_packets}", "s1")
        self.check_cap_through_a_backlog_left_behind(set_rate, stalled_s)

    def test_a_backlog_that_has_cut_its_server_off_passes_no_cap(self):
        self.check_cap_through_a_backlog_that_cuts_its_server_off()

    def test_a_short_backlog_that_has_cut_its_server_off_for_14_s_passes_no_cap(self):
        self.check_cap_through_a_backlog_that_cuts_its_server_off(most_packets=75, stalled_s=14)

    def check_half_of_10_mbps_behind_a_standing_queue(self):
        self.shape("50mbit", "pfifo limit 1000")
        sending = self.offer(500, 3)
        with made_on("s1", lambda: socket.socket(type=socket.SOCK_DGRAM)) as bulk:
            while not sending.done():
                bulk.sendto(bytes(1200), ("10.0.20.1", SINK_PORT))
        with floor(self):
            self.assertGreater(len(self.arrivals()), self.sent * 0.97)

    def test_a_queue_that_other_traffic_keeps_long_is_no_stall(self):
        self.start("100Mbps")
        self.check_half_of_10_mbps_behind_a_standing_queue()

    def test_nor_does_it_cost_a_cap_with_room_that_one_server_carries(self):
        self.start("10Mbps", threads=3)
        self.check_half_of_10_mbps_behind_a_standing_queue()

    def test_a_cap_that_fills_just_as_its_queue_empties_is_not_passed(self):
        point_at_sink(0, "10.0.10.1")
        self.start("10Mbps")
        self.shape("1gbit", "pfifo limit 1000")
        elsewhere = self.enterContext(made_on("s0", lambda: socket.socket(type=socket.SOCK_DGRAM)))
        sending = self.offer(600, 2.5)
        time.sleep(1)
        self.set_rate("5mbit")
        sending.result()
        self.tunnels = [elsewhere]
        sending = self.offer(2000, 2)
        self.set_rate("1gbit")
        sending.result()
        self.assertLessEqual(fullest_second(self.arrivals()), 1010)

    def check_that_losses_are_not_billed(self):
        self.offer(800, 2).result()
        arrived = len(self.arrivals())
        self.assertLess(arrived, self.sent * 0.8)
        self.check_bill(arrived)
        self.assertEqual(self.egress()["dropped_bytes_by_cause"]["not_sent"], (self.sent - arrived) * SIZE)

    def test_what_a_queue_drops_after_taking_it_is_not_billed(self):
        self.start("1Gbps", threads=2)
        self.shape("4mbit", "pfifo_head_drop limit 5")
        self.check_that_losses_are_not_billed()

    def start_behind_a_bridge(self):
        self.addCleanup(run, "ip link del br0", "s1")
        for step in ["link add br0 up type bridge", "link set out master br0",
                     "address add 10.0.21.2/24 dev br0"]:
            run(f"ip {step}", "s1")
        run("ip address replace 10.0.21.1/24 dev far")
        self.start("unlimited", next_hop="10.0.21.1")

    def test_what_a_bridges_port_drops_is_not_billed(self):
        self.start_behind_a_bridge()
        self.shape("4mbit", "pfifo limit 20")
        self.check_that_losses_are_not_billed()

    def test_prompt_drops_in_a_bridges_port_without_stamps_are_a_gap(self):
        self.hide_stamps()
        self.start_behind_a_bridge()
        self.check_that_prompt_drops_are_a_gap()

    def test_known_issue_a_link_without_stamps_hides_what_a_filter_on_a_bridges_port_drops(self):
        self.hide_stamps()
        self.start_behind_a_bridge()
        time.sleep(3)  # Until the gap of the restart has closed.
        before = self.missing_seconds()
        self.addCleanup(run, "nft delete table bridge drops", "s1")
        run("nft add table bridge drops", "s1")
        run("nft add chain bridge drops out { type filter hook output priority 0 ; }", "s1")
        run("nft add rule bridge drops out ip protocol udp drop", "s1")
        self.offer(100, 0.2).result()
        self.assertEqual(self.arrivals(), [])
        self.check_bill(self.sent)
        shows = "shows: dropped packets are billed" if self.missing_seconds() == before else "does not show."
        print("Known issue own-queue-drops-are-billed", shows)

    def test_what_goes_to_a_link_that_has_lost_its_carrier_is_not_billed(self):
        self.start("1Gbps")
        self.offer(100, 0.2).result()
        run("ip neighbour change 10.0.20.1 dev out nud permanent", "s1")
        self.addCleanup(run, "ip neighbour del 10.0.20.1 dev out", "s1")
        self.addCleanup(run, "ip address add fd20::1/64 dev far nodad")
        self.addCleanup(run, "ip link set far up")
        run("ip link set far down")
        self.check_that_losses_are_not_billed()

    def test_a_backlog_that_outlasts_the_server_is_a_gap(self):
        def gap_seconds():
            intervals = json.loads(network.tidegate(f"usage {self.group} --from 1h --json"))["intervals"]
            return sum(gap["seconds"] for interval in intervals for gap in interval["gaps"])

        self.start("unlimited")
        time.sleep(3)  # Until the gap of that restart has closed.
        before = gap_seconds()
        self.shape("500kbit", "pfifo limit 1000")
        self.offer(500, 1).result()
        point_at_sink(1, "10.0.20.1")
        time.sleep(3)
        self.assertEqual(gap_seconds(), before + 1)

    def test_a_dead_gateway_spares_the_flows_that_take_a_live_one(self):
        run("ip address add 10.0.22.1/32 dev lo")
        with made_on("s1", lambda: open("/proc/sys/net/ipv4/fib_multipath_hash_policy", "w")) as setting:
            setting.write("1")
        run("ip route add 10.0.22.1 nexthop via 10.0.20.1 weight 3 nexthop via 10.0.20.77", "s1")
        self.start("10Mbps", next_hop="10.0.22.1")
        self.offer(200, 4).result()
        self.assertGreater(len(self.arrivals()), self.sent * 0.4)

    def missing_seconds(self):
        usage = json.loads(network.tidegate(f"usage {self.group} --json"))
        return sum(gap["seconds"] for interval in usage["intervals"] for gap in interval["gaps"])

    def test_losses_among_sampled_datagrams_mark_the_interval(self):
        self.start("1Gbps")
        self.shape("1gbit", "pfifo_head_drop limit 500")
        sending = self.offer(6000, 3)
        time.sleep(1.5)
        before = self.missing_seconds()
        run("tc qdisc replace dev out parent 1:1 pfifo_head_drop limit 1", "s1")
        self.set_rate("4mbit")
        sending.result()
        eventually(lambda: self.missing_seconds() > before, patience_s=10)
        self.assertGreater(self.egress()["dropped_bytes_by_cause"]["not_sent"], 1000 * SIZE)

    def hide_stamps(self):
        """Changes each datagram on its way out, as encryption would, so that no stamp is recognised."""
        self.addCleanup(run, "nft delete table ip scramble", "s1")
        for step in ["table ip scramble", "chain ip scramble out { type filter hook output priority 0 ; }",
                     f"rule ip scramble out udp dport {SINK_PORT} @th,128,16 set 0x0202"]:
            run(f"nft add {step}", "s1")

    def test_a_queue_on_a_link_without_stamps_passes_no_cap(self):
        self.hide_stamps()
        self.test_nor_does_a_slow_queue_that_empties_at_once()

    def test_nor_does_a_silent_neighbour_on_a_link_without_stamps(self):
        """Such a link shows no drop, so none may happen. A flush or a full queue would cause one."""
        self.hide_stamps()
        self.addCleanup(run, "ip ntable change name arp_cache dev out queue 101", "s1")
        run("ip ntable change name arp_cache dev out queue 5000", "s1")
        self.start("10Mbps")
        self.check_cap_through_a_silent_neighbour(forget="change 10.0.20.1 dev out nud none")

    def test_nor_does_one_that_drops_packets_there(self):
        """Its bill may be too high, so only the cap is checked."""
        self.hide_stamps()
        with unittest.mock.patch.object(self, "check_bill"):
            self.test_a_next_hop_that_briefly_answers_no_arp_passes_no_cap()

    def test_what_a_silent_neighbour_drops_on_a_link_without_stamps_is_a_gap(self):
        self.hide_stamps()
        self.start("1Gbps")
        time.sleep(3)  # Until the gap of that restart has closed.
        before = self.missing_seconds()
        run("ip link set far arp off")
        run("ip neighbour flush dev out", "s1")
        self.offer(100, 0.3).result()
        run("ip neighbour flush dev out", "s1")
        run("ip link set far arp on")
        self.assertLess(len(self.arrivals()), self.sent)
        eventually(lambda: self.missing_seconds() > before, patience_s=10)

    def test_a_link_without_stamps_has_a_gap_only_once_its_queue_fills(self):
        self.hide_stamps()
        self.start("1Gbps")
        time.sleep(3)  # Until the gap of that restart has closed.
        before = self.missing_seconds()
        self.offer(6000, 1).result()
        self.check_bill(len(self.arrivals()))
        self.assertEqual(self.missing_seconds(), before)
        self.shape("4mbit", "pfifo_head_drop limit 5")
        self.offer(800, 2).result()
        eventually(lambda: self.missing_seconds() >= before + 2, patience_s=10)

    def test_drops_that_come_with_no_delay_on_a_link_without_stamps_are_a_gap(self):
        self.hide_stamps()
        self.start("1Gbps")
        self.check_that_prompt_drops_are_a_gap()

    def check_that_prompt_drops_are_a_gap(self):
        time.sleep(3)  # Until the gap of the restart has closed.
        before = self.missing_seconds()
        self.shape("1gbit", "blackhole")
        self.offer(100, 0.2).result()
        self.assertEqual(self.arrivals(), [])
        self.check_bill(self.sent)
        eventually(lambda: self.missing_seconds() > before, patience_s=10)

    def fullest_second_behind_a_hidden_class_that_others_overtake(self):
        self.shape("1gbit", "pfifo limit 1000", only="match u32 0x100 0xffffff00 at 32")  # Network 1.
        self.tunnels = self.tunnels[:1]
        other_network = bytes.fromhex("0800000000000200 ffffffffffff 020000000001 0800 45000578 00000000"
                                      "40fd0000 c6336401 c6336402") + bytes(1380)
        sending = self.offer(2000, 5)

        def overtake():
            while not sending.done():
                for _ in range(8):
                    self.tunnels[0].sendto(other_network, (ANYCAST, 4789))
                time.sleep(0.001)

        self.enterContext(ThreadPoolExecutor(1)).submit(overtake)
        time.sleep(1.5)
        self.set_rate("7mbit")
        time.sleep(1.5)
        self.set_rate("1gbit")
        sending.result()
        return fullest_second(self.arrivals())

    @unittest.skipIf(KERNEL < [6, 13], "it takes stamps with numbers")
    def test_a_class_that_others_overtake_passes_no_cap_behind_encryption(self):
        self.hide_stamps()
        self.start("10Mbps")
        self.assertLessEqual(self.fullest_second_behind_a_hidden_class_that_others_overtake(), 1010)

    @unittest.skipIf(KERNEL < [6, 13], "it takes stamps with numbers")
    def test_bills_what_leaves_encrypted_on_a_link_that_has_had_stamps(self):
        self.start("1Gbps")
        self.offer(500, 0.2).result()
        self.hide_stamps()
        self.offer(500, 0.2).result()
        self.check_bill(len(self.arrivals()))

    def test_a_class_that_others_overtake_passes_no_cap_where_no_driver_stamps(self):
        self.device = "near"  # No driver lies between two macvlans.
        self.addCleanup(run, "ip link del near", "s1")
        self.addCleanup(run, "ip link del sibling")
        run("ip link add sibling link far up type macvlan mode bridge")
        run("ip link add near link far netns s1 type macvlan mode bridge")
        run("ip link set near up", "s1")
        run("ip address add 10.0.23.1/24 dev sibling")
        run("ip address add 10.0.23.2/24 dev near", "s1")
        self.start("10Mbps", next_hop="10.0.23.1")
        self.assertLessEqual(self.fullest_second_behind_a_hidden_class_that_others_overtake(), 1010)

    def start_behind_one_dead_gateway_of_two(self):
        self.addCleanup(run, "ip address del 10.0.21.1/32 dev far")
        run("ip address add 10.0.21.1/32 dev far")
        self.addCleanup(run, "sysctl -qw net.ipv4.fib_multipath_hash_policy=0", "s1")
        run("sysctl -qw net.ipv4.fib_multipath_hash_policy=1", "s1")
        self.addCleanup(run, "ip route del 10.0.21.1", "s1")
        run("ip route add 10.0.21.1 nexthop via 10.0.20.1 nexthop via 10.0.20.77", "s1")
        self.start("1Gbps", next_hop="10.0.21.1")

    def revive_gateway(self):
        self.addCleanup(run, "ip neighbour flush 10.0.20.77", "s1")
        self.addCleanup(run, "ip address del 10.0.20.77/24 dev far")
        run("ip address add 10.0.20.77/24 dev far")

    def test_flows_go_round_one_dead_gateway_of_two_and_come_back(self):
        self.start_behind_one_dead_gateway_of_two()
        self.offer(200, 5).result()
        arrived = len(self.arrivals())
        self.assertLessEqual(self.egress()["forwarded"]["bytes"], arrived * SIZE, "it bills no loss")
        self.sent = 0
        self.offer(200, 2).result()
        self.assertEqual(len(self.arrivals()), self.sent)
        self.assertIsNotNone(health("s1", "/readyz"))

        def source_ports():
            self.offer(200, 0.5).result()
            ports = set()
            with contextlib.suppress(TimeoutError):
                while True:
                    datagram, sender = self.sink.recvfrom(2000)
                    if len(datagram) > SIZE:
                        ports.add(sender[1])
            return ports

        without_it = source_ports()
        self.revive_gateway()
        eventually(lambda: source_ports() - without_it, patience_s=20)

    def test_known_issue_they_go_round_it_though_a_firewall_forbids_empty_datagrams(self):
        self.addCleanup(run, "nft delete table inet empties", "s1")
        run(["nft", "table inet empties { chain out { type filter hook output priority 0; "
             "udp length 8 drop; }; }"], "s1")
        self.start_behind_one_dead_gateway_of_two()
        self.offer(200, 4).result()
        arrived = len(self.arrivals())
        self.assertLessEqual(self.egress()["forwarded"]["bytes"], arrived * SIZE, "it bills no loss")
        self.sent = 0
        self.offer(200, 1).result()
        lost = self.sent - len(self.arrivals())
        self.assertLess(lost, self.sent, "the other gateway's flows go on")
        print("Known issue no-route-stays-ready", f"shows: {lost} packets lost" if lost else "does not show.")

    def test_known_issue_they_stay_in_order_if_it_returns_while_their_packets_wait(self):
        self.start_behind_one_dead_gateway_of_two()
        head = bytes.fromhex("0800000000000100 ffffffffffff 020000000001 0800 45000016 00000000"
                             f"40fd0000 644009{self.groups:02x} 644000fe")
        run("ip neighbour flush 10.0.20.77", "s1")  # So that Linux asks for 3 s from now.
        for number in range(35):
            if number == 18:
                self.revive_gateway()
            for flow, tunnel in enumerate(self.tunnels[:16]):
                tunnel.sendto(head + bytes([flow, number]), (ANYCAST, 4789))
            time.sleep(0.1)
        newest, overtaken = {}, 0
        with contextlib.suppress(TimeoutError):
            while True:
                if (datagram := self.sink.recv(100)).startswith(head):
                    flow, number = datagram[-2:]
                    overtaken += number < newest.get(flow, 0)
                    newest[flow] = max(number, newest.get(flow, 0))
        self.assertEqual(list(newest.values()), [34] * 16, "every flow goes on")
        shows = f"shows: {overtaken} packets were overtaken" if overtaken else "does not show."
        print("Known issue no-route-stays-ready", shows)

    def test_writes_that_fill_the_control_link_spare_a_bystander(self):
        self.start("10Mbps")
        self.addCleanup(run, "tc qdisc del dev s1 root")
        run("tc qdisc add dev s1 root tbf rate 2mbit burst 3000 limit 75000")

        def lists_of(number):
            draw, first = random.Random(number), ipaddress.ip_address("2001:db8:1::")
            return [" ".join(str(first + draw.getrandbits(64)) for _ in range(2000)) for _ in range(10)]

        # Made beforehand, as the interpreter's lock would stop the thread that sends the packets meanwhile.
        lists = [lists_of(number) for number in range(6)]
        sending = self.offer(1250, 9)

        def write(number):
            for members in itertools.takewhile(lambda _: not sending.done(), itertools.cycle(lists[number])):
                with contextlib.suppress(AssertionError):  # It may be refused.
                    network.tidegate(f"group set w{number} --cap 1Gbps --members {members}")

        time.sleep(1.5)
        with ThreadPoolExecutor(6) as writers:
            list(writers.map(write, range(6)))
        times = self.arrivals()
        emptiest = min(sum(second <= at - times[0] < second + 1 for at in times) for second in range(1, 8))
        self.assertLessEqual(fullest_second(times), 1010)
        with floor(self):
            self.assertGreaterEqual(emptiest, 900)


if __name__ == "__main__":
    enter_own_namespaces()
    with tempfile.TemporaryDirectory() as scratch:
        network = Network(pathlib.Path(sys.argv.pop(1)).resolve(), pathlib.Path(scratch))
        lay_data_link()
        passed = unittest.main(exit=False, verbosity=2).result.wasSuccessful()
        network.close()
    sys.exit(0 if passed else 1)
