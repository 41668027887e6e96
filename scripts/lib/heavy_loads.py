"""Writes the scenarios of `scripts/bench guard`. Each grows with the machine's cores.

A load of 1 roughly fills those cores. The load changes only the traffic, and not the region.
"""
import csv
import ipaddress
import json
import random
import subprocess

OUTSIDE = "198.51.100.7"
FIRST_MEMBER = ipaddress.ip_address("100.64.0.1")


def write_table(path, header, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(), *rows])


def fleet(folder, judge, cores, load, seed, seconds):
    """The peak workload's kind of traffic on 16 servers a core, and 100 changes in half a second."""
    groups = 470 * cores
    subprocess.run([judge, "lab", "generate", folder, f"--seed={seed}", f"--seconds={seconds}",
                    f"--servers={16 * cores}", f"--groups={groups}", f"--members={5 * groups}",
                    f"--rate={round(70 * cores * load)}Mbps"], check=True, stdout=subprocess.DEVNULL)
    changes = [(500 * seconds + 5 * i, "set_cap", f"g{groups - 1 - i:05}", "ingress=400Mbps")
               for i in range(100)]
    write_table(folder / "events.csv", "at_ms action target value", changes)


def zone(folder, judge, cores, load, seed, seconds):
    """The same, while one of three zones is cut off with its allocator for two seconds. Its traffic stays."""
    fleet(folder, judge, cores, load, seed, seconds)
    region = json.loads((folder / "scenario.json").read_text()) | {"zones": 3, "tolerated_dead": "zone"}
    (folder / "scenario.json").write_text(json.dumps(region))
    with open(folder / "events.csv") as file:
        changes = list(csv.reader(file))[1:]
    faults = [(1000, "partition", f"s0-{16 * cores // 3 - 1} a0", ""), (3000, "heal", "", "")]
    write_table(folder / "events.csv", "at_ms action target value", faults + changes)


class Customers:
    """A region of small caps, each with one address, and the downloads to them."""

    def __init__(self, servers, groups, seed, seconds):
        self.random = random.Random(seed)
        self.servers, self.seed, self.end_ms = servers, seed, 1000 * seconds
        self.caps = [self.random.randint(1, 10) * 10**6 for _ in range(groups)]
        self.rows = []

    def send(self, group, bps, size, pacing, servers=1, start_ms=0, end_ms=None):
        places = " ".join(map(str, self.random.sample(range(self.servers), min(servers, self.servers))))
        self.rows.append((start_ms, min(end_ms or self.end_ms, self.end_ms), OUTSIDE, FIRST_MEMBER + group,
                          round(bps), size, pacing, places))

    def add_short_flows(self, first_group, each_second):
        for _ in range(round(each_second * self.end_ms / 1000)):
            group = self.random.randrange(first_group, len(self.caps))
            start = self.random.randrange(self.end_ms)
            self.send(group, self.random.uniform(0.05, 0.4) * self.caps[group], "imix", "poisson", 1, start,
                      start + self.random.randint(50, 500))

    def write(self, folder):
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "scenario.json").write_text(json.dumps(
            {"servers": self.servers, "allocators": 3, "duration_ms": self.end_ms, "seed": self.seed}))
        write_table(folder / "groups.csv", "name mode ingress_cap egress_cap members",
                    [(f"g{i}", "strict", f"{cap}bps", f"{cap}bps", FIRST_MEMBER + i)
                     for i, cap in enumerate(self.caps)])
        write_table(folder / "traffic.csv", "start_ms end_ms src dst bps bytes pacing servers", self.rows)
        write_table(folder / "events.csv", "at_ms action target value", [])


def small_caps(folder, _judge, cores, load, seed, seconds):
    """Many full caps of 1 to 10 Mbps, with one to ten downloads each, beside short flows of other groups."""
    region = Customers(3 * cores, 3000 * cores, seed, seconds)
    full = round(28 * cores * load)
    for group in range(full):
        region.send(group, region.random.uniform(1.1, 1.6) * region.caps[group], 1500, "poisson",
                    region.random.randint(1, 10))
    region.add_short_flows(full, 60 * cores * load)
    region.write(folder)


def flood(folder, _judge, cores, load, seed, seconds):
    """Small packets at several times their caps, over eight servers each, beside short flows."""
    region = Customers(2 * cores, 1000 * cores, seed, seconds)
    flooded = 12 * cores
    for group in range(flooded):
        region.caps[group] = 10**6
        region.send(group, 4000 * load * 8 * 128, 128, "poisson", 8)
    region.add_short_flows(flooded, 60 * cores)
    region.write(folder)


def ease(folder, at_ms, part):
    """From that time on, only about that part of a written scenario's destinations get their traffic."""
    with open(folder / "traffic.csv") as file:
        rows = list(csv.DictReader(file))
    for row in rows:
        if random.Random(row["dst"]).random() >= part:
            row["end_ms"] = min(row["end_ms"], at_ms, key=float)
    write_table(folder / "traffic.csv", " ".join(rows[0]),
                [row.values() for row in rows if float(row["start_ms"]) < float(row["end_ms"])])


WORKLOADS = {"fleet": fleet, "zone": zone, "small-caps": small_caps, "flood": flood}
