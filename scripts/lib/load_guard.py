"""`scripts/bench guard`: plays two builds in turn, below and above the load that fills this machine."""
import dataclasses
import json
import math
import os
import shutil
import statistics
import subprocess
import time

import heavy_loads
import starver

CORES = len(os.sched_getaffinity(0))
PARTS = [0.5, 1, 1.5, 2, 3]  # Of the load that fills the machine. It forwards the most at about 1.5.
SECONDS = 5
TIME_ALLOWED = 8 * 60  # No pair of runs is repeated if the rest might then take longer.

EASED_AT = 2  # The second in which the heaviest load falls to the lightest.
STARVED_PART = 0.1  # Of the servers.
STARVED_CPU = 0.25  # Of what they took under the same load.

FULL = 0.87  # The nodes and the lab then have this part of the cores. The kernel's threads take the rest.
MOST_PROBES = 3


@dataclasses.dataclass
class Result:
    loss: float  # The shortfall, and the packets that the lab of either build left out of that.
    loss_with_room: float  # The same for groups under half their caps.
    leases_lost: int
    start_seconds: float
    megabits: float
    busy: float
    server_cores: float  # Of each.
    last_loss: float  # In the worst second from one after EASED_AT.

    def __str__(self):
        return (f"{self.megabits:6.0f} Mbps, loss {self.loss:6.2%}, with room {self.loss_with_room:6.2%}, "
                f"late {self.last_loss:6.2%}, {self.leases_lost} leases lost, "
                f"start {self.start_seconds:.1f} s")


def read_result(report):
    costs, packets, seconds = report["costs"], report["packets"], report["duration_ms"] / 1000
    kept = 1 - packets["lost_by_harness"] / packets["sent"]
    cpu = sum(costs[f"{who}_cpu_seconds"] for who in ("server", "allocator", "lab"))
    return Result(1 - kept * (1 - report["shortfall"]),
                  1 - kept * (1 - report["shortfall_detail"]["by_load"]["under_half"]["shortfall"]),
                  costs["leases_lost"], report["harness"]["startup_seconds"],
                  8e-6 * packets["received_bytes"] / seconds, cpu / seconds / CORES,
                  costs["server_cpu_seconds"] / seconds / report["servers"],
                  max(report["shortfall_detail"]["by_second"][EASED_AT + 1:int(seconds)], default=0))


def regressions(old, new):
    """The figures in which the median of the new results is worse, by more than runs of one build differ."""
    margins = {"loss": 0.01, "loss_with_room": 0.01, "last_loss": 0.02, "leases_lost": CORES,
               "start_seconds": 1}

    def median(results, figure):
        return statistics.median(getattr(result, figure) for result in results)

    return [figure for figure, margin in margins.items()
            if median(new, figure) > 1.5 * median(old, figure) + margin]


def megabits(results):
    return statistics.median(result.megabits for result in results)


class Guard:
    def __init__(self, options, runs):
        self.options = options
        self.seconds = options.seconds or SECONDS
        self.scenario = options.out.resolve() / "guard/scenario"
        self.ends_at = time.monotonic() + TIME_ALLOWED
        self.runs_left = runs
        self.run_seconds = 0
        self.worse = []
        self.broken = False

    def write(self, workload, load):
        options = self.options
        heavy_loads.WORKLOADS[workload](self.scenario, options.judge, CORES, load, options.seed, self.seconds)

    def starve(self, lab, folder, cores_each):
        servers = json.loads((self.scenario / "scenario.json").read_text())["servers"]
        names = {f"s{i}" for i in range(math.ceil(STARVED_PART * servers))}
        if any(line.startswith("Ready after") for line in lab.stdout):
            pids = starver.find_servers(folder / "cluster/region.json", names)
            if len(pids) != len(names):
                raise RuntimeError(f"found {len(pids)} of the {len(names)} servers to starve")
            starver.starve(pids, cores_each, self.seconds)

    def play(self, program, starved_cores=None):
        folder, judge, began = self.scenario.with_name("run"), self.options.judge, time.monotonic()
        shutil.rmtree(folder, ignore_errors=True)
        with subprocess.Popen([program, "lab", "run", self.scenario, "--out", folder], text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as lab:
            if starved_cores:
                self.starve(lab, folder, starved_cores)
            output = lab.stdout.read()
        if not (folder / "report.json").exists():
            raise RuntimeError(f"{program} played nothing: {output.strip()}")
        if program != judge:
            subprocess.run([judge, "lab", "audit", folder], stdout=subprocess.DEVNULL)
        report = json.loads((folder / "report.json").read_text())
        # A full machine may miss the floor, but it may never pass a cap or lose a node.
        if report["failures"] or not report["promises"]["strict_cap"]["held"]:
            print(f"{program} passed a strict cap, damaged packets or lost a node:\n{output}")
            self.broken |= program == self.options.program
        self.run_seconds = time.monotonic() - began
        return read_result(report)

    def find_full_load(self, workload):
        """Batches grow with the load, so the CPU time rises only with about its square root."""
        load = 0.7
        for _ in range(MOST_PROBES):
            self.write(workload, load)
            busy = self.play(self.options.against).busy
            load *= min((FULL / busy) ** 2, 2)
            if abs(busy - FULL) < 0.04:
                break
        return load

    def compare(self, name, starved_cores=None):
        """Plays a pair that shows a regression up to three times. Returns the old results and the new."""
        print(name, flush=True)
        self.runs_left -= 2
        old, new = [], []
        while not old or (regressions(old, new) and len(old) < 3 and
                          time.monotonic() + (self.runs_left + 2) * self.run_seconds < self.ends_at):
            old.append(self.play(self.options.against, starved_cores))
            new.append(self.play(self.options.program, starved_cores))
            print(f"  old {old[-1]}\n  new {new[-1]}", flush=True)
        self.worse += [f"{name}: {figure}" for figure in regressions(old, new)]
        return old, new

    def judge_workload(self, workload):
        full = self.options.load or self.find_full_load(workload)
        print(f"{workload} fills the machine at --load {full:.2f}")
        pairs = {}
        for part in PARTS:
            self.write(workload, part * full)
            pairs[part] = self.compare(f"{workload} at {part:.0%}")
        heavy_loads.ease(self.scenario, 1000 * EASED_AT, PARTS[0] / PARTS[-1])
        self.compare(f"{workload} at {PARTS[-1]:.0%}, and then at {PARTS[0]:.0%}")
        self.write(workload, PARTS[0] * full)
        self.compare(f"{workload} at {PARTS[0]:.0%} with starved servers",
                     STARVED_CPU * pairs[PARTS[0]][0][0].server_cores)
        best = max(megabits(results) for pair in pairs.values() for results in pair)
        old, new = (megabits(results) / best for results in pairs[PARTS[-1]])
        print(f"{workload} at {PARTS[-1]:.0%} forwards {new:.0%} of either's best; the old one {old:.0%}")


def run(options):
    workloads = options.only or ["fleet", "small-caps"]
    guard = Guard(options, len(workloads) * (2 * (len(PARTS) + 2) + 1))
    for workload in workloads:
        guard.judge_workload(workload)
    verdict = "WORSE in " + "; ".join(guard.worse) if guard.worse else "no regression"
    print(f"\nSeed {options.seed} on {CORES} cores: {verdict}")
    return 1 if guard.worse or guard.broken else 0
