"""Keeps some of a lab run's servers short of CPU, as a quota would, without privileges."""
import contextlib
import os
import pathlib
import signal
import time

LOOK_SECONDS = 0.002
MOST_SAVED_SECONDS = 0.1  # Of its quota, as in a cgroup's default period.


def find_servers(region_file, names):
    """The processes of the servers with these names."""
    found = []
    for path in pathlib.Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            words = os.fsdecode(path.read_bytes()).split("\0")
            if words[1:5] == ["server", "--config", str(region_file), "--id"] and words[5] in names:
                found.append(int(path.parent.name))
    return found


def cpu_seconds(pid):
    return time.clock_gettime(~pid << 3 | 2)  # What clock_getcpuclockid(3) gives.


def starve(pids, cores_each, seconds):
    """Stops each process whenever it is ahead of its quota."""
    allowed = {pid: cpu_seconds(pid) for pid in pids}
    stopped = set()
    last = time.monotonic()
    end = last + seconds
    try:
        while last < end:
            time.sleep(LOOK_SECONDS)
            passed = time.monotonic() - last
            last += passed
            for pid in pids:
                used = cpu_seconds(pid)
                allowed[pid] = min(allowed[pid] + cores_each * passed, used + cores_each * MOST_SAVED_SECONDS)
                if (used > allowed[pid]) != (pid in stopped):
                    stopped ^= {pid}
                    os.kill(pid, signal.SIGSTOP if pid in stopped else signal.SIGCONT)
    finally:
        for pid in stopped:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
