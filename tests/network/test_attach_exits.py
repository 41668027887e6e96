"""What becomes of a packet between an attached server's verdict and the wire, and what is billed for it.

Usage: test_attach_exits.py TIDEGATE_PROGRAM [TEST]
"""
import json
import socket
import struct
import sys
import time
import unittest

from attached_router import GATEWAYS, MEMBERS, NEIGHBOUR, OUTSIDE, skip_without_bpf
from network import enter_own_namespaces, eventually, made_on, run
from test_attach import CAP, LENGTH, STRICT, Flow, RouterTest, fullest_second, socket_on, socket_pair

IP_MTU_DISCOVER = 10
MORE_FRAGMENTS = 0x2000


def slow_down(device, rate):
    run(f"tc qdisc add dev {device} root handle 1: htb default 1", "router")
    run(f"tc class add dev {device} parent 1: classid 1:1 htb rate {rate}", "router")


def speed_up(device):
    run(f"tc class change dev {device} parent 1: classid 1:1 htb rate 1gbit burst 1m", "router")


def masquerade():
    run(["nft", "table ip nat { chain out { type nat hook postrouting priority 100; masquerade; }; }"],
        "router")


class Bills(RouterTest):
    def gap_seconds(self):
        intervals = json.loads(self.router.tidegate("usage acme --from 1h --json"))["intervals"]
        return sum(gap["seconds"] for interval in intervals for gap in interval["gaps"])

    def test_does_not_bill_what_the_firewall_drops(self):
        self.lay("10Gbps")
        run(["nft", "table ip own { chain through { type filter hook forward priority 0; "
             f"ip saddr {NEIGHBOUR} drop; }}; }}"], "router")
        with Flow(MEMBERS[0], CAP) as passed, Flow(NEIGHBOUR, CAP):
            time.sleep(0.2)
        self.expect_bill("egress", passed)

    def test_does_not_bill_what_has_waited_for_the_daemon_and_has_no_route(self):
        self.lay()
        run(f"ip route add blackhole {OUTSIDE[1]}", "router")
        with Flow(MEMBERS[0], CAP) as passed, Flow(MEMBERS[1], CAP):
            time.sleep(1)
        self.expect_bill("egress", passed)

    def test_does_not_bill_a_source_for_what_a_second_members_cap_drops(self):
        self.lay(cap=None)
        self.router.write_region(["lan0", "wan0"])
        self.router.start_server()
        self.router.tidegate(f"group set acme --cap 1Gbps --members {MEMBERS[0]} --wait")
        self.router.tidegate(f"group set shop --cap 20Mbps --members {OUTSIDE[0]} --wait")
        with Flow(MEMBERS[0], 3 * CAP) as flow:
            time.sleep(2)
        self.expect_full_cap(flow)
        self.expect_bill("egress", flow)
        self.assertEqual(self.billed("ingress", "shop"), self.billed("egress"))

    def test_does_not_bill_what_a_full_queue_refuses(self):
        self.lay("10Gbps")
        for device, direction in (("wan0", "egress"), ("lan0", "ingress")):
            slow_down(device, "1mbit")
            with Flow(MEMBERS[0], 4 * CAP, inwards=device == "lan0") as flow:
                time.sleep(1)
                speed_up(device)
                time.sleep(0.3)
            self.assertLess(len(flow.times), 0.7 * flow.sent)
            self.expect_bill(direction, flow)

    def test_a_loss_that_it_could_not_trace_is_a_gap(self):
        self.lay("10Gbps")
        time.sleep(3)  # Until the gap of the start has closed.
        before = self.gap_seconds()
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1)
        self.expect_bill("egress", flow)
        self.assertEqual(self.gap_seconds(), before)
        run("tc qdisc add dev wan0 root pfifo limit 0", "router")
        with Flow(MEMBERS[0], CAP) as lost:
            time.sleep(1)
        eventually(lambda: self.gap_seconds() > before, 20)
        self.assertLess(self.billed("egress"), LENGTH * (len(flow.times) + lost.sent / 10))

    @unittest.expectedFailure
    def test_known_issue_does_not_bill_what_a_queue_takes_and_drops_later(self):
        self.lay("10Gbps")
        slow_down("wan0", "1mbit")
        run("tc qdisc add dev wan0 parent 1:1 pfifo limit 1000", "router")
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(0.3)
            run("tc qdisc delete dev wan0 root", "router")
        self.expect_bill("egress", flow)

    @unittest.expectedFailure
    def test_known_issue_bills_all_when_a_successor_crashes_in_its_first_second(self):
        self.lay("10Gbps")
        time.sleep(1.5)
        with Flow(MEMBERS[0], CAP) as flow:
            self.router.replace_server()
            time.sleep(0.1)
            self.router.nodes["s0"].kill()
            self.router.nodes["s0"].wait()
        self.router.start_server()
        self.expect_bill("egress", flow)

    def test_names_the_top_talkers_of_what_the_kernel_decides(self):
        self.lay("10Gbps")
        with Flow(MEMBERS[1], 3 * CAP) as heavy, Flow(NEIGHBOUR, CAP) as light:
            time.sleep(3)
        self.expect_bill("egress", heavy, light)
        self.assertLess(self.router.handed_over(), light.sent / 10)
        answer = json.loads(self.router.tidegate("explain acme --json"))["egress"]
        self.assertEqual([one["address"] for one in answer["top_talkers"]], [MEMBERS[1], NEIGHBOUR])
        for talker, flow in zip(answer["top_talkers"], (heavy, light)):
            self.assertAlmostEqual(talker["forwarded_bps"] / answer["forwarded"]["mean_bps"],
                                   len(flow.times) / len(heavy.times + light.times), delta=0.1)

    def test_bills_a_mirrored_packet_once(self):
        self.lay("10Gbps")
        run("ip link add mirror0 up type veth peer name mirror1", "router")
        run("ip link set mirror1 up", "router")
        run("tc qdisc add dev lan0 clsact", "router")
        run("tc filter add dev lan0 ingress u32 match u32 0 0 action mirred egress mirror dev mirror0",
            "router")
        time.sleep(0.5)  # For the daemon to see the device.
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(0.5)
        self.expect_bill("egress", flow)

    def test_bills_the_fragments_that_the_firewall_puts_together_and_makes_anew(self):
        self.lay("10Gbps")
        run(["nft", "table inet own { chain through { type filter hook forward priority 0; "
             "ct state new accept; }; }"], "router")
        size, sent = 4000, 0
        for member, header in zip(MEMBERS, (20, 48)):
            sender, receiver = socket_pair(member, False, socket.SOCK_DGRAM)
            with sender, receiver:
                sender.sendto(bytes(size), receiver.getsockname())
                receiver.settimeout(10)
                self.assertEqual(len(receiver.recv(size)), size)
            sent += 8 + size + 3 * header
        eventually(lambda: self.billed("egress") >= sent, 20)
        self.assertEqual(self.billed("egress"), sent)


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

    def test_a_slow_queue_costs_a_cap_with_room_nothing(self):
        self.lay("10Gbps")
        slow_down("wan0", "15mbit")
        with Flow(MEMBERS[0], CAP) as flow:
            time.sleep(1)
            speed_up("wan0")
            time.sleep(1)
        self.assertGreater(len(flow.times), 0.99 * flow.sent)

    @unittest.expectedFailure
    def test_known_issue_keeps_the_cap_behind_a_class_that_stalls_while_others_flow(self):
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

    @unittest.expectedFailure
    def test_known_issue_keeps_the_cap_behind_a_queue_that_filled_under_the_last_daemon(self):
        self.lay()
        slow_down("wan0", "1mbit")
        with Flow(MEMBERS[0], 2 * CAP) as flow:
            time.sleep(1.5)
            self.router.replace_server()
            speed_up("wan0")
            time.sleep(1.5)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    @unittest.expectedFailure
    def test_known_issue_charges_the_headers_of_the_fragments_that_the_router_makes(self):
        self.lay()
        run("ip link set wan0 mtu 576", "router")  # Each packet then leaves in three.
        flow = Flow(MEMBERS[0], 2 * CAP)
        flow.sender.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, 0)
        with flow:
            time.sleep(2.5)
        self.assertLessEqual(fullest_second(flow) * (LENGTH + 2 * 20) / LENGTH, STRICT * CAP)

    def test_keeps_the_cap_when_packets_have_waited_for_arp(self):
        self.lay()
        run("sysctl -w net.ipv4.neigh.wan0.unres_qlen_bytes=10000000", "router")
        for translate in (lambda: None, masquerade):
            translate()
            run("sysctl -w net.ipv4.conf.eth0.arp_ignore=8", "internet")
            run("ip neighbour flush dev wan0", "router")
            with Flow(MEMBERS[0], 2 * CAP) as flow:
                time.sleep(0.5)
                run("sysctl -w net.ipv4.conf.eth0.arp_ignore=0", "internet")
                time.sleep(2)
            self.assertLessEqual(fullest_second(flow), STRICT * CAP)
            self.assertGreater(fullest_second(flow), 0.8 * CAP)

    def test_keeps_the_cap_when_fragments_have_waited_for_the_rest_of_their_datagram(self):
        self.lay()
        masquerade()  # The router then puts fragments together.
        flow = Flow(MEMBERS[0], 2 * CAP)
        ends = socket.inet_aton(MEMBERS[0]) + socket.inet_aton(OUTSIDE[0])
        datagram = struct.pack("!HHHH", 9, flow.target[1], LENGTH - 20, 0).ljust(LENGTH - 20, b"\0")
        raw = made_on("customer", lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW))
        with raw:
            def send_fragments(flags_and_offset, part, gap):
                for number in range(1, 500):
                    header = struct.pack("!HHHHBBH", 0x4500, 0, number, flags_and_offset, 64,
                                         socket.IPPROTO_UDP, 0)
                    raw.sendto(header + ends + part, (OUTSIDE[0], 0))
                    time.sleep(gap)
            run("sysctl -w net.ipv4.ipfrag_max_dist=0", "router")
            send_fragments(MORE_FRAGMENTS, datagram[:1376], 0.001)
            with flow:
                time.sleep(1.2)
                send_fragments(1376 // 8, datagram[1376:], 0.0005)
                time.sleep(1)
        self.assertGreater(flow.numbers.count(0), 1)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)


class UpperDevice(RouterTest):
    """A second member is behind a device that is stacked on lan0, as a VLAN is on its trunk."""
    SECOND = "100.64.7.2"

    def flow_between_members(self):
        self.lay("10Gbps")
        run("ip netns add second")
        self.addCleanup(run, "ip netns delete second")
        run("ip link add upper up link lan0 type macvlan", "router")
        run("ip address add 100.64.7.1/24 dev upper", "router")
        run("ip link add upper link eth0 netns second type macvlan", "customer")
        run("ip link set upper up", "second")
        run(f"ip address add {self.SECOND}/24 dev upper", "second")
        self.router.tidegate(f"group set shop --cap 20Mbps --members {self.SECOND} --wait")
        time.sleep(1.5)  # For the daemon to see the device.
        return Flow(MEMBERS[0], 3 * CAP, sockets=[socket_on("customer", MEMBERS[0], socket.SOCK_DGRAM),
                                                  socket_on("second", self.SECOND, socket.SOCK_DGRAM)])

    def test_a_traced_packet_pays_its_destinations_cap(self):
        flow = self.flow_between_members()
        run("tc qdisc add dev lan0 root tbf rate 100mbit burst 20k latency 50ms", "router")
        with flow, socket_on("router", GATEWAYS[0], socket.SOCK_DGRAM) as own:
            time.sleep(1)
            for _ in range(90):  # A moment's queue, after which all packets are traced.
                own.sendto(bytes(LENGTH), (MEMBERS[0], 9))
            time.sleep(1.5)
        self.assertLessEqual(fullest_second(flow), STRICT * CAP)

    @unittest.expectedFailure
    def test_known_issue_does_not_bill_a_source_for_what_the_cap_below_drops(self):
        with self.flow_between_members() as flow:
            time.sleep(1)
        self.expect_bill("egress", flow)


if __name__ == "__main__":
    enter_own_namespaces()
    skip_without_bpf()
    RouterTest.program = sys.argv.pop(1)
    unittest.main()
