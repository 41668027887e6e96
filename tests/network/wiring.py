"""Small changes to the router of attached_router.py, which layouts and tests share."""
import fcntl
import re
import struct
import unittest

from attached_router import GATEWAYS, lay_link
from network import made_on, run

TUNSETIFF = 0x400454ca
IFF_TUN_NO_PI = 0x1001

SECOND = "100.64.1.2"  # A member of another group, on the same router.


def on(host, *commands):
    for command in commands:
        run(command, host)


def on_router(*commands):
    on("router", *commands)


def run_or_skip(command, host="router"):
    """For the first command that needs a part of Linux which a small kernel lacks."""
    try:
        run(command, host)
    except (AssertionError, FileNotFoundError) as error:
        raise unittest.SkipTest(str(error).strip()) from None


def nft(rules):
    run(["nft", rules], "router")


def count_forwarded():
    """Returns a function that tells how many bytes of UDP the router has routed since."""
    nft("table inet count { chain c { type filter hook forward priority 0; meta l4proto udp counter; }; }")
    return lambda: int(re.search(r"bytes (\d+)", run("nft list table inet count", "router"))[1])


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


def tunnel(host, near, far, inner):
    for end, local, remote, last in (("router", near, far, 1), (host, far, near, 2)):
        run(f"ip link add vx0 up mtu 1450 type vxlan id 1 local {local} remote {remote} dstport 4789", end)
        run(f"ip address add {inner}.{last}/24 dev vx0", end)
    return f"{inner}.2"


def bridge_over(port, gateway):
    on_router(f"ip address flush dev {port}", "ip link add br0 up type bridge",
              f"ip link set {port} master br0", f"ip address add {gateway}/24 dev br0")
