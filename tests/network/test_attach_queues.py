"""Packets that wait inside an attached router after they have paid.

Usage: test_attach_queues.py TIDEGATE_PROGRAM [TEST]
"""
import contextlib
import json
import os
import socket
import sys
import time
import unittest
import unittest.mock

from attached_router import (MEMBERS, OUTSIDE, AttachedRouter, attach_program, lay_link, skip_without_bpf,
                             slow_down, speed_up)
from flows import CAP, LENGTH, STRICT, Flow, answers, fullest_second, socket_on
from host import floor
from network import enter_own_namespaces, eventually, run
from router_test import RouterTest
from wiring import bridge_over, filter_all, on_router

SO_SNDBUFFORCE = 32


def backlog_of(device):
    """In packets."""
    return json.loads(run(f"tc -json -stats qdisc show dev {device}", "router"))[0]["qlen"]


def reads_a_list(call):
    """That call waits for the kernel's lock when the counters have been read. Its buffer shows it."""
    return call[3:4] == [hex(32_768)]


class Queues(RouterTest):
    def expect_cap_behind_a_stall(self, device, seconds):
        slow_down(device, "1mbit")
        with Flow(MEMBERS[0], 2 * CAP, inwards=device == "lan0") as flow:
            time.sleep(seconds)
            speed_up(device)
            recovered = time.time() + 1
            time.sleep(2.5)
        self.expect_full_cap(flow)
        self.expect_full_cap(flow, since=recovered)
        self.expect_bill("ingress" if device == "lan0" else "egress", flow)
        run(f"tc qdisc delete dev {device} root", "router")

    def test_keeps_the_cap_behind_a_queue_that_stalls(self):
        self.lay()
        self.expect_cap_behind_a_stall("lan0", 0.7)

    def test_keeps_the_cap_behind_the_queue_of_a_lower_device(self):
        self.lay()
        run("ip link add upper up link wan0 type macvlan", "router")
        run(f"ip route add {OUTSIDE[0]} dev upper", "router")
        time.sleep(1.5)  # For the daemon to see the device.
        self.expect_cap_behind_a_stall("wan0", 0.1)

    def test_keeps_the_cap_behind_the_queue_of_a_bridges_port(self):
        self.lay(cap=None)
        for step in ("address flush dev wan0", "link add bridge0 up type bridge",
                     "link set wan0 master bridge0", "address add 198.51.100.1/24 dev bridge0"):
            run(f"ip {step}", "router")
        self.start()
        self.assertTrue(answers("router", OUTSIDE[0]))
        self.expect_cap_behind_a_stall("wan0", 0.3)

    def test_keeps_the_cap_behind_one_transmit_queue_that_has_stood_for_long(self):
        self.lay()
        run("ethtool -L wan0 tx 2", "router")
        run("tc qdisc replace dev wan0 root handle 1: mq", "router")
        run("tc qdisc add dev wan0 parent 1:1 handle 2: htb default 1", "router")
        run("tc class add dev wan0 parent 2: classid 2:1 htb rate 8kbit", "router")
        run("tc qdisc add dev wan0 parent 2:1 pfifo limit 1000", "router")
        # The first queue for IPv4, and the second for IPv6: queue_mapping = (protocol >> 15) + 1.
        attach_program("wan0", "egress", "6112100000000000 770200000f000000 0702000001000000 "
                                         "63210c0000000000 b7000000ffffffff 9500000000000000")
        self.assertTrue(answers("customer", OUTSIDE[1]))
        with Flow(MEMBERS[1], 2 * CAP) as flow:
            with Flow(MEMBERS[0], CAP):
                eventually(lambda: backlog_of("wan0") > 100)
            stalled = time.time()
            time.sleep(1.5)
        # All of the backlog could have left in any of those seconds.
        self.assertLessEqual(fullest_second(flow, since=stalled) + 8 * LENGTH * backlog_of("wan0"),
                             STRICT * CAP)
        with floor(self):
            self.assertGreater(fullest_second(flow, since=stalled), 0.3 * CAP)

    def test_a_slow_queue_costs_a_cap_with_room_nothing(self):
        self.lay("10Gbps")
        slow_down("wan0", "15mbit")
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1)
            speed_up("wan0")
            time.sleep(1)
        with floor(self):
            self.assertGreater(len(flow.times), 0.99 * flow.sent)

    def lay_a_slow_exit(self, attached=("lan0",)):
        self.lay(cap=None)
        run("tc qdisc replace dev wan0 root tbf rate 40mbit burst 10k limit 10m", "router")
        self.router.write_region(list(attached))
        self.start("2Mbps")

    def keep_a_queue_beside(self, flow, meanwhile=contextlib.nullcontext(), uncounted=90):
        """Returns the part that arrives. `meanwhile` begins with a full queue, and takes 1.5 s."""
        with flow, socket_on("router", "0.0.0.0", socket.SOCK_DGRAM) as own, contextlib.ExitStack() as stack:
            own.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 24)
            # A daemon that waits for the lock needs some to time.
            eventually(lambda: len(flow.times) >= uncounted)
            first = flow.sent if uncounted else 0
            for burst in range(12):
                for _ in range(300):
                    own.sendto(bytes(LENGTH), (OUTSIDE[0], 9))
                if burst == 1:
                    stack.enter_context(meanwhile)
                if burst == 7:
                    stack.close()
                time.sleep(0.25)
        return sum(number >= first for number in flow.numbers) / (flow.sent - first)

    @unittest.mock.patch.object(AttachedRouter, "min_cap", "2Mbps")
    def test_a_slow_queue_costs_a_small_cap_with_room_next_to_nothing(self):
        self.lay_a_slow_exit()
        with floor(self):
            self.assertGreater(self.keep_a_queue_beside(Flow(MEMBERS[0], CAP / 20)), 0.96)

    @unittest.mock.patch.object(AttachedRouter, "min_cap", "2Mbps")
    def test_nor_does_it_cost_more_if_the_daemon_waits_long_for_the_queues_counters(self):
        self.lay_a_slow_exit()
        wait = self.thread_paused("queues", reads_a_list)
        with floor(self):
            self.assertGreater(self.keep_a_queue_beside(Flow(MEMBERS[0], CAP / 20), wait), 0.96)

    @unittest.mock.patch.object(AttachedRouter, "min_cap", "2Mbps")
    def test_known_issue_nor_if_the_queue_and_the_flow_are_new(self):
        """It shows only if the kernel's lock is busy just then."""
        self.lay("2Mbps")
        run("tc qdisc replace dev wan0 root tbf rate 40mbit burst 10k limit 10m", "router")
        arrived = self.keep_a_queue_beside(Flow(MEMBERS[0], CAP / 20), uncounted=0)
        self.assertGreater(arrived, 0.5)
        if arrived <= 0.96:
            print(f"Known issue shows in {self.id()}: {arrived:.0%} arrived")

    def test_keeps_the_cap_behind_a_stall_that_begins_and_ends_during_that_wait(self):
        self.lay()
        slow_down("wan0", "1gbit")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(0.5)
            with self.thread_paused("queues"):
                time.sleep(1)
                run("tc class change dev wan0 parent 1: classid 1:1 htb rate 1mbit", "router")
                eventually(lambda: backlog_of("wan0") > 300)
                speed_up("wan0")
                eventually(lambda: backlog_of("wan0") == 0)
            seen = time.time()
            time.sleep(1.5)
        # The next second leaves room for at least that much of the backlog.
        later = sum(seen < at < seen + 1 for at in flow.times)
        self.assertLessEqual(8 * LENGTH * (300 + later), STRICT * CAP)

    def flow_behind_a_stall_during_a_long_wait(self, room, stall_s, beside=contextlib.nullcontext):
        self.lay(cap=None)
        slow_down("wan0", "1gbit")
        run("tc class add dev wan0 parent 1: classid 1:2 htb rate 1gbit", "router")
        run("tc filter add dev wan0 parent 1: protocol ipv6 u32 match u32 0 0 classid 1:2", "router")
        run(f"tc qdisc add dev wan0 parent 1:1 pfifo limit {room}", "router")
        run("ip link add upper up link wan0 type macvlan", "router")
        run(f"ip route add {OUTSIDE[0]} dev upper", "router")
        self.start()
        with Flow(MEMBERS[0], 2 * CAP) as flow, beside():
            eventually(lambda: len(flow.times) > 3000)
            with self.thread_paused("queues", reads_a_list):
                time.sleep(0.5)
                run("tc class change dev wan0 parent 1: classid 1:1 htb rate 1mbit", "router")
                eventually(lambda: backlog_of("wan0") > 300)
                time.sleep(stall_s)
                speed_up("wan0")
                time.sleep(1.5)
        return flow

    def test_keeps_it_too_if_that_wait_goes_on_for_a_second_after_the_stall(self):
        flow = self.flow_behind_a_stall_during_a_long_wait(600, 0)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    def test_and_if_the_whole_device_stalls_for_over_a_second(self):
        flow = self.flow_behind_a_stall_during_a_long_wait(10_000, 1.5)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    def test_known_issue_and_if_the_queue_holds_over_half_a_second_while_another_class_flows(self):
        def bystander():
            self.router.tidegate("group set acme --members 100.64.0.2/31 --wait")
            self.router.tidegate(f"group set shop --cap 1Gbps --members {MEMBERS[1]} --wait")
            return Flow(MEMBERS[1], CAP / 5)
        flow = self.flow_behind_a_stall_during_a_long_wait(1000, 0.8, bystander)
        self.expect_known_excess(fullest_second(flow), STRICT + 1000 * 8 * LENGTH / CAP)

    def test_a_members_slow_class_costs_a_cap_with_room_nothing_during_that_wait(self):
        self.lay("1Gbps")
        slow_down("wan0", "1mbit")
        run("tc qdisc add dev wan0 parent 1:1 pfifo limit 100", "router")
        run("tc class add dev wan0 parent 1: classid 1:2 htb rate 10gbit burst 1m", "router")
        run("tc filter add dev wan0 parent 1: protocol ipv6 u32 match u32 0 0 classid 1:2", "router")
        self.assertTrue(answers("customer", OUTSIDE[1]))
        with Flow(MEMBERS[0], CAP / 10), Flow(MEMBERS[1], CAP / 5) as fast:
            eventually(lambda: backlog_of("wan0") > 90)
            with self.thread_paused("queues", reads_a_list):
                first = fast.sent
                time.sleep(2.5)
                last = fast.sent
        with floor(self):
            self.assertGreater(sum(first <= number < last for number in fast.numbers), 0.9 * (last - first))

    def test_that_wait_costs_a_full_cap_little_while_every_packet_is_a_probe(self):
        """Packets are probes while any class is slow."""
        self.lay()
        slow_down("wan0", "8kbit")
        run("tc class add dev wan0 parent 1: classid 1:2 htb rate 10gbit burst 1m cburst 1m", "router")
        run("tc filter add dev wan0 parent 1: u32 match u32 0 0 classid 1:2", "router")
        run("tc filter add dev wan0 parent 1: prio 1 u32 match ip dport 9 0xffff classid 1:1", "router")
        with Flow(MEMBERS[0], 2 * CAP) as flow, socket_on("router", "0.0.0.0", socket.SOCK_DGRAM) as own:
            for _ in range(20):
                own.sendto(bytes(LENGTH), (OUTSIDE[0], 9))
            time.sleep(1)
            with self.thread_paused("queues", reads_a_list):
                time.sleep(2)
            seen = time.time()
            time.sleep(1.2)
        with floor(self):
            self.assertGreater(8 * LENGTH * sum(seen < at < seen + 1 for at in flow.times), 0.5 * CAP)

    @unittest.mock.patch.object(AttachedRouter, "min_cap", "2Mbps")
    def test_nor_does_it_cost_two_such_caps_more(self):
        self.lay_a_slow_exit(["lan0", "wan0"])
        self.router.tidegate(f"group set shop --cap 2Mbps --members {OUTSIDE[0]} --wait")
        with floor(self):
            self.assertGreater(self.keep_a_queue_beside(Flow(MEMBERS[0], CAP / 20)), 0.96)

    def test_packets_outlast_a_queue_before_their_exit_while_their_core_forwards_many_more(self):
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        self.lay(cap=None)
        on_router("ip link add entrance up type ifb")
        slow_down("entrance", "8kbit")
        on_router("tc qdisc add dev entrance parent 1:1 pfifo limit 10000")
        filter_all("lan0", "ingress", "mirred egress redirect dev entrance")  # Only IPv4.
        self.start("unlimited")
        self.assertTrue(all(answers("customer", address) for address in OUTSIDE))
        on_router("ip route add blackhole 2001:db8:9::9")
        os.sched_setaffinity(0, {max(cores)})
        with Flow(MEMBERS[0], CAP / 20) as slow, socket_on("customer", MEMBERS[1], socket.SOCK_DGRAM) as busy:
            slow.sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 24)
            eventually(lambda: slow.times and slow.times[-1] > slow.times[0] + 0.5)  # One has waited.
            first = slow.sent + 1
            eventually(lambda: slow.sent > first + 20)
            slow.send = lambda _: None
            for target in 70_000 * (OUTSIDE[1], "2001:db8:9::9"):
                busy.sendto(b"", (target, 9))
            speed_up("entrance")
            eventually(lambda: set(range(first, first + 20)) <= set(slow.numbers), 10)

    def test_a_bridges_backlog_outlasts_a_reload_and_none_of_it_leaves_unbilled_after_a_stop(self):
        def fill_queue():
            slow_down("br0", "8kbit")
            flow.send = lambda payload: flow.sender.sendto(payload, flow.target)
            eventually(lambda: backlog_of("br0") > 50)
            flow.send = lambda _: None

        self.lay(cap=None)
        bridge_over("wan0", "198.51.100.1")
        self.start("unlimited")
        self.assertTrue(answers("router", OUTSIDE[0]))
        with Flow(MEMBERS[0], CAP / 10) as flow:
            fill_queue()
            self.router.replace_server()
            expected = len(flow.times) + backlog_of("br0") // 2  # The router's own packets are there too.
            speed_up("br0")
            eventually(lambda: len(flow.times) >= expected and backlog_of("br0") == 0, 10)
            on_router("tc qdisc delete dev br0 root")
            fill_queue()
            self.stop()
            speed_up("br0")
            eventually(lambda: backlog_of("br0") == 0)  # It first waits out its last packet, for 1.4 s.
        self.router.start_server()
        self.expect_bill("egress", flow)

    def test_a_packet_can_pay_the_surcharge_while_later_ones_are_at_the_daemon(self):
        """It cannot if it is released before the control thread has woken, so some pauses do lose packets."""
        def pause_loses_nothing():
            slow_down("wan0", "15mbit")
            with Flow(MEMBERS[0], CAP) as flow:
                eventually(lambda: flow.sent - len(flow.times) > 200)
                self.pause_server(0.07)
                speed_up("wan0")
            run("tc qdisc delete dev wan0 root", "router")
            return len(flow.times) == flow.sent
        self.lay("10Gbps")
        eventually(pause_loses_nothing)

    def test_keeps_the_cap_behind_a_class_that_stalls_while_others_flow(self):
        self.lay()
        slow_down("lan0", "1mbit")
        run("tc class add dev lan0 parent 1: classid 1:2 htb rate 10gbit burst 1m", "router")
        run("tc filter add dev lan0 parent 1: protocol ipv6 u32 match u32 0 0 classid 1:2", "router")
        self.router.tidegate(f"group set acme --members {MEMBERS[0]} --wait")
        with Flow(MEMBERS[0], 2 * CAP, inwards=True) as flow, Flow(MEMBERS[1], 5 * CAP, inwards=True):
            time.sleep(0.5)
            speed_up("lan0")
            time.sleep(1.2)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    def fullest_second_behind_a_class_that_holds_some_traffic(self, queue=""):
        slow_down("lan0", "8kbit")
        if queue:
            run(f"tc qdisc add dev lan0 parent 1:1 {queue}", "router")
        run("tc class add dev lan0 parent 1: classid 1:2 htb rate 10gbit burst 1m", "router")
        run("tc filter add dev lan0 parent 1: protocol ipv6 u32 match u32 0 0 classid 1:2", "router")
        self.router.tidegate(f"group set acme --members {' '.join(MEMBERS)}")
        self.router.tidegate("group set bystander --cap 20Mbps --members 2001:db8:1::4 --wait")
        for last in 3, 4:
            run(f"ip address add 2001:db8:1::{last}/64 dev eth0 nodad", "customer")
        with (Flow(MEMBERS[1], CAP, inwards=True) as free, Flow("2001:db8:1::3", 5 * CAP, inwards=True),
              Flow("2001:db8:1::4", 1.2 * CAP, inwards=True) as bystander):
            with Flow(MEMBERS[0], CAP, inwards=True) as held:
                eventually(lambda: backlog_of("lan0") > 600)
                held.send = lambda _: None
                stalled = time.time()
                time.sleep(1.5)
                with floor(self):  # A long look would hold up the senders, which are threads of this process.
                    eventually(lambda: fullest_second(bystander, since=max(stalled, time.time() - 3))
                               > 0.75 * CAP, 20)
                speed_up("lan0")
                eventually(lambda: backlog_of("lan0") < 100)
                time.sleep(0.5)
        self.assertLessEqual(fullest_second(free), STRICT * CAP)
        return fullest_second(free, held)

    def test_keeps_the_cap_behind_a_class_that_has_held_only_some_of_its_traffic(self):
        self.lay()
        self.router.tidegate(f"ceiling set acme {MEMBERS[0]} --cap 20Mbps")
        self.assertLessEqual(self.fullest_second_behind_a_class_that_holds_some_traffic(), STRICT * CAP)

    def test_keeps_the_cap_behind_a_class_beside_another_filter(self):
        self.lay()
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 egress u32 match u32 0 0 classid :1", "router")
        self.assertLessEqual(self.fullest_second_behind_a_class_that_holds_some_traffic(), STRICT * CAP)

    def test_known_issue_keeps_the_cap_behind_a_class_that_may_drop_old_packets(self):
        self.lay()
        fullest = self.fullest_second_behind_a_class_that_holds_some_traffic("pfifo_head_drop limit 1000")
        self.expect_known_excess(fullest, STRICT + 1000 * 8 * LENGTH / CAP)

    def test_keeps_the_cap_behind_a_queue_that_its_traffic_has_left_for_another_device(self):
        self.lay(cap=None)
        lay_link("wan1", "internet", ("203.0.113.1",), ("203.0.113.2",), "eth1")
        run("sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.eth1.rp_filter=0", "internet")
        self.start()
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(0.5)
            slow_down("wan0", "8kbit")
            eventually(lambda: backlog_of("wan0") > 300)
            run(f"ip route add {OUTSIDE[0]} via 203.0.113.2", "router")
            time.sleep(1.5)
            speed_up("wan0")
            eventually(lambda: backlog_of("wan0") == 0)
            recovered = time.time()
            eventually(lambda: fullest_second(flow, since=recovered) > 0.9 * CAP, 20)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    def test_keeps_the_cap_behind_a_queue_that_filled_under_the_last_daemon(self):
        self.lay()
        slow_down("wan0", "1mbit")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1.5)
            self.router.replace_server()
            speed_up("wan0")
            time.sleep(1.5)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    def test_a_packet_that_has_waited_for_arp_is_not_overtaken(self):
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, {max(cores)})  # On two, the kernel itself lets new packets pass those.
        self.lay()
        run("sysctl -w net.ipv4.neigh.wan0.unres_qlen_bytes=10000000", "router")
        run("sysctl -w net.ipv4.conf.eth0.arp_ignore=8", "internet")
        for rate in 0.9 * CAP, 1.1 * CAP, 2 * CAP:
            for host in "router", "internet":
                run("ip neighbour flush 198.51.100.0/24", host)
            with Flow(MEMBERS[0], rate) as flow:
                eventually(lambda: flow.sent > 1000)
                answers("internet", "198.51.100.1")  # Its own request tells the router where it is.
                eventually(lambda: len(flow.numbers) > 300)
            self.assertTrue(flow.numbers == sorted(flow.numbers), rate)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
