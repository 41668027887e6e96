"""Ways in which providers wire a router. Each function changes the plain one, before its server starts."""
import dataclasses
import fcntl
import json
import struct

from attached_router import GATEWAYS, MEMBERS, OUTSIDE, attach_program, lay_link, masquerade
from network import made_on, run

TUNSETIFF = 0x400454ca
IFF_TUN_NO_PI = 0x1001

SECOND = "100.64.1.2"  # A member of another group, on the same router.


@dataclasses.dataclass
class Scene:
    """A flow between a member and a peer, and the devices that it takes."""
    inwards: bool = False
    attached: list = dataclasses.field(default_factory=lambda: ["lan0"])
    members: list = dataclasses.field(default_factory=lambda: [MEMBERS[0]])  # The flow is the first one's.
    peer: str = OUTSIDE[0]
    peer_has_cap: bool = False
    target: str = ""  # Where the sender aims, if the router translates that.
    queue: str = ""  # The device whose queue stalls, if that is not the last.
    is_routed: bool = True  # The firewall sees each packet on its way to the wire, before it is billed.
    overhead: int = 0  # Bytes that each packet is charged for a tunnel.
    fragments: int = 3  # That a datagram of 4,000 bytes leaves in.
    is_bill_sure: bool = True  # While that queue stalls.
    rival: tuple = ()  # The host and the source of a second flow, whose packets the router must not charge.
    rival_target: str = OUTSIDE[0]

    @property
    def wire(self):
        return "lan0" if self.inwards else "wan0"


def on_router(*commands):
    for command in commands:
        run(command, "router")


def filter_all(device, side, action):
    run(f"tc qdisc replace dev {device} clsact", "router")
    run(f"tc filter add dev {device} {side} prio 5 protocol ip u32 match u32 0 0 action {action}", "router")


def open_tun(host):
    tun = made_on(host, lambda: open("/dev/net/tun", "r+b", buffering=0))
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN_NO_PI))
    run("ip link set tun0 up txqueuelen 10000", host)
    return tun


def lay_bridge():
    run("ip link add bridge0 up type bridge", "router")
    for device in ("lan0", "wan0"):
        run(f"ip link set {device} master bridge0", "router")


def move_gateways_to(device):
    run("ip address flush dev lan0", "router")
    for gateway, rest in zip(GATEWAYS, ("24", "64 nodad")):
        run(f"ip address add dev {device} {gateway}/{rest}", "router")


def spare_port(name):
    """Its other end has no addresses."""
    lay_link(name, "internet", (), (), name)
    run(f"sysctl -w net.ipv4.conf.{name}.arp_ignore=8", "internet")
    return name


def download(scene):
    scene.inwards = True


def nat(_):
    masquerade()


def mirror(_):
    filter_all("lan0", "ingress", f"mirred egress mirror dev {spare_port('mon0')}")
    on_router("tc qdisc add dev mon0 root tbf rate 2mbit burst 70000 limit 30000")


def accepting_programs(_):
    """GRO leaves bytes in a packet which Linux then copies to its `tc_index`."""
    for device, host in ("lan0", "customer"), ("wan0", "internet"):
        run("ethtool -K eth0 tso off", host)
        on_router(f"ethtool -K {device} gro on")
        attach_program(device, "ingress", "b700000000000000 9500000000000000")  # return TCX_PASS


def tunnel(host, near, far, inner):
    for end, local, remote, last in (("router", near, far, 1), (host, far, near, 2)):
        run(f"ip link add vx0 up mtu 1450 type vxlan id 1 local {local} remote {remote} dstport 4789", end)
        run(f"ip address add {inner}.{last}/24 dev vx0", end)
    return f"{inner}.2"


def tunnel_to_peer(scene):
    scene.peer = tunnel("internet", "198.51.100.1", OUTSIDE[0], "203.0.113")
    scene.fragments = 5


def tunnel_to_member(scene):
    scene.members.insert(0, tunnel("customer", GATEWAYS[0], MEMBERS[0], "100.64.9"))
    scene.inwards, scene.overhead, scene.fragments = True, 50, 5


def container_with_a_like_index(_):
    """Requires a tunnel."""
    index = json.loads(run("ip -json link show vx0", "router"))[0]["ifindex"]
    on_router("ip link add docker up type bridge",
              f"ip link add guest index {index + 65_536} up master docker type veth peer netns internet")


def tunnel_by_routes(scene):
    """The attached device learns the far end from each packet's route."""
    inner, address = "100.64.9.2", "02:00:00:00:00:02"
    on_router("ip link add vx0 up mtu 1450 type vxlan external dstport 4789",
              "ip address add 100.64.9.1/32 dev vx0",
              f"ip route add {inner}/32 encap ip id 1 dst {MEMBERS[0]} dev vx0",
              f"ip neighbour add {inner} lladdr {address} dev vx0")
    run(f"ip link add vx0 up address {address} type vxlan id 1 remote {GATEWAYS[0]} dstport 4789", "customer")
    run(f"ip address add {inner}/24 dev vx0", "customer")
    scene.inwards, scene.attached, scene.members = True, ["vx0"], [inner]
    scene.fragments, scene.is_routed = 5, False


def outgoing_ifb(scene):
    scene.queue = "shaper"
    on_router("ip link add shaper up type ifb")
    filter_all(scene.wire, "egress", "mirred egress redirect dev shaper")


def outgoing_redirect(scene):
    """Another device sends all that is routed to wan0."""
    scene.queue = spare_port("wan1")
    address = json.loads(run("ip -json link show eth0", "internet"))[0]["address"]
    run(f"ip link set wan1 address {address}", "internet")
    filter_all("wan0", "egress", "mirred egress redirect dev wan1")


def incoming_queue(scene):
    """A host without a cap keeps it full."""
    on_router("ip link add entrance up type ifb",
              "tc qdisc add dev entrance root tbf rate 70mbit burst 30000 limit 200000")
    filter_all("lan0", "ingress", "mirred egress redirect dev entrance")
    scene.rival = "customer", "100.64.0.77"


def bridge_over(port, gateway):
    on_router(f"ip address flush dev {port}", "ip link add br0 up type bridge",
              f"ip link set {port} master br0", f"ip address add {gateway}/24 dev br0")


def routing_bridge(scene):
    bridge_over(scene.wire, GATEWAYS[0] if scene.inwards else "198.51.100.1")


def bridge_with_a_queue(scene):
    routing_bridge(scene)
    on_router("tc qdisc add dev br0 root tbf rate 1gbit burst 1m limit 1m")


def flooding(scene):
    """Requires a bridge over lan0, which then never learns where the member is."""
    on_router("bridge link set dev lan0 learning off", "ip link set br0 type bridge fdb_flush")
    scene.is_bill_sure = False  # The member's own copy may be lost, while the others leave.
    for port, index in ("lan1", 100), ("lan2", 164):
        on_router(f"ip link add {port} index {index} up master br0 type veth peer name {port} netns internet")
        run(f"sysctl -w net.ipv4.conf.{port}.arp_ignore=8", "internet")
        run(f"ip link set {port} up", "internet")
        scene.attached.append(port)


def two_bridges(scene):
    """As a hypervisor joins a guest's own bridge to the uplink's."""
    on_router("ip address flush dev lan0")
    bridge_over("wan0", GATEWAYS[0])
    on_router("ip link add guest up type bridge", "ip link set lan0 master guest",
              "ip link add left up master guest type veth peer name right", "ip link set right up master br0")
    scene.peer, scene.is_routed = "100.64.0.9", False
    run(f"ip address add {scene.peer}/24 dev eth0", "internet")


def floating_address(scene):
    """The peer is a member too, and is known by another address than its own."""
    scene.attached, scene.peer_has_cap, scene.target = ["lan0", "wan0"], True, "203.0.113.9"
    run(["nft", "table ip floating { chain in { type nat hook prerouting priority -100; "
         f"ip daddr {scene.target} dnat to {scene.peer}; }}; }}"], "router")


def attached_bridge(scene):
    """The peer is a member too."""
    routing_bridge(scene)
    scene.attached, scene.peer_has_cap = ["lan0", "br0"], True


def macvlan_on_a_bridge(scene):
    """The bridge's own NAT takes the flow's frames away from the attached macvlan."""
    on_router("ip address flush dev lan0", "ip link add lower up type bridge nf_call_iptables 1",
              "ip link set lan0 master lower", "ip link add upper link lower up type macvlan",
              f"ip address add {GATEWAYS[0]}/24 dev upper", "sysctl -w net.ipv4.conf.all.arp_ignore=1",
              "sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.lower.rp_filter=0")
    floating_address(scene)
    scene.attached, scene.peer_has_cap = ["upper"], False


def frames_for_others(scene):
    """The member also sends to a neighbour on its own link, and lan0 sees those frames."""
    scene.rival, scene.rival_target = ("customer", MEMBERS[0]), "100.64.0.9"
    run(f"ip neighbour add {scene.rival_target} lladdr 02:00:00:00:00:09 dev eth0", "customer")


def refused_source(scene):
    """A stranger behind another attached device uses the member's address."""
    lay_link("lan1", "internet", ("100.64.1.1",), (SECOND,), "eth1")
    on_router("sysctl -w net.ipv4.conf.all.rp_filter=1")
    scene.attached.append("lan1")
    scene.rival, scene.rival_target = ("internet", MEMBERS[0]), "192.0.2.9"
    run(f"ip route add {scene.rival_target} via 100.64.1.1", "internet")
    on_router(f"ip route add {scene.rival_target} via {OUTSIDE[0]}")
