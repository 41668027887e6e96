"""Ways in which providers wire a machine. Each function changes the plain router of attached_router.py.

The member's end is lan0 and the far end is wan0, unless a function says otherwise. Those that take parts of
Linux which a small kernel lacks are in module_layouts.py.
"""
import dataclasses
import json
import os
import pathlib
import re
import shutil
import subprocess
import unittest

from attached_router import (GATEWAYS, MEMBERS, OUTSIDE, attach_program, is_soon_back_in_front, lay_link,
                             masquerade)
from network import eventually, run, words_for
from wiring import SECOND, bridge_over, filter_all, nft, on, on_router, spare_port, tunnel

MANUAL = pathlib.Path(__file__).parents[2] / "docs/platforms.md"
UPLINK = "198.51.100.1"  # The router's address there.
PUBLIC = "203.0.113.9"
PROVIDER = "100.64.0.9"  # The gateway of a hypervisor and of its guests.
GUEST = "100.64.0.7"
ROOMY_MTU = 1700  # For a link that carries whole packets inside others.


@dataclasses.dataclass
class Scene:
    """A conversation between a member and a peer, and the server's settings."""
    test: unittest.TestCase
    attach: list = dataclasses.field(default_factory=lambda: ["lan0"])
    uplinks: list = dataclasses.field(default_factory=list)
    xdp: list = dataclasses.field(default_factory=list)
    entry: dict = dataclasses.field(default_factory=dict)  # More of the server's settings.
    commands: str = ""  # For a shell. They make the group `acme`, in place of the judge.
    at_clsact: bool = False
    member: tuple = ("customer", MEMBERS[0])  # A host and an address.
    peer: tuple = ("internet", OUTSIDE[0])
    members: list = dataclasses.field(default_factory=list)  # The group's, if not the member's own address.
    peer_is_member: bool = False  # Of a second group, whose cap has room.
    aim: str = ""  # Where the member sends to, if the router translates that.
    overheads: tuple = (0, 0)  # Bytes that each packet is charged for a tunnel, up and down.
    wires: list = dataclasses.field(default_factory=lambda: ["lan0", "wan0"])  # Their queues will stall.
    router_reaches_member: bool = True
    sends_fragments: bool = True
    own_bytes_billed: range = range(1)  # For a known issue: the machine's that may be among the downloads.
    floods: bool = False  # The member's own copy of a frame can then be lost in a queue, while others leave.
    has_gap: bool = False  # The bill may have one, though it is exact.
    is_whole: bool = True  # Every device that the settings name is there.
    later: list = dataclasses.field(default_factory=list)  # Functions to call once the server is ready.

    def settings(self):
        return {name: getattr(self, name) for name in ("uplinks", "xdp") if getattr(self, name)} | self.entry

    def neighbours(self):
        """The ends to which the machine itself talks."""
        return [self.peer, self.member] if self.router_reaches_member else [self.peer]

    def add_host(self, name):
        run(f"ip netns add {name}")
        self.test.addCleanup(run, f"ip netns delete {name}")
        on(name, "ip link set lo up", "sysctl -w net.ipv6.conf.default.accept_dad=0")


def named(name, step):
    step.__name__ = name
    return step


def word_for(devices):
    return "_".join(devices).replace("*", "s")


def attach(*devices):
    def step(scene):
        scene.attach = list(devices)
    return named(f"attach_{word_for(devices)}", step)


def uplinks(*devices):
    def step(scene):
        scene.attach, scene.uplinks = [], list(devices)
    return named(f"uplink_{word_for(devices)}", step)


def recipe(heading):
    """The server's entry and the commands are those under that heading of the manual."""
    def step(scene):
        section = MANUAL.read_text().partition(f"### {heading}\n")[2]
        entry, scene.commands = re.search(r"```json\n(.*?)```\s*```sh\n(.*?)```", section, re.S).groups()
        scene.attach, scene.entry = [], json.loads(entry)
    return named("recipe_for_" + heading.lower().replace(" ", "_"), step)


def later(step, member=None):
    """The step comes only when the server is ready. If it moves the member, `member` is the new address."""
    def plan(scene):
        scene.members = [member] if member else scene.members
        scene.later.append(lambda: step(scene))
    return named(f"later_{step.__name__}", plan)


def and_attach_lan0(scene):
    scene.attach = ["lan0"]


def clsact(scene):
    scene.at_clsact = True


def xdp(scene):
    scene.xdp = ["lan0", "wan0"]
    scene.wires = []  # XDP stands aside for a queue.
    for host in "customer", "internet":
        run("ethtool -K eth0 tx off gro on", host)
    on_router(*(f"sysctl -w net.ipv4.conf.{device}.rp_filter=0" for device in ("all", *scene.xdp)))


def ipv6(scene):
    scene.member, scene.peer = ("customer", MEMBERS[1]), ("internet", OUTSIDE[1])


def move_member(device, customers_device="eth0"):
    """The member's subnet goes from lan0 to that device."""
    for host, old, new, address in (("router", "lan0", device, GATEWAYS[0]),
                                    ("customer", "eth0", customers_device, MEMBERS[0])):
        on(host, f"ip address flush dev {old}", f"ip link set {new} up",
           f"ip address add {address}/24 dev {new}")
    run(f"ip route replace default via {GATEWAYS[0]}", "customer")


def make_room(device):
    on_router(f"ip link set {device} mtu {ROOMY_MTU}")
    run(f"ip link set eth0 mtu {ROOMY_MTU}", "customer" if device == "lan0" else "internet")


# NAT


def masquerading(_):
    masquerade()


def destination_nat(scene):
    """The member reaches the peer by the router's own address, as at a load balancer."""
    scene.aim = GATEWAYS[0]
    nft("table ip front { chain in { type nat hook prerouting priority -100; "
        f"ip saddr {MEMBERS[0]} ip daddr {GATEWAYS[0]} dnat to {OUTSIDE[0]}; }}; }}")


def one_to_one_nat(scene):
    """An uplink sees the public address, and a members' port the private one."""
    scene.members = [PUBLIC] if scene.uplinks else []
    nft("table ip elastic { "
        f"chain in {{ type nat hook prerouting priority -100; ip daddr {PUBLIC} dnat to {MEMBERS[0]}; }}; "
        "chain out { type nat hook postrouting priority 100; "
        f"ip saddr {MEMBERS[0]} snat to {PUBLIC}; }}; }}")


def floating_address(scene):
    """The peer is known by another address than its own."""
    scene.aim = PUBLIC
    nft("table ip floating { chain in { type nat hook prerouting priority -100; "
        f"ip daddr {PUBLIC} dnat to {scene.peer[1]}; }}; }}")


# Bridges and macvlans that route


def lan_bridge(_):
    bridge_over("lan0", GATEWAYS[0])


def wan_bridge(_):
    bridge_over("wan0", UPLINK)


def bridge_firewall(_):
    on_router("ip link set br0 type bridge nf_call_iptables 1")


def no_bridge_firewall(_):
    on_router("sysctl -e -w net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0")


def bridge_queue(_):
    on_router("tc qdisc add dev br0 root tbf rate 1gbit burst 1m limit 1m")


def lan_macvlan(_):
    on_router("ip link add upper link lan0 type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1")
    move_member("upper")


def macvlan_on_a_bridge(_):
    """The bridge's own NAT can take frames away from the macvlan."""
    on_router("ip link add lower up type bridge nf_call_iptables 1", "ip link set lan0 master lower",
              "ip link add upper link lower type macvlan", "sysctl -w net.ipv4.conf.all.arp_ignore=1",
              "sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lower.rp_filter=0")
    move_member("upper")


def flooding(scene):
    """Requires br0 over lan0. It never learns where the member is, and has two more attached ports."""
    on_router("bridge link set dev lan0 learning off", "ip link set br0 type bridge fdb_flush")
    scene.floods = True
    for port in "lan1", "lan2":
        on_router(f"ip link set {spare_port(port)} master br0")
        scene.attach.append(port)


def veth_pair(_):
    on_router("ip link add left up type veth peer name right", "ip link set right up")


def peer_is_member(scene):
    scene.peer_is_member = True


# Tunnels that end on the router


def roomy_tunnel(device, host, near, far, subnet):
    make_room(device)
    inner = tunnel(host, near, far, subnet)
    for end in "router", host:
        run("ip link set vx0 mtu 1500", end)
    return inner


def vxlan_to_peer(scene):
    scene.peer = "internet", roomy_tunnel("wan0", "internet", UPLINK, OUTSIDE[0], "203.0.113")
    run("ip route add 100.64.0.0/24 via 203.0.113.1", "internet")


def vxlan_to_member(scene):
    """The member is the inner address."""
    scene.member = "customer", roomy_tunnel("lan0", "customer", GATEWAYS[0], MEMBERS[0], "100.64.9")
    run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")


def outer_address_is_member(scene):
    scene.members, scene.overheads = [MEMBERS[0]], (0, 50)


def vxlan_by_routes(scene):
    """The router's device learns the far end from each packet's route."""
    inner, address = "100.64.9.2", "02:00:00:00:00:02"
    make_room("lan0")
    on_router("ip link add vx0 up mtu 1500 type vxlan external dstport 4789",
              "ip address add 100.64.9.1/32 dev vx0",
              f"ip route add {inner}/32 encap ip id 1 dst {MEMBERS[0]} dev vx0",
              f"ip neighbour add {inner} lladdr {address} dev vx0")
    router = json.loads(run("ip -json link show vx0", "router"))[0]["address"]
    on("customer", f"ip link add vx0 up mtu 1500 address {address} type vxlan id 1 remote {GATEWAYS[0]} "
       "dstport 4789", f"ip address add {inner}/24 dev vx0",
       f"ip neighbour add 100.64.9.1 lladdr {router} dev vx0", f"ip route add {OUTSIDE[0]} via 100.64.9.1")
    scene.member = "customer", inner


# The operator's own filters and programs


def mirror(_):
    spare_port("mon0")
    for side in "ingress", "egress":
        filter_all("lan0", side, "mirred egress mirror dev mon0")
    on_router("tc qdisc add dev mon0 root tbf rate 1mbit burst 70000 limit 30000")


def accepting_programs(_):
    """They are older than the server's. GRO leaves bytes in a packet which Linux copies to `tc_index`."""
    for device, host in ("lan0", "customer"), ("wan0", "internet"):
        run("ethtool -K eth0 tso off", host)
        on_router(f"ethtool -K {device} gro on")
        attach_program(device, "ingress", "b700000000000000 9500000000000000")  # return TCX_PASS


def program_in_front(scene):
    """It accepts every packet. The server must get back in front of it."""
    scene.has_gap = True
    for side in "ingress", "egress":
        is_soon_back_in_front(side, at_tcx=not scene.at_clsact)


def incoming_ifb(_):
    on_router("ip link add entrance up type ifb")
    filter_all("lan0", "ingress", "mirred egress redirect dev entrance")


def outgoing_ifbs(scene):
    for device in scene.wires:
        on_router(f"ip link add ifb-{device} up type ifb")
        filter_all(device, "egress", f"mirred egress redirect dev ifb-{device}")
    scene.wires = [f"ifb-{device}" for device in scene.wires]


def outgoing_redirect(scene):
    """Another device sends all that is routed to wan0."""
    scene.wires = ["lan0", spare_port("wan1")]
    address = json.loads(run("ip -json link show eth0", "internet"))[0]["address"]
    on("internet", f"ip link set wan1 address {address}",
       "sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.wan1.rp_filter=0")
    filter_all("wan0", "egress", "mirred egress redirect dev wan1")


# More uplinks


def second_uplink(scene):
    """The default route leaves by wan1, and the peer is beyond that."""
    lay_link("wan1", "internet", ("192.0.2.1",), ("192.0.2.2",), "eth1")
    on("internet", f"ip address add {PUBLIC} dev lo", "ip route replace default via 192.0.2.1")
    on_router("ip route add default via 192.0.2.2")
    scene.peer, scene.wires = ("internet", PUBLIC), ["lan0", "wan1"]


# Hypervisors and containers. A veth stands in for a guest's TAP, as Linux then times the guest's packets.


def hypervisor(scene):
    """The guest is on a bridge with the uplink, and its port is tap100i0."""
    on_router("ip address flush dev lan0", "ip address flush dev wan0", "ip link set lan0 down",
              "ip link set lan0 name tap100i0 up",
              "ip link add vmbr0 up address 02:00:00:00:00:07 type bridge",
              "ip link set wan0 master vmbr0", "ip link set tap100i0 master vmbr0",
              f"ip address add {GATEWAYS[0]}/24 dev vmbr0", f"ip route add default via {PROVIDER}")
    on("internet", "ip route delete default", f"ip address add {PROVIDER}/24 dev eth0")
    run(f"ip route replace default via {PROVIDER}", "customer")
    scene.wires = ["tap100i0", "wan0"]


def managed_elsewhere(_):
    """The hypervisor's own default route leaves by another card."""
    on_router("ip route replace default via 10.0.0.1")


def guests_firewall(_):
    """As Proxmox gives each guest a bridge of its own, and joins that to the uplink's."""
    on_router("ip link add fwbr100i0 up type bridge nf_call_iptables 1",
              "ip link set tap100i0 master fwbr100i0",
              "ip link add fwln100i0 up master fwbr100i0 type veth peer name fwpr100p0",
              "ip link set fwpr100p0 up master vmbr0")


def add_guest(scene, host, port, address):
    scene.add_host(host)
    on_router(f"ip link add {port} up master vmbr0 type veth peer name eth0 netns {host}")
    on(host, "ip link set eth0 up", f"ip address add {address}/24 dev eth0",
       f"ip route add default via {PROVIDER}")
    return host, address


def guest_as_peer(scene):
    scene.peer = add_guest(scene, "guest", "tap101i0", GUEST)
    scene.peer_is_member, scene.wires = True, ["tap100i0", "tap101i0"]


def new_guest(scene):
    """It is the member."""
    scene.member, scene.wires = add_guest(scene, "guest", "tap101i0", GUEST), ["tap101i0", "wan0"]


def guest_on_another_kind_of_port(scene):
    """It is the member."""
    scene.member = add_guest(scene, "guest", "veth101i0", GUEST)


def stopped_guest(scene):
    """The settings name its port, which is not there."""
    scene.attach.append("tap101i0")
    scene.is_whole = False


def other_guest(scene):
    add_guest(scene, "guest", "tap101i0", GUEST)


def other_guest_goes(_):
    on_router("ip link delete tap101i0")


def guest_on_a_macvtap(_):
    on_router("ip link add macvtap0 link wan0 up type macvtap mode bridge")


def container_on_a_bridge(scene):
    """As Docker makes one, without its NAT."""
    on_router("ip link add docker0 up type bridge", "ip address add 100.64.1.1/24 dev docker0",
              "ip link add veth4f2a up master docker0 type veth peer name eth0 netns " + container(scene))
    on("container", "ip link set eth0 up", f"ip address add {SECOND}/24 dev eth0",
       "ip route add default via 100.64.1.1")
    scene.member, scene.wires = ("container", SECOND), ["veth4f2a", "wan0"]


def routed_container(scene):
    """As Calico makes one: no bridge, a route for each container, and the machine answers its ARP."""
    on_router("ip link add cali4f2a up type veth peer name eth0 netns " + container(scene),
              "sysctl -w net.ipv4.conf.cali4f2a.proxy_arp=1 net.ipv4.neigh.cali4f2a.proxy_delay=0",
              f"ip route add {SECOND} dev cali4f2a", f"ip route add default via {OUTSIDE[0]}")
    on("container", "ip link set eth0 up", f"ip address add {SECOND}/32 dev eth0",
       "ip route add default via 169.254.1.1 dev eth0 onlink")
    scene.member, scene.wires = ("container", SECOND), ["cali4f2a", "wan0"]


def container(scene):
    scene.add_host("container")
    return "container"


def container_on_the_uplink(scene, kind):
    address = "198.51.100.9"
    command = f"ip link add eth0 link wan0 netns {container(scene)} type {kind}"
    if subprocess.run(words_for(command, "router"), capture_output=True).returncode != 0:
        raise unittest.SkipTest(f"it takes {kind}")
    on("container", "ip link set eth0 up", f"ip address add {address}/24 dev eth0")
    scene.member, scene.wires, scene.router_reaches_member = ("container", address), ["wan0"], False


def macvlan_container(scene):
    container_on_the_uplink(scene, "macvlan mode bridge")


def open_vswitch(scene, datapath):
    """Requires a hypervisor, whose bridge it replaces."""
    if not shutil.which("ovs-vswitchd"):
        raise unittest.SkipTest("it takes Open vSwitch")
    folder = scene.test.router.folder
    environment = {**os.environ, **{f"OVS_{name}DIR": str(folder) for name in ("RUN", "DB", "LOG")}}

    def start(command):
        words = words_for(f"{command} --verbose=console:err", "router")
        scene.test.router.nodes[command] = subprocess.Popen(words, env=environment)
    run(f"ovsdb-tool create {folder}/conf.db")
    start(f"ovsdb-server --remote=punix:{folder}/db.sock")
    eventually((folder / "db.sock").exists)
    start("ovs-vswitchd")
    on_router("ip link delete vmbr0",
              f"ovs-vsctl --db=unix:{folder}/db.sock init -- add-br vmbr0 -- set bridge vmbr0 "
              f"datapath_type={datapath} -- add-port vmbr0 wan0 -- add-port vmbr0 tap100i0",
              "ip link set vmbr0 up", f"ip address add {GATEWAYS[0]}/24 dev vmbr0",
              f"ip route add default via {PROVIDER}")


def ovs_in_userspace(scene):
    """It reads and writes the ports by packet sockets, and does not finish checksums."""
    for host in "customer", "internet":
        run("ethtool -K eth0 tx off", host)
    on_router("sysctl -w net.ipv4.conf.all.arp_ignore=1")
    open_vswitch(scene, "netdev")
