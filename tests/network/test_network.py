"""Real tools through kernel VXLAN and a region, with no workaround on any host.

Usage: test_network.py TIDEGATE_PROGRAM [TEST...]
"""
import functools
import http.server
import json
import pathlib
import random
import select
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import unittest

from network import (INNER, SERVERS, Network, enter_own_namespaces, eventually, health, made_on, outer, run,
                     words_for)

BOTH_WAYS = [("customer", "border"), ("border", "customer")]


def metric(name):
    """Summed over the servers."""
    lines = "".join(health(server, "/metrics") for server in SERVERS).splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith(f"tidegate_server_{name} "))


def udp_socket(host, port=0):
    made = made_on(host, lambda: socket.socket(type=socket.SOCK_DGRAM))
    made.bind((INNER[host][0], port))
    return made


def egress_of(group):
    return json.loads(network.tidegate(f"explain {group} --json"))["egress"]


def send_through_s1(last_byte, size=28, to=254):
    """One packet from 100.64.9.LAST_BYTE to 100.64.0.TO."""
    with made_on("s1", lambda: socket.socket(type=socket.SOCK_DGRAM)) as tunnel:
        datagram = bytes.fromhex(f"0800000000000100 ffffffffffff 020000000001 0800 4500{size:04x} 00000000"
                                 f"4011{0xa96d - size - last_byte - to:04x} 644009{last_byte:02x}"
                                 f"644000{to:02x}"
                                 f"00090009 {size - 20:04x}0000") + bytes(size - 28)
        tunnel.sendto(datagram, ("10.9.9.9", 4789))


class Flows:
    """Numbered packets from the customer on 32 ports, for as long as this is entered."""

    def __enter__(self):
        self.sent, self.arrived = 0, []
        self.sockets = [udp_socket("customer") for _ in range(32)]
        self.sink = udp_socket("border")
        self.sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.sink.settimeout(3)
        self.stopping = threading.Event()
        self.threads = [threading.Thread(target=work) for work in (self.send, self.receive)]
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        for each in [self.sink, *self.sockets]:
            each.close()

    def send(self):
        while not self.stopping.wait(0.002):
            self.sockets[self.sent % 32].sendto(b"%1000d" % self.sent, self.sink.getsockname())
            self.sent += 1

    def receive(self):
        while not (self.stopping.is_set() and len(self.arrived) == self.sent):
            try:
                self.arrived.append(int(self.sink.recv(2000)))
            except TimeoutError:
                if self.stopping.is_set():
                    return


class QuietFiles(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


class DualStackServer(socketserver.TCPServer):
    address_family = socket.AF_INET6


class StockTunnels(unittest.TestCase):
    def cap(self, rate):
        network.tidegate(f"group set acme --cap {rate} --members {' '.join(INNER['customer'])} --wait")

    def setUp(self):
        self.cap("1Gbps")

    def test_ping(self):
        for near, far in BOTH_WAYS:
            run("ip neighbour flush dev vx0", near)
            for address in INNER[far]:
                run(f"ping -c 3 -i 0.05 -w 30 -s 1400 {address}", near)
        self.assertGreaterEqual(metric("arp_packets_total"), 4)
        self.assertEqual(metric('lost_packets_total{cause="malformed"}'), 0)

    def test_curl(self):
        content = random.Random(1).randbytes(3_000_000)
        (network.folder / "file").write_bytes(content)
        handler = functools.partial(QuietFiles, directory=network.folder)
        for near, far in BOTH_WAYS:
            with made_on(far, lambda: DualStackServer(("::", 8000), handler)) as server:
                threading.Thread(target=server.serve_forever, daemon=True).start()
                for address in (INNER[far][0], f"[{INNER[far][1]}]"):
                    run(["curl", "-gfsS", "-o", network.folder / "copy", f"http://{address}:8000/file"], near)
                    self.assertTrue((network.folder / "copy").read_bytes() == content)
                server.shutdown()
        self.assertGreater(metric("finished_packets_total"), 0)

    def test_iperf3_is_held_to_the_cap(self):
        self.cap("20Mbps")
        for options in (f"-c {INNER['border'][0]}", f"-c {INNER['border'][1]} -R"):
            # A server of its own, as iperf3 resets a client that comes while it ends the last test.
            with subprocess.Popen(words_for("iperf3 -s -1", "border"), stdout=subprocess.DEVNULL) as server:
                try:
                    eventually(lambda: ":5201" in run("ss -ltn", "border"))
                    report = json.loads(run(f"iperf3 -J -t 3 -P 4 {options}", "customer"))
                finally:
                    server.kill()
            self.assertIsNone(report.get("error"))
            self.assertGreater(report["end"]["sum_received"]["bits_per_second"], 5e6)
            self.assertLess(report["end"]["sum_received"]["bits_per_second"], 22e6)

    def test_a_congestion_mark_on_the_way_to_a_server_reaches_the_receiver(self):
        tunnel = made_on("customer", lambda: socket.socket(type=socket.SOCK_DGRAM))
        with tunnel, udp_socket("border") as sink:
            sink.setsockopt(socket.IPPROTO_IP, socket.IP_RECVTOS, 1)
            sink.settimeout(30)
            tunnel.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 3)
            capable = bytes.fromhex("0800000000000100 ffffffffffff 020000000001 0800"
                                    "4502001c 00000000 4011b150 64400001 644000fe 0009")
            tunnel.sendto(capable + sink.getsockname()[1].to_bytes(2, "big") + bytes.fromhex("00080000"),
                          ("10.9.9.9", 4789))
            self.assertEqual(sink.recvmsg(100, 100)[1][0][2], b"\x03")

    def test_a_packet_too_big_for_the_next_hop_is_dropped_whole_and_explained(self):
        def ingress():
            return json.loads(network.tidegate("explain acme --json"))["ingress"]

        # The router fragments what the border sends, and a server gets it whole again.
        for link, host in (("border", None), ("eth0", "border")):
            run(f"ip link set {link} mtu 1600", host)
            self.addCleanup(run, f"ip link set {link} mtu 1500", host)
        run("ip link set vx0 mtu 1500", "border")
        self.addCleanup(run, "ip link set vx0 mtu 1450", "border")
        with udp_socket("border") as sender, udp_socket("customer") as sink:
            sink.settimeout(30)
            for size in (1423, 1422):
                sender.sendto(bytes(size), sink.getsockname())
            self.assertEqual(len(sink.recv(2000)), 1422)
        eventually(lambda: ingress()["dropped_bytes_by_cause"]["too_big"] == 1451)
        self.assertIn("too big", network.tidegate("explain acme"))
        self.assertEqual(metric('lost_packets_total{cause="too_big"}'), 1)
        for server in SERVERS:
            self.assertRegex(run("nstat -asz IpFragCreates", server), r"IpFragCreates +0 ")

    def check_that_s1_withdraws(self, group, spoil, mend, unprompted=False):
        """While `spoil` keeps its datagrams from leaving, it is not ready and bills nothing."""
        egress = functools.partial(egress_of, f"lost-{group}")

        def has_withdrawn():
            if not unprompted:
                send_through_s1(100)  # In no group.
            return network.routed == ["s0", "s2"]

        network.tidegate(f"group set lost-{group} --cap 1Gbps --members 100.64.9.{group} --wait")
        for command in spoil:
            run(command, "s1")
        try:
            eventually(has_withdrawn, patience_s=20)
            eventually(
                lambda: '"healthy": false' in json.dumps(json.loads(network.tidegate("status --json"))))
            send_through_s1(group)
            eventually(lambda: egress()["dropped_bytes_by_cause"]["not_sent"] == 28)
            self.assertEqual(egress()["forwarded"]["bytes"], 0)
            self.assertEqual(egress()["dropped_below_cap"]["bytes"], 28)
            self.assertEqual(network.routed, ["s0", "s2"])
        finally:
            run(*mend)
        eventually(lambda: network.routed == list(SERVERS), patience_s=20)

    def test_a_server_without_a_route_is_not_ready_and_bills_nothing_that_it_loses(self):
        route = f"unreachable {outer('border')}"
        self.check_that_s1_withdraws(1, [f"ip route add {route}"], (f"ip route del {route}", "s1"),
                                     unprompted=True)

    def restart_s1_with(self, **settings):
        def restart_with(text):
            file.write_text(text)
            network.restart("s1")
            eventually(lambda: health("s1", "/readyz") is not None)

        file = network.folder / "region.json"
        region = json.loads(file.read_text())
        self.addCleanup(eventually, lambda: network.routed == list(SERVERS))
        self.addCleanup(restart_with, file.read_text())
        region["servers"][1].update(settings)
        restart_with(json.dumps(region))

    def test_a_server_that_has_lost_its_data_address_is_not_ready(self):
        run("ip address del 10.9.9.9/32 dev lo", "s1")
        try:
            eventually(lambda: network.routed == ["s0", "s2"], patience_s=20)
        finally:
            run("ip address add 10.9.9.9/32 dev lo", "s1")
        eventually(lambda: network.routed == list(SERVERS), patience_s=20)

    def test_a_lost_data_address_counts_if_the_next_hops_are_of_the_other_family(self):
        run("ip address add fd09::9/128 dev lo nodad", "s1")
        self.restart_s1_with(data="[fd09::9]:4789")
        run("ip address del fd09::9/128 dev lo", "s1")
        eventually(lambda: health("s1", "/readyz") is None, patience_s=20)

    def test_a_link_local_data_address_is_lost_with_its_interface(self):
        for step in ["link add gone type veth", "link set gone up", "address add fe80::9/64 dev gone nodad"]:
            run(f"ip {step}", "s1")
        self.restart_s1_with(data="[fe80::9%gone]:4789")
        run("ip link del gone", "s1")
        eventually(lambda: health("s1", "/readyz") is None, patience_s=20)

    def test_a_lost_data_address_that_can_still_be_bound_is_noticed(self):
        def allow_any(allowed):
            setting = pathlib.Path("/proc/sys/net/ipv6/ip_nonlocal_bind")
            with made_on("s1", lambda: setting.open("w")) as file:
                file.write(allowed)

        self.addCleanup(allow_any, "0")
        allow_any("1")
        run("ip address add fd09::9/128 dev lo nodad", "s1")
        self.restart_s1_with(data="[fd09::9]:4789")
        run("ip address del fd09::9/128 dev lo", "s1")
        eventually(lambda: health("s1", "/readyz") is None, patience_s=20)
        run("ip route add local fd09::/64 dev lo", "s1")  # This gives it back, though no interface lists it.
        self.addCleanup(run, "ip route del local fd09::/64 dev lo", "s1")
        eventually(lambda: health("s1", "/readyz") is not None, patience_s=20)

    def test_a_link_local_next_hop_returns_with_an_interface_of_its_name(self):
        def lay_link():
            for step in ["link add near type veth peer name far", "link set near up", "link set far up",
                         "address add fe80::2/64 dev near nodad", "address add fe80::1/64 dev far nodad"]:
                run(f"ip {step}", "s1")

        lay_link()
        self.addCleanup(run, "ip link del near", "s1")
        self.restart_s1_with(next_hop="[fe80::1%near]:4790")
        run("ip link del near", "s1")
        eventually(lambda: health("s1", "/readyz") is None, patience_s=20)
        lay_link()
        eventually(lambda: health("s1", "/readyz") is not None, patience_s=20)
        with made_on("s1", lambda: socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)) as sink:
            sink.bind(("::", 4790))

            def arrives():
                send_through_s1(100)
                return select.select([sink], [], [], 0.2)[0] and len(sink.recv(100)) == 50

            eventually(arrives, patience_s=20)

    def test_so_does_a_link_local_data_address(self):
        def lay_link():
            run("ip link add yonder up type veth peer name near netns s1")
            run("ip address add fe80::1/64 dev yonder nodad")
            run("ip link set near up", "s1")
            run("ip address add fe80::2/64 dev near nodad", "s1")

        def comes_back():
            with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as tunnel:
                tunnel.bind(("::", 4790))
                datagram = bytes.fromhex("0800000000006400 ffffffffffff 020000000001 0800 45000014 00000000"
                                         "40fd0000 c6336401 c6336402")
                tunnel.sendto(datagram, ("fe80::2", 4789, 0, socket.if_nametoindex("yonder")))
                return select.select([tunnel], [], [], 0.2)[0] and tunnel.recv(100) == datagram

        lay_link()
        self.addCleanup(run, "ip link del yonder")
        self.restart_s1_with(data="[fe80::2%near]:4789", next_hop="[fe80::1%near]:4790",
                             ingress_next_hop="[fe80::1%near]:4791")
        eventually(comes_back, patience_s=20)
        run("ip link del yonder")
        lay_link()
        eventually(comes_back, patience_s=20)
        eventually(lambda: health("s1", "/readyz") is not None, patience_s=20)

    def test_a_relay_that_follows_its_link_outlasts_a_failed_start_and_keeps_its_override(self):
        def lay_link():
            for step in ["link add near up type veth peer name far", "link set far up",
                         "address add fe80::1/64 dev far nodad"]:
                run(f"ip {step}", "s1")

        def take_data_port():
            taker = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
            taker.setsockopt(socket.SOL_IP, 15, 1)  # IP_FREEBIND
            taker.bind(("fe80::2", 4789, 0, socket.if_nametoindex("near")))
            return taker

        lay_link()
        self.addCleanup(run, "ip link del near", "s1")
        run("ip address add fe80::2/64 dev near nodad", "s1")
        self.restart_s1_with(data="[fe80::2%near]:4789", next_hop="[fe80::1%near]:4790",
                             ingress_next_hop="[fe80::1%near]:4791")
        run([network.program, "override", "even-shares", "s1", "--config", network.folder / "region.json"])
        run("ip link del near", "s1")
        lay_link()
        with made_on("s1", take_data_port):
            run("ip address add fe80::2/64 dev near nodad", "s1")
            time.sleep(2)
        eventually(lambda: health("s1", "/readyz") is not None, patience_s=20)
        self.assertIn("even-shares", health("s1", "/v1/override"))

    def test_a_server_whose_gateway_is_dead_is_not_ready_and_bills_no_more(self):
        route = f"{outer('border')} via 10.0.11.77"
        self.addCleanup(run, "ip address del 10.0.11.77/24 dev s1")
        self.addCleanup(run, f"ip route del {route}", "s1")
        revive = ("ip address add 10.0.11.77/24 dev s1", None)
        self.check_that_s1_withdraws(2, [f"ip route add {route}"], revive)

    def test_a_dead_gateway_is_noticed_where_a_rule_leads_to_it(self):
        steps = ["route {} default via 10.0.11.76 table 101",
                 f"rule {{}} to {outer('border')} fwmark 8 table 101"]
        self.mark_tunnels(8)
        for step in steps:
            self.addCleanup(run, "ip " + step.format("del"), "s1")
        self.addCleanup(run, "ip address del 10.0.11.76/24 dev s1")
        self.check_that_s1_withdraws(4, ["ip " + step.format("add") for step in steps],
                                     ("ip address add 10.0.11.76/24 dev s1", None))

    def test_a_server_is_not_ready_where_a_rule_leads_to_no_route(self):
        self.mark_tunnels(9)
        rule = f"to {outer('border')} fwmark 9 blackhole"
        self.check_that_s1_withdraws(5, [f"ip rule add {rule}"], (f"ip rule del {rule}", "s1"))

    def test_a_server_comes_back_though_its_gateway_ignores_arp_from_the_anycast_address(self):
        route = f"{outer('border')} via 10.0.11.75"
        self.addCleanup(run, "nft delete table arp picky")
        for step in ["table arp picky", "chain arp picky in { type filter hook input priority 0 ; }",
                     "rule arp picky in arp saddr ip 10.9.9.9 arp daddr ip 10.0.11.75 drop"]:
            run(f"nft add {step}")
        self.addCleanup(run, "ip address del 10.0.11.75/24 dev s1")
        self.addCleanup(run, f"ip route del {route}", "s1")
        self.check_that_s1_withdraws(6, [f"ip route add {route}"],
                                     ("ip address add 10.0.11.75/24 dev s1", None))

    def test_what_a_servers_own_queue_refuses_is_not_billed(self):
        network.tidegate("group set queued --cap 1Gbps --members 100.64.9.7 --wait")
        run("tc qdisc add dev eth0 root tbf rate 1gbit burst 1200 limit 100000", "s1")  # Drops longer ones.
        self.addCleanup(run, "tc qdisc del dev eth0 root", "s1")
        for size in (1400, 100):
            send_through_s1(7, size)
        eventually(lambda: egress_of("queued")["offered"]["bytes"] == 1500)
        self.assertEqual(egress_of("queued")["forwarded"]["bytes"], 100)
        self.assertEqual(egress_of("queued")["dropped_bytes_by_cause"]["not_sent"], 1400)

    def test_a_server_whose_device_refuses_a_next_hop_is_not_ready(self):
        chain = "chain netdev wall out { type filter hook egress device eth0 priority 0 ; }"
        self.check_that_s1_withdraws(8, ["nft add table netdev wall", f"nft add {chain}",
                                         f"nft add rule netdev wall out ip daddr {outer('border')} drop"],
                                     ("nft delete table netdev wall", "s1"))

    def queue_tunnels(self, rate, queue):
        """Control traffic goes round it."""
        self.addCleanup(run, "tc qdisc del dev eth0 root", "s1")
        self.addCleanup(run, "nft delete table ip slow", "s1")
        for command in ["tc qdisc add dev eth0 root handle 1: htb",
                        f"tc class add dev eth0 parent 1: classid 1:1 htb rate {rate} burst 1 cburst 1",
                        f"tc qdisc add dev eth0 parent 1:1 {queue}", "nft add table ip slow",
                        "nft add chain ip slow out { type filter hook output priority 0 ; }",
                        "nft add rule ip slow out udp dport 4789 meta priority set 1:1"]:
            run(command, "s1")

    def test_a_server_stays_ready_while_one_next_hop_fills_the_link_to_both(self):
        self.queue_tunnels("100kbit", "pfifo limit 2")
        for _ in range(40):
            for _ in range(20):
                send_through_s1(100, size=1400, to=1)
                time.sleep(0.002)
            send_through_s1(100, size=1400, to=1)
            send_through_s1(100)
            self.assertIsNotNone(health("s1", "/readyz"))

    def test_what_goes_to_a_link_that_never_had_a_carrier_is_not_billed(self):
        network.tidegate("group set unstamped --cap 1Gbps --members 100.64.9.9 --wait")
        self.addCleanup(run, "ip link del dark", "s1")
        for step in ["link add dark up type veth", "address add 10.0.30.2/24 dev dark",  # It has no carrier.
                     "neighbour add 10.0.30.1 lladdr 02:00:00:00:00:01 dev dark"]:
            run(f"ip {step}", "s1")
        self.restart_s1_with(next_hop="10.0.30.1:4789")
        send_through_s1(9, size=1400)
        eventually(lambda: egress_of("unstamped")["offered"]["bytes"] == 1400)
        self.assertEqual(egress_of("unstamped")["forwarded"]["bytes"], 0)

    def mark_tunnels(self, mark, match=""):
        self.addCleanup(run, "nft delete table ip marks", "s1")
        for step in ["table ip marks", "chain ip marks out { type route hook output priority 0 ; }",
                     f"rule ip marks out udp dport 4789 {match} meta mark set {mark}"]:
            run(f"nft add {step}", "s1")

    def test_a_server_whose_firewall_forbids_a_next_hop_is_not_ready(self):
        self.check_that_s1_withdraws(3, ["nft add table ip wall",
                                         "nft add chain ip wall out { type filter hook output priority 0 ; }",
                                         f"nft add rule ip wall out ip daddr {outer('border')} drop"],
                                     ("nft delete table ip wall", "s1"))

    def test_a_dead_gateway_that_datagrams_do_not_take_stops_none(self, rule="ipproto udp dport 4789"):
        for thing, words in [("route", "default via 10.0.11.1 table 100"), ("rule", f"{rule} table 100"),
                             ("route", f"{outer('border')} via 10.0.11.78")]:
            run(f"ip {thing} add {words}", "s1")
            self.addCleanup(run, f"ip {thing} del {words}", "s1")
        self.check_that_s1_stays_ready()

    def check_that_s1_stays_ready(self):
        """Meanwhile its kernel is kept asking for the gateway of its main table."""
        with made_on("s1", lambda: socket.socket(type=socket.SOCK_DGRAM)) as other:
            for _ in range(20):
                other.sendto(b"", (outer("border"), 9))
                time.sleep(0.2)
                self.assertIsNotNone(health("s1", "/readyz"))

    def test_a_dead_gateway_that_datagrams_do_not_take_stops_none_on_a_busy_link(self):
        run("tc qdisc add dev eth0 root tbf rate 10mbit burst 10000 limit 1000000", "s1")
        self.addCleanup(run, "tc qdisc del dev eth0 root", "s1")
        done = threading.Event()

        def keep_a_queue():
            with made_on("s1", lambda: socket.socket(type=socket.SOCK_DGRAM)) as bulk:
                bulk.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 20000)
                while not done.is_set():
                    bulk.sendto(bytes(1400), ("10.0.11.1", 9))

        sender = threading.Thread(target=keep_a_queue)
        sender.start()
        self.addCleanup(sender.join)
        self.addCleanup(done.set)
        self.test_a_dead_gateway_that_datagrams_do_not_take_stops_none()

    def test_a_dead_gateway_that_only_empty_datagrams_take_stops_none(self):
        self.mark_tunnels(7, match="@th,96,24 1")  # By the VNI.
        self.test_a_dead_gateway_that_datagrams_do_not_take_stops_none(rule="fwmark 7")
        run(f"ping -c 1 -w 30 {INNER['border'][0]}", "customer")
        with Flows() as flows:
            self.check_that_s1_stays_ready()
        self.assertEqual(sorted(set(range(flows.sent)) - set(flows.arrived)), [])

    def test_a_server_comes_back_with_its_traffics_gateway_though_empty_datagrams_take_a_dead_one(self):
        self.mark_tunnels(6, match="@th,96,24 1")
        self.addCleanup(run, "ip address del 10.0.11.73/24 dev s1")
        steps = ["route {} default via 10.0.11.73 table 102", f"route {{}} {outer('border')} via 10.0.11.74",
                 f"rule {{}} to {outer('border')} fwmark 6 table 102"]
        for step in steps:
            self.addCleanup(run, "ip " + step.format("del"), "s1")
        self.check_that_s1_withdraws(10, ["ip " + step.format("add") for step in steps],
                                     ("ip address add 10.0.11.73/24 dev s1", None))

    def test_a_rolling_restart_loses_no_packet(self):
        run(f"ping -c 1 -w 30 {INNER['border'][0]}", "customer")
        with Flows() as flows:
            for server in SERVERS:
                network.tidegate(f"fleet cordon {server} --wait")
                network.restart(server)
                network.tidegate(f"fleet uncordon {server}")
            eventually(lambda: network.routed == list(SERVERS))
            time.sleep(0.5)
        self.assertGreater(flows.sent, 500)
        self.assertEqual(sorted(set(range(flows.sent)) - set(flows.arrived)), [])


if __name__ == "__main__":
    enter_own_namespaces()
    with tempfile.TemporaryDirectory() as scratch:
        network = Network(pathlib.Path(sys.argv.pop(1)).resolve(), pathlib.Path(scratch))
        passed = unittest.main(exit=False, verbosity=2).result.wasSuccessful()
        network.close()
    sys.exit(0 if passed else 1)
