"""The groups and the frames of scripts/bench-attached."""
import ipaddress
import itertools
import pathlib
import random
import statistics
import struct
from typing import Iterator, NamedTuple

GROUPS, MEMBERS_EACH = 30_000, 50
FRAMES, NAT_FLOWS = 400_000, 32_768
LENGTHS = [64] * 7 + [576] * 4 + [1500]
MEMBER_RANGES, OUTSIDE_RANGES = ("100.64.0.0/10", "2001:db8:9::/48"), ("198.18.0.0/15", "2001:db8:2::/48")
ROUTER_MAC, RELAY_ADDRESS = "02:00:00:00:00:01", "10.0.1.1"
OVERLOAD = 1.25  # What a full cap is offered.
ROOMY, ROOMY_CAP = range(3000, GROUPS), 10 ** 10


class FullCaps(NamedTuple):
    part: float  # Of all packets.
    each: int  # About so many packets a second go to each.


class Case(NamedTuple):
    full: FullCaps | None = None
    ipv6: bool = False
    roomy: range = ROOMY  # These groups get the rest, by Zipf's law.


LARGE, SMALL, ALL = FullCaps(0.25, 62_500), FullCaps(0.25, 5_000), FullCaps(1, 10 ** 9)
CASES = {"mixed": Case(LARGE), "roomy": Case(), "small-caps": Case(SMALL), "ipv6": Case(LARGE, ipv6=True),
         "one-group": Case(roomy=ROOMY[:1]), "one-full-cap": Case(ALL)}


def ipv4_header(source: bytes, destination: bytes, length: int) -> bytes:
    header = bytearray(struct.pack("!HHIBBH", 0x4500, length, 0, 64, 17, 0) + source + destination)
    struct.pack_into("!H", header, 10, -int.from_bytes(header, "big") % 0xffff)
    return bytes(header)


def ethernet_header(inwards: bool, ipv6: bool) -> bytes:
    """The last byte of the source says at which of the router's devices the frame is to arrive."""
    return bytes.fromhex(f"{ROUTER_MAC.replace(':', '')} 02000000010{inwards:d} {'86dd' if ipv6 else '0800'}")


class Traffic:
    def __init__(self, folder: pathlib.Path, rates: set[int]) -> None:
        self.folder = folder
        self.offsets = random.sample(range(1 << 22), GROUPS * MEMBERS_EACH)
        self.caps, self.full_groups = [], {}
        self.caps_in = {}  # For each file of frames, its groups, with whether the packets are for them.
        for rate, full in itertools.product(rates, (LARGE, SMALL, ALL)):
            count = max(1, int(rate * full.part / full.each))
            self.full_groups[rate, full] = range(len(self.caps), len(self.caps) + count)
            self.caps += [round(rate * full.part / count * 8 * statistics.mean(LENGTHS) / OVERLOAD)] * count
        assert len(self.caps) <= ROOMY.start, "the rate is too high"
        self.caps += [ROOMY_CAP] * (GROUPS - len(self.caps))

    def ipv4_members(self, group: int) -> list[str]:
        return [f"100.{64 + (at >> 16)}.{at >> 8 & 255}.{at & 255}" for at in self.offsets[group::GROUPS]]

    def write_groups(self) -> pathlib.Path:
        file = self.folder / "groups.csv"
        rows = (f"g{group},strict,{cap}bps,{cap}bps,{' '.join(self.ipv4_members(group))} "
                f"2001:db8:9:{group:x}::/64" for group, cap in enumerate(self.caps))
        file.write_text("\n".join(["name,mode,ingress_cap,egress_cap,members", *rows, ""]))
        return file

    def flows(self, case: Case, rate: int, count: int, both_ways: bool) -> Iterator[tuple[int, int, bool]]:
        """The group, the number of its member, and whether the packets are for that."""
        full = self.full_groups.get((rate, case.full))
        weights = list(itertools.accumulate(1 / (rank + 1) for rank in range(len(case.roomy))))
        for group in random.choices(case.roomy, cum_weights=weights, k=count):
            inwards = random.random() < 0.5
            if full and random.random() < case.full.part:
                group = random.choice(full)
                inwards = group % 2 == 1
            yield group, random.randrange(MEMBERS_EACH), inwards and both_ways

    def frame(self, case: Case, group: int, member: int, inwards: bool) -> tuple[int, bytes]:
        """Its length and its headers."""
        length = random.choice(LENGTHS)
        if case.ipv6:
            ends = [bytes.fromhex(f"20010db80009{group:04x}{member:016x}"),
                    bytes.fromhex(f"20010db80002{1:020x}")]
        else:
            ends = [(0x64400000 + self.offsets[group + GROUPS * member]).to_bytes(4, "big"),
                    (0xc6120000 + group).to_bytes(4, "big")]
        source, destination = ends[::-1] if inwards else ends
        ip = (struct.pack("!IHBB", 6 << 28, length - 40, 17, 64) + source + destination if case.ipv6
              else ipv4_header(source, destination, length))
        udp = struct.pack("!HHHH", 1024 + member, 9, length - len(ip), 0)
        return 14 + length, ethernet_header(inwards, case.ipv6) + ip + udp

    def frames(self, name: str, rate: int, form: str) -> pathlib.Path:
        """A file for frame_flood. `form` is "plain", "vxlan", or "nat" for fewer flows that all go out."""
        file = self.folder / f"{name}-{rate}-{form}.frames"
        if file.exists():
            return file
        case = CASES[name]
        flows = list(self.flows(case, rate, NAT_FLOWS if form == "nat" else FRAMES, form != "nat"))
        self.caps_in[file] = {(group, inwards) for group, _, inwards in flows}
        tunnel = [ipaddress.ip_address(address).packed for address in ("10.0.1.2", RELAY_ADDRESS)]
        with file.open("wb") as records:
            for flow in random.choices(flows, k=FRAMES) if form == "nat" else flows:
                length, headers = self.frame(case, *flow)
                if form == "vxlan":
                    udp = struct.pack("!HHHHII", 49152 + flow[0] % 16384, 4789, length + 16, 0, 8 << 24, 256)
                    outer = ethernet_header(False, False) + ipv4_header(*tunnel, length + 36) + udp
                    length, headers = length + len(outer), outer + headers
                records.write(struct.pack("H126s", length, headers))
        return file
