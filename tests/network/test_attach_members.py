"""Packets between two members of one attached router, which pay two caps there.

Usage: test_attach_members.py TIDEGATE_PROGRAM [TEST]
"""
import itertools
import json
import socket
import struct
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, attach_program, masquerade, skip_without_bpf
from flows import CAP, STRICT, Flow, OffloadedFlow, answers, fullest_second, socket_on
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest

BATCH = 69  # The most full packets of a flow that may be on their way to an exit unpaid.
QUEUE = 256  # The same while its cap's packets keep coming late to their exit.
MANY = [f"100.64.0.{last}" for last in range(100, 200)]

# if (the packet's number % 4 == 0) return TCX_NEXT
SPARES_EVERY_FOURTH = "bf16000000000000 300000002a000000 4500020003000000 b7000000ffffffff 9500000000000000"


class BetweenMembers(RouterTest):
    def lay_members(self, source_cap, destination_cap):
        self.lay(cap=None)
        self.router.write_region(["lan0", "wan0"])
        self.start(source_cap)
        self.router.tidegate(f"group set shop --cap {destination_cap} --members {' '.join(OUTSIDE)} --wait")

    def expect_cap_while_the_destination_fills_now_and_then(self):
        with Flow(MEMBERS[0], 0.75 * CAP) as flow:
            for _ in range(2):
                time.sleep(2)
                with Flow("2001:db8:9::9", 1.5 * CAP):
                    time.sleep(0.3)
            time.sleep(1.2)
        self.expect_full_cap(flow, cap=CAP / 2)
        self.expect_bill("egress", flow)

    def test_keeps_the_sources_cap_when_packets_have_waited_for_the_destinations(self):
        self.lay_members("10Mbps", "22Mbps")
        self.expect_cap_while_the_destination_fills_now_and_then()

    def test_keeps_it_behind_nat(self):
        self.lay_members("10Mbps", "22Mbps")
        masquerade()
        self.expect_cap_while_the_destination_fills_now_and_then()

    def test_packets_that_keep_waiting_for_the_destination_pay_the_source_once(self):
        self.lay_members("24Mbps", "20Mbps")
        with Flow(MEMBERS[1], 1.1 * CAP) as flow:
            eventually(lambda: flow.sent > len(flow.times) + 300)
            since = time.time()
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 20)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)
        self.expect_order(flow)
        self.expect_bill("egress", flow)
        self.assertEqual(self.billed("ingress", "shop"), self.billed("egress"))

    def test_packets_keep_their_order_when_the_first_have_waited_for_arp(self):
        """Those have come in unpaid, and so many that the later ones wait at the entry."""
        self.lay_members("20Mbps", "10Gbps")
        address = json.loads(run("ip -json link show eth0", "internet"))[0]["address"]
        run("sysctl -w net.ipv4.conf.eth0.arp_ignore=8", "internet")
        self.assertTrue(answers("customer", GATEWAYS[0]))

        def first_ones_arrive():
            """Not if the pause has cost the server its lease."""
            run("ip neighbour flush dev wan0 nud all", "router")
            flow = Flow(MEMBERS[0], CAP)
            with self.server_paused():
                time.sleep(0.03)
                for number in range(12):
                    flow.send(struct.pack("q", number))
                    if number == 7:
                        run(f"ip neighbour replace {OUTSIDE[0]} lladdr {address} dev wan0", "router")
            flow.running = False
            with flow:
                pass
            self.assertEqual(flow.numbers, sorted(flow.numbers))
            return len(flow.numbers) >= 8
        eventually(first_ones_arrive)

    def test_packets_keep_their_order_as_they_begin_to_wait_for_both_caps_after_destination_nat(self):
        self.lay_members("20Mbps", "20Mbps")
        run(["nft", "table ip floating { chain in { type nat hook prerouting priority -100; "
             f"ip daddr 203.0.113.9 dnat to {OUTSIDE[0]}; }}; }}"], "router")
        self.assertTrue(answers("customer", OUTSIDE[0]))
        for _ in range(4):
            flow = Flow(MEMBERS[0], 2 * CAP)
            flow.target = ("203.0.113.9", flow.target[1])
            with flow:
                time.sleep(0.3)
                self.pause_server(0.01)
                time.sleep(0.5)
            self.expect_order(flow)
            time.sleep(2)  # The cap then pays at the entry again.

    def test_a_flood_to_a_blocked_members_floating_address_leaves_its_senders_cap_to_others(self):
        self.lay_members("20Mbps", "blocked")
        self.router.tidegate(f"group set shop --members {OUTSIDE[0]} --wait")
        run(["nft", "table ip floating { chain in { type nat hook prerouting priority -100; "
             f"ip daddr 203.0.113.9 dnat to {OUTSIDE[0]}; }}; }}"], "router")
        refused = Flow(MEMBERS[0], 3 * CAP)
        refused.target = ("203.0.113.9", refused.target[1])
        with refused, Flow(MEMBERS[1], 0.9 * CAP) as sound:
            since = time.time() + 1
            eventually(lambda: fullest_second(sound, since=since) > 0.8 * CAP, 15)
        self.expect_full_cap(sound)
        self.assertEqual(refused.times, [])

    def redirect_past_the_exit(self, code="", wait_s=1):
        self.lay_members("20Mbps", "10Gbps")
        eventually(lambda: all(answers("customer", address) for address in OUTSIDE))
        lan, wan = (json.loads(run(f"ip -json link show {name}", "router"))[0] for name in ("lan0", "wan0"))
        run(f"ip link set eth0 address {lan['address']}", "internet")
        run(f"ip neighbour replace {OUTSIDE[0]} lladdr {lan['address']} dev wan0", "router")
        attach_program("lan0", "ingress",  # return bpf_redirect_peer(wan0, 0)
                       f"{code} b7010000{wan['ifindex']:02x}000000 b702000000000000 850000009b000000 "
                       "9500000000000000")
        time.sleep(wait_s)  # For the daemon to see that program.

    @staticmethod
    def send_from_each(flow, addresses, *rounds):
        """Each sends packets with the numbers of each round."""
        for numbers, address in itertools.product(rounds, addresses):
            with socket_on("customer", address, socket.SOCK_DGRAM) as sender:
                for number in numbers:
                    sender.sendto(struct.pack("q", number) + flow.padding, flow.target)
            time.sleep(0.002)

    def fullest_second_of_many_addresses(self, *rounds):
        flow = Flow(MEMBERS[0], CAP)
        self.send_from_each(flow, MANY, *rounds)
        flow.running = False
        with flow:
            pass
        return fullest_second(flow)

    def use_up_unpaid_batch(self, addresses, packets):
        """That is a known issue, which any later burst would show. A paused daemon makes all packets wait."""
        flow = Flow(MEMBERS[0], CAP)
        with self.server_paused():
            time.sleep(0.03)
            self.send_from_each(flow, addresses, packets * [1])
        flow.running = False
        with flow:
            pass

    def expect_full_cap_and_a_batch(self, flow):
        self.expect_full_cap(flow, cap=CAP + BATCH * 8 * 1500 / STRICT)

    def test_caps_what_another_program_takes_past_the_exit(self):
        self.redirect_past_the_exit(wait_s=0)
        with Flow(MEMBERS[0], 2 * CAP) as first:
            eventually(lambda: len(first.times) > 4000)
        self.expect_full_cap_and_a_batch(first)
        self.use_up_unpaid_batch(MEMBERS[:1], BATCH)
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            eventually(lambda: len(flow.times) > 4000)
        self.expect_full_cap(flow)

    @staticmethod
    def flood_both_ways():
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            eventually(lambda: len(flow.times) > 5000)
        flow.numbers.clear()  # The two ways keep no order between them.
        return flow

    def use_up_groups_unpaid_batch(self):
        self.router.tidegate("group set acme --members 100.64.0.0/24 --wait")
        self.fullest_second_of_many_addresses([0])  # So that the exit knows their flows.
        self.use_up_unpaid_batch(MANY[:30], 4)

    def test_caps_a_flow_of_which_only_a_part_is_taken_past_the_exit(self):
        self.redirect_past_the_exit(SPARES_EVERY_FOURTH)
        self.expect_full_cap_and_a_batch(self.flood_both_ways())
        self.router.tidegate("group set shop --cap unlimited --wait")  # A wait for it is the next test's.
        self.use_up_groups_unpaid_batch()
        self.expect_full_cap(self.flood_both_ways())

    def test_known_issue_caps_such_a_flow_if_the_rest_has_waited_for_its_destination(self):
        self.redirect_past_the_exit(SPARES_EVERY_FOURTH)
        self.use_up_groups_unpaid_batch()
        self.pause_server(0.7)
        fullest = fullest_second(self.flood_both_ways())
        self.assertGreater(fullest, 0.8 * CAP)
        self.expect_known_excess(fullest, STRICT + QUEUE * 8 * 1500 / CAP)

    def test_caps_the_first_packets_of_flows_that_are_taken_past_the_exit(self):
        self.redirect_past_the_exit()
        self.router.tidegate("group set acme --members 100.64.0.0/24 --wait")
        self.assertTrue(0 < self.fullest_second_of_many_addresses(*4 * [range(BATCH)]) <= STRICT * CAP)

    @staticmethod
    def fullest_second_of_ipv6_bursts(count=100):
        flow = Flow(MEMBERS[1], CAP)
        for last in range(0x100, 0x100 + count):
            with socket_on("customer", f"2001:db8:1::{last:x}", socket.SOCK_DGRAM) as sender:
                for _ in range(2 * BATCH):
                    sender.sendto(bytes(8) + flow.padding, flow.target)
        flow.running = False
        with flow:
            pass
        return fullest_second(flow)

    def test_caps_them_in_ipv6_bursts_with_no_pause(self):
        self.redirect_past_the_exit()
        self.assertTrue(0 < self.fullest_second_of_ipv6_bursts() <= STRICT * CAP)

    def test_known_issue_caps_such_bursts_before_the_daemon_has_seen_that_program(self):
        self.redirect_past_the_exit(wait_s=0)
        count = 100
        fullest = self.fullest_second_of_ipv6_bursts(count)
        self.expect_known_excess(fullest, STRICT + count * BATCH * 8 * 1500 / CAP)

    def test_known_issue_nor_may_those_whose_earlier_packets_have_reached_it_send_a_batch_more(self):
        self.redirect_past_the_exit(SPARES_EVERY_FOURTH)
        self.router.tidegate("group set acme --members 100.64.0.0/24 --wait")
        fullest = self.fullest_second_of_many_addresses([0], *4 * [BATCH * [1]])
        self.expect_known_excess(fullest, STRICT + BATCH * 8 * 1500 / CAP)

    def test_known_issue_a_stopped_server_passes_nothing_that_is_taken_past_the_exit(self):
        self.redirect_past_the_exit(SPARES_EVERY_FOURTH)
        self.stop()
        time.sleep(1.1)
        with Flow(MEMBERS[0], CAP) as flow:
            eventually(lambda: len(flow.times) > 100, 10)  # If not, the known issue has gone.
        self.assertTrue(all(number % 4 for number in flow.numbers))

    def test_a_new_flow_loses_nothing_as_its_wait_moves_to_the_exit(self):
        """Beside another program, only its first few packets come in unpaid."""
        self.lay_members("20Mbps", "20Mbps")
        self.assertTrue(answers("router", MEMBERS[0]) and answers("router", OUTSIDE[0]))
        attach_program("lan0", "ingress", "b7000000ffffffff 9500000000000000")  # return TCX_NEXT
        self.router.tidegate("group set acme --members 100.64.0.0/24 --wait")
        time.sleep(1)  # For the daemon to see that program.
        sources = iter(MANY)

        def all_arrive():
            flow = Flow(next(sources), CAP)
            for number in range(24):
                flow.send(struct.pack("q", number) + flow.padding)
                if number >= 16:
                    time.sleep(0.0002)
            flow.running = False
            with flow:
                pass
            self.expect_order(flow)
            return len(flow.numbers) == 24
        eventually(all_arrive, 10)

    def test_a_flow_that_comes_in_a_drivers_batches_fills_its_cap_in_order(self):
        self.lay_members("20Mbps", "10Gbps")
        run("ethtool -K eth0 tso off tx-udp-segmentation off", "customer")
        run("ethtool -K lan0 gro on", "router")
        with OffloadedFlow(MEMBERS[0], 2 * CAP) as flow:
            since = time.time() + 1
            eventually(lambda: fullest_second(flow, since=since) > 0.9 * CAP, 15)
        self.expect_full_cap(flow)

    def test_packets_keep_their_order_when_their_peer_becomes_exempt_or_a_member(self):
        self.lay()
        for terms in 3 * ("--mode exempt", "--cap 1Gbps"):
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                time.sleep(0.02)
                self.router.tidegate(f"group set peer {terms} --members {OUTSIDE[0]} --wait")
                time.sleep(0.1)
            self.expect_order(flow)
            self.router.tidegate("group delete peer --wait")

    def test_packets_of_an_address_that_changes_group_keep_their_order(self):
        self.lay()
        self.router.tidegate("group set shop --cap 10Gbps")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            for _ in range(5):
                for group in "shop", "acme":
                    time.sleep(0.2)
                    self.router.tidegate(f"member move {group} {MEMBERS[0]} --wait")
        self.expect_order(flow)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
