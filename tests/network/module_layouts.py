"""The layouts that take parts of Linux which a small kernel lacks. Each then skips its test."""
import ctypes
import fcntl
import socket
import struct
import subprocess
import unittest

from attached_router import GATEWAYS, MEMBERS, OUTSIDE
from flows import LENGTH
from layouts import UPLINK, container_on_the_uplink, make_room, move_member, open_vswitch
from network import made_on, run
from wiring import bridge_over, filter_all, on, on_router, run_or_skip

PPPIOCGCHAN, PPPIOCATTCHAN, PPPIOCCONNECT, PPPIOCNEWUNIT = 0x80047437, 0x40047438, 0x4004743a, 0xc004743e
ENDS = ("router", "lan0", 1), ("customer", "eth0", 2)  # Of the member's link, each with its number.
KEY = 32 * "1"


def bond_over(card):
    run_or_skip("ip link add bond0 type bond mode active-backup miimon 100")
    on_router(f"ip link set {card} down", f"ip link set {card} master bond0", "ip link set bond0 up")


def lan_bond(_):
    bond_over("lan0")
    move_member("bond0")


def wan_bond(_):
    bond_over("wan0")
    on_router("ip address flush dev wan0", f"ip address add {UPLINK}/24 dev bond0")


def lan_vlan(_, settings=""):
    run_or_skip(f"ip link add vlan7 link lan0 type vlan id 7 {settings}")
    run("ip link add vlan7 link eth0 type vlan id 7", "customer")
    move_member("vlan7", "vlan7")


def vlan_that_keeps_its_tags(scene):
    lan_vlan(scene, "reorder_hdr off")


def vlan_in_a_vlan(_):
    make_room("lan0")
    for host, card, _ in ENDS:
        run_or_skip(f"ip link add outer link {card} up type vlan protocol 802.1ad id 5", host)
        run("ip link add vlan7 link outer mtu 1500 type vlan id 7", host)
    move_member("vlan7", "vlan7")


def bridge_over_vlan(_):
    bridge_over("vlan7", GATEWAYS[0])


def vlan_on_a_filtering_bridge(_):
    """The member's frames have no tag. The bridge adds it."""
    run_or_skip("ip link add br0 up type bridge vlan_filtering 1")
    on_router("ip link set lan0 master br0", "bridge vlan add dev lan0 vid 7 pvid untagged",
              "bridge vlan add dev br0 vid 7 self", "ip link add vlan7 link br0 type vlan id 7")
    move_member("vlan7")


def wan_vlan(_):
    for host, card, address in ("router", "wan0", UPLINK), ("internet", "eth0", OUTSIDE[0]):
        run_or_skip(f"ip link add vlan8 link {card} up type vlan id 8", host)
        on(host, f"ip address flush dev {card}", f"ip address add {address}/24 dev vlan8")
    run(f"ip route add default via {UPLINK}", "internet")


def both_sides_on_one_trunk(scene):
    """A router on a stick. The customer's host bridges the peer's VLAN on."""
    lan_vlan(scene)
    on_router("ip link delete wan0", "ip link add vlan8 link lan0 up type vlan id 8",
              f"ip address add {UPLINK}/24 dev vlan8")
    run("ip link add vlan8 link eth0 netns internet type vlan id 8", "customer")
    on("internet", "ip link set vlan8 up", f"ip address add {OUTSIDE[0]}/24 dev vlan8",
       f"ip route add default via {UPLINK}")
    scene.wires = ["lan0"]


def vrf(scene):
    run_or_skip("ip link add red up type vrf table 7")
    on_router("ip link set lan0 master red", "ip link set wan0 master red",
              "sysctl -w net.ipv4.udp_l3mdev_accept=1",
              *(f"ip route add {end[1]} dev red" for end in scene.neighbours()))


def flowtable(_):
    """The ordinary path closes after a while, so the test fails unless the flowtable forwards."""
    run_or_skip(["nft", "table inet fast { "
                 "flowtable f { hook ingress priority 0; devices = { lan0, wan0 }; }; "
                 "chain c { type filter hook forward priority 0; flow add @f; }; "
                 "chain slow { type filter hook forward priority 1; quota over 300 kbytes drop; }; }"])


def give_link_addresses():
    make_room("lan0")
    for host, card, end in ENDS:
        run(f"ip link set {card} address 02:00:00:00:00:0{end}", host)


def macsec(_):
    give_link_addresses()
    key = f"sa 0 pn 1 on key 01 {KEY}"
    for host, card, end in ENDS:
        run_or_skip(f"ip link add secret link {card} mtu 1500 type macsec encrypt on", host)
        peer = f"rx port 1 address 02:00:00:00:00:0{3 - end}"
        on(host, *(f"ip macsec add secret {step}" for step in (f"tx {key}", peer, f"{peer} {key}")))
    move_member("secret", "secret")


def pppoe(scene):
    def open_session(card, peer):
        """As pppd does, once it has agreed on a session. The new device is ppp0."""
        def control(file, request, number=0):
            return struct.unpack("i", fcntl.ioctl(file, request, struct.pack("i", number)))[0]
        try:
            session = scene.test.enterContext(socket.socket(socket.AF_PPPOX))
            channel, unit = (scene.test.enterContext(open("/dev/ppp", "r+b", buffering=0)) for _ in range(2))
        except OSError:
            raise unittest.SkipTest("it takes PPPoE") from None
        address = struct.pack("=HIH6s16s", socket.AF_PPPOX, 0, 1, bytes([2, 0, 0, 0, 0, peer]), card.encode())
        assert ctypes.CDLL(None).connect(session.fileno(), address, len(address)) == 0
        control(channel, PPPIOCATTCHAN, control(session, PPPIOCGCHAN))
        control(channel, PPPIOCCONNECT, control(unit, PPPIOCNEWUNIT, -1))
    give_link_addresses()
    for host, card, end in ENDS:
        made_on(host, lambda: open_session(card, peer=3 - end))
    move_member("ppp0", "ppp0")


def downloads_from_the_routers_address(_):
    run(["nft", "table ip hide { chain out { type filter hook postrouting priority 100; "
         f"ip saddr {OUTSIDE[0]} ip saddr set {GATEWAYS[0]}; }}; }}"], "router")


def move_member_into(tunnel):
    """The cards get 192.0.2.1 and 192.0.2.2."""
    make_room("lan0")
    move_member(tunnel, tunnel)
    for host, card, end in ENDS:
        on(host, f"ip address add 192.0.2.{end}/24 dev {card}", f"ip link set {tunnel} mtu 1500")


def wireguard(scene):
    run_or_skip("wg --version")
    secrets = [run("wg genkey") for _ in ENDS]
    publics = [subprocess.run(["wg", "pubkey"], input=key, text=True, capture_output=True).stdout
               for key in secrets]
    file = scene.test.router.folder / "wireguard.key"
    for (host, _, end), secret, peer in zip(ENDS, secrets, publics[::-1]):
        file.write_text(secret)
        run_or_skip("ip link add wg0 type wireguard", host)
        run(f"wg set wg0 listen-port 51820 private-key {file} peer {peer} allowed-ips 0.0.0.0/0 "
            f"endpoint 192.0.2.{3 - end}:51820", host)
    move_member_into("wg0")


def encrypt(host, near, far, selectors, link=""):
    """With IPsec. The two selectors are for what goes out and what comes in."""
    sent, taken = (f"src {one} dst {other} proto esp spi 256 mode tunnel"
                   for one, other in ((near, far), (far, near)))
    for tunnel in sent, taken:
        run_or_skip(f"ip xfrm state add {tunnel} {link} enc cbc(aes) 0x{KEY}", host)
    out, back = selectors
    for way, selector, tunnel in ("out", out, sent), ("in", back, taken), ("fwd", back, taken):
        run(f"ip xfrm policy add {selector} dir {way} {link} tmpl {tunnel}", host)


def xfrm_device(_):
    for host, _, end in ENDS:
        run_or_skip("ip link add secret type xfrm dev lo if_id 5", host)
        encrypt(host, f"192.0.2.{end}", f"192.0.2.{3 - end}", 2 * ["dst 0.0.0.0/0"], "if_id 5")
    move_member_into("secret")


def ipsec_policy_between(scene, card, host, near, far):
    scene.sends_fragments = False  # Their bill is a known issue.
    make_room(card)
    member, peer = scene.member[1], scene.peer[1]
    ways = [f"src {member} dst {peer}", f"src {peer} dst {member}"]
    ways = ways if card == "wan0" else ways[::-1]
    encrypt("router", near, far, ways)
    encrypt(host, far, near, ways[::-1])
    run(f"ip route add {member if card == 'wan0' else peer} via {near} mtu 1500", host)


def ipsec_to_peer(scene):
    ipsec_policy_between(scene, "wan0", "internet", UPLINK, OUTSIDE[0])


def ipsec_to_member(scene):
    """The member is the inner address."""
    scene.member = "customer", "100.64.9.2"
    run("ip address add 100.64.9.2 dev lo", "customer")
    on_router(f"ip route add 100.64.9.2 via {MEMBERS[0]}")
    ipsec_policy_between(scene, "lan0", "customer", GATEWAYS[0], MEMBERS[0])


def gre_to_member(_):
    """Its device has no Ethernet headers."""
    for host, _, end in ENDS:
        run_or_skip(f"ip link add gre1 type gre local 192.0.2.{end} remote 192.0.2.{3 - end}", host)
    move_member_into("gre1")


def l2tp_from_member(scene):
    """The member is the outer address."""
    make_room("lan0")
    ends = GATEWAYS[0], MEMBERS[0]
    for (host, _, end), (near, far) in zip(ENDS, (ends, ends[::-1])):
        run_or_skip(f"ip l2tp add tunnel tunnel_id 1 peer_tunnel_id 1 encap udp local {near} remote {far} "
                    "udp_sport 1702 udp_dport 1702", host)
        run_or_skip("ip l2tp add session name l2 tunnel_id 1 session_id 1 peer_session_id 1", host)
        on(host, "ip link set l2 up mtu 1500", f"ip address add 100.64.9.{end}/24 dev l2")
    run(f"ip route add {OUTSIDE[0]} via 100.64.9.1", "customer")
    scene.member, scene.members, scene.overheads = ("customer", "100.64.9.2"), [MEMBERS[0]], (0, 54)
    scene.own_bytes_billed = range(0, 6 * 82, 82)  # Its ARP, in the tunnel.


def fq_queues(scene):
    """It goes by a packet's delivery time."""
    for device in scene.wires:
        run_or_skip(f"tc qdisc add dev {device} root fq")
    scene.wires = []


def fq_on_ifbs(_):
    for side in "ingress", "egress":
        on_router(f"ip link add ifb-{side} up type ifb")
        run_or_skip(f"tc qdisc add dev ifb-{side} root fq")
        filter_all("br0", side, f"mirred egress redirect dev ifb-{side}")


def srv6_to_peer(scene):
    scene.sends_fragments = False  # Their bill is a known issue.
    make_room("wan0")
    run_or_skip(f"ip route add {OUTSIDE[0]} encap seg6 mode encap segs fc02::1 dev wan0")
    on_router(f"ip route add fc02::1 via {OUTSIDE[1]}")
    on("internet", "ip route add fc02::1 encap seg6local action End.DX4 nh4 0.0.0.0 dev eth0",
       f"ip route add 100.64.0.0/24 via {UPLINK} mtu 1500")


def ipvlan_container(scene):
    container_on_the_uplink(scene, "ipvlan mode l2")


def ipvlan_container_in_mode_l3s(scene):
    container_on_the_uplink(scene, "ipvlan mode l3s")
    run(f"ip route add {scene.member[1]} via {UPLINK}", "internet")


def ovs_in_the_kernel(scene):
    run_or_skip("genl ctrl get name ovs_datapath")
    open_vswitch(scene, "system")
    if not scene.uplinks:
        scene.own_bytes_billed = range(0, 3 * LENGTH, LENGTH)
