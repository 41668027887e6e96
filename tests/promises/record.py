"""What a run leaves behind. Every time is in seconds of the wall clock of the checker's host."""

import json
import math
from array import array
from dataclasses import asdict, dataclass, field
from pathlib import Path

NEVER = math.inf


@dataclass
class Flow:
    """Equal packets between two addresses, split equally over servers that change at the given times."""
    src: str
    dst: str
    size: int
    bps: float
    poisson: bool
    routes: list[tuple[float, list[int]]]
    ecn: bool = False  # its packets may be marked, and it ignores the marks


@dataclass
class Packets:
    """One flow's packets, by sequence number. One that did not arrive has the arrival time NEVER."""
    server: array = field(default_factory=lambda: array('H'))
    sent: array = field(default_factory=lambda: array('d'))
    arrived: array = field(default_factory=lambda: array('d'))


@dataclass
class Fault:
    """Took hold at some moment between `begun` and `done`. `others` is the far side of a cut."""
    begun: float
    done: float
    action: str
    nodes: list[str] = field(default_factory=list)
    others: list[str] = field(default_factory=list)
    value: str = ''


@dataclass
class Change:
    """A group's new settings, or an address's new group. Changes are made one at a time."""
    sent: float
    acked: float
    group: str
    cap: int = 0
    mode: str = ''
    address: str = ''
    egress_cap: int = 0  # if it differs from `cap`

    def cap_for(self, direction: str) -> int:
        return self.egress_cap if direction == 'egress' and self.egress_cap else self.cap


@dataclass
class Call:
    """One admin call, from its first attempt to its answer. `status` is 0 if none ever came."""
    begun: float
    done: float
    key: str
    write: bool
    status: int
    value: str = ''
    version: int = 0
    expected: int = 0
    attempts: int = 1


@dataclass
class Record:
    servers: int
    allocators: int
    tolerated_dead: int
    start: float
    end: float
    one_host: bool
    flows: list[Flow] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    changes: list[Change] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    # For each replica, the groups that it listed after the run, with their settings.
    listings: list[dict[str, str]] = field(default_factory=list)
    # What the sink saw that it should not have, and what went wrong in the checker itself.
    oddities: dict[str, int] = field(default_factory=dict)
    unsent: int = 0
    overflowed: int = 0
    errors: list[str] = field(default_factory=list)


def save(folder: Path, record: Record, packets: list[Packets]) -> None:
    (folder / 'record.json').write_text(json.dumps(asdict(record)))
    with (folder / 'packets.bin').open('wb') as file:
        for flow in packets:
            for column in (array('Q', [len(flow.sent)]), flow.server, flow.sent, flow.arrived):
                column.tofile(file)


def load(folder: Path) -> tuple[Record, list[Packets]]:
    fields = json.loads((folder / 'record.json').read_text())
    for name, kind in (('flows', Flow), ('faults', Fault), ('changes', Change), ('calls', Call)):
        fields[name] = [kind(**item) for item in fields[name]]
    record = Record(**fields)
    packets = [Packets() for _ in record.flows]
    with (folder / 'packets.bin').open('rb') as file:
        for flow in packets:
            count = array('Q')
            count.fromfile(file, 1)
            for column in (flow.server, flow.sent, flow.arrived):
                column.fromfile(file, count[0])
    return record, packets
