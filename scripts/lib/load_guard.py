"""`scripts/bench guard`: plays two builds in turn, below and above the load that fills this machine."""
import dataclasses
import json
import os
import shutil
import statistics
import subprocess
import time

import heavy_loads

CORES = len(os.sched_getaffinity(0))
PARTS = [0.5, 1, 1.5]  # Of the load that fills the machine.
SECONDS = 6
TIME_ALLOWED = 7 * 60  # No pair of runs is repeated after this.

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

    def __str__(self):
        return (f"{self.megabits:6.0f} Mbps, loss {self.loss:6.2%}, with room {self.loss_with_room:6.2%}, "
                f"{self.leases_lost} leases lost, start {self.start_seconds:.1f} s")


def read_result(report):
    costs, packets, seconds = report["costs"], report["packets"], report["duration_ms"] / 1000
    kept = 1 - packets["lost_by_harness"] / packets["sent"]
    cpu = sum(costs[f"{who}_cpu_seconds"] for who in ("server", "allocator", "lab"))
    return Result(1 - kept * (1 - report["shortfall"]),
                  1 - kept * (1 - report["shortfall_detail"]["by_load"]["under_half"]["shortfall"]),
                  costs["leases_lost"], report["harness"]["startup_seconds"],
                  8e-6 * packets["received_bytes"] / seconds, cpu / seconds / CORES)


def regressions(old, new):
    """The figures in which the median of the new results is worse, by more than runs of one build differ."""
    margins = {"loss": 0.01, "loss_with_room": 0.01, "leases_lost": CORES, "start_seconds": 1}

    def median(results, figure):
        return statistics.median(getattr(result, figure) for result in results)

    return [figure for figure, margin in margins.items()
            if median(new, figure) > 1.5 * median(old, figure) + margin]


class Guard:
    def __init__(self, options):
        self.options = options
        self.scenario = options.out / "guard/scenario"
        self.ends_at = time.monotonic() + TIME_ALLOWED
        self.broken = False

    def write(self, workload, load):
        options = self.options
        heavy_loads.WORKLOADS[workload](self.scenario, options.judge, CORES, load, options.seed,
                                        options.seconds or SECONDS)

    def play(self, program):
        folder, judge = self.scenario.with_name("run"), self.options.judge
        shutil.rmtree(folder, ignore_errors=True)
        run = subprocess.run([program, "lab", "run", self.scenario, "--out", folder, "--quiet"],
                             capture_output=True, text=True)
        if not (folder / "report.json").exists():
            raise RuntimeError(f"{program} played nothing: {run.stderr.strip()}")
        if program != judge:
            subprocess.run([judge, "lab", "audit", folder], stdout=subprocess.DEVNULL)
        report = json.loads((folder / "report.json").read_text())
        # A full machine may miss the floor, but it may never pass a cap or lose a node.
        if report["failures"] or not report["promises"]["strict_cap"]["held"]:
            print(f"{program} passed a strict cap, damaged packets or lost a node:\n{run.stdout}")
            self.broken |= program == self.options.program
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

    def compare(self, workload, load):
        """Plays a pair that shows a regression up to three times, and returns what the medians show."""
        self.write(workload, load)
        old, new = [], []
        while not old or (regressions(old, new) and len(old) < 3 and time.monotonic() < self.ends_at):
            old.append(self.play(self.options.against))
            new.append(self.play(self.options.program))
            print(f"  old {old[-1]}\n  new {new[-1]}", flush=True)
        return regressions(old, new)


def run(options):
    guard, worse = Guard(options), []
    for workload in options.only or ["fleet", "small-caps"]:
        full = options.load or guard.find_full_load(workload)
        for part in PARTS:
            print(f"{workload} at {part:.0%} of --load {full:.2f}", flush=True)
            figures = guard.compare(workload, part * full)
            worse += [f"{workload} at {part:.0%}: {figure}" for figure in figures]
    verdict = "WORSE in " + "; ".join(worse) if worse else "no regression"
    print(f"\nSeed {options.seed} on {CORES} cores: {verdict}")
    return 1 if worse or guard.broken else 0
