"""Tells a floor that the product missed from one that a starved machine made it miss.

    with floor(self):
        self.assertGreater(arrived, 0.9 * cap)

Only a lower bound on traffic belongs in such a block. An exceeded cap or a wrong bill has no excuse.
"""
import contextlib
import os
import pathlib
import threading
import time
from typing import NamedTuple

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SAMPLE_GAP_S = 0.25
# A floor of 90% leaves a tenth of a second to spare. Less lost time than that cannot explain a miss.
STARVED_S = 0.1
# No test judges traffic that is older.
JUDGED_WITHIN_S = 15


class Sample(NamedTuple):
    """In seconds since some moment. All but `at` count time on the suite's own cores."""
    at: float
    stolen: list[float]  # By the hypervisor, from each core.
    others: float  # The user time of programs that are not the suite's, on all those cores together.


def own_time() -> float:
    """Of every process in the suite's PID namespace, in the kernel too, and of those that have ended."""
    ticks = 0
    for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError, IndexError):
            ticks += sum(map(int, stat.read_text().rpartition(")")[2].split()[11:15]))
    return ticks * TICK_S


def take_sample(cores: set[int]) -> Sample:
    """The kernel's threads do the product's work, so `others` leaves out all time in the kernel."""
    rows = [line.split() for line in pathlib.Path("/proc/stat").read_text().splitlines()]
    ticks = [[int(word) for word in row[1:]] for row in rows if row[0] in {f"cpu{core}" for core in cores}]
    return Sample(time.monotonic(), [one[7] * TICK_S for one in ticks],
                  sum(one[0] + one[1] for one in ticks) * TICK_S - own_time())


def starvation(samples: list[Sample]) -> str | None:
    """Describes the first second in which the suite lacked its cores, if there was one."""
    span = round(1 / SAMPLE_GAP_S)
    for before, after in zip(samples, samples[span:]):
        seconds = after.at - before.at
        stolen = max(now - then for now, then in zip(after.stolen, before.stolen))
        if stolen >= STARVED_S * seconds:
            return f"the hypervisor took {stolen:.2f} s of a core in {seconds:.2f} s"
        # Another program holds nobody up while a core is free, so it must fill half of all.
        if (others := after.others - before.others) >= 0.5 * len(after.stolen) * seconds:
            return f"other programs took {others:.2f} s of {len(after.stolen)} cores in {seconds:.2f} s"
    return None


samples: list[Sample] = []


def watch_host() -> None:
    """Call it once, as the first process of the suite's PID namespace."""
    def keep_sampling(cores: set[int]) -> None:
        while True:
            samples.append(take_sample(cores))
            time.sleep(SAMPLE_GAP_S)
    threading.Thread(target=keep_sampling, args=(os.sched_getaffinity(0),), daemon=True).start()


@contextlib.contextmanager
def floor(test):
    """If the block fails on a starved machine, it counts as skipped, and the rest of the test goes on."""
    try:
        yield
    except AssertionError as miss:
        since = time.monotonic() - JUDGED_WITHIN_S
        if (cause := starvation([sample for sample in samples if sample.at >= since])) is None:
            raise
        print(f"Invalid floor in {test.id()}: {cause}, and {miss}", flush=True)
        with test.subTest("floor"):
            test.skipTest(cause)
