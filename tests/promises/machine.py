"""What the checker does to, and reads from, the host of a local region."""

import contextlib
import os
import struct
import subprocess
import time
from collections import Counter
from pathlib import Path


class Clocks:
    """Makes the nodes' clocks miss their pauses."""

    def __init__(self, folder: Path, nodes: list[str]) -> None:
        self.folder = folder.resolve()
        self.missed: Counter[str] = Counter()
        folder.mkdir(exist_ok=True)
        for node in nodes:
            (folder / node).write_bytes(bytes(8))
        library = self.folder / 'stopped_clock.so'
        source = Path(__file__).with_name('stopped_clock.c')
        subprocess.run(['cc', '-O2', '-shared', '-fPIC', source, '-o', library, '-ldl'], check=True)
        self.environment = os.environ | {'LD_PRELOAD': str(library), 'STOPPED_CLOCKS': str(self.folder)}

    def miss(self, node: str, seconds: float) -> None:
        self.missed[node] += int(seconds * 1e9)
        with (self.folder / node).open('r+b') as file:
            file.write(struct.pack('q', self.missed[node]))


def nodes_of(cluster: Path | None) -> dict[Path, str]:
    """The folder in /proc of each node that runs."""
    found = {}
    for process in Path('/proc').glob('[0-9]*'):
        with contextlib.suppress(OSError):
            words = (process / 'cmdline').read_text(errors='replace').split('\0')
            if '--id' in words and any(word.startswith(f'{cluster}/') for word in words):
                found[process] = words[words.index('--id') + 1]
    return found


def watch_waits(cluster: Path | None, end: float) -> list[tuple[float, str, float]]:
    """For each tenth of a second, the nodes whose main thread waited over 2 ms for a core, and how long."""
    waits: list[tuple[float, str, float]] = []
    totals: dict[Path, int] = {}
    while time.time() < end:
        nodes = nodes_of(cluster)
        for _ in range(5):
            time.sleep(0.1)
            for process, node in nodes.items():
                with contextlib.suppress(OSError):
                    total = int((process / 'schedstat').read_text().split()[1])
                    if (waited := (total - totals.get(process, total)) / 1e9) > 0.002:
                        waits.append((time.time(), node, waited))
                    totals[process] = total
    return waits


def memory(cluster: Path) -> dict[tuple[str, str], float]:
    """The resident megabytes of each node that runs, by its name and its process's id."""
    sizes = {}
    for process, node in nodes_of(cluster).items():
        with contextlib.suppress(OSError):
            pages = int((process / 'statm').read_text().split()[1])
            sizes[node, process.name] = pages * os.sysconf('SC_PAGE_SIZE') / 1e6
    return sizes


def give_way() -> None:
    """Leaves the cores to others. Linux shares them among sessions first, and then among processes."""
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    if os.getsid(0) == os.getpid():
        with contextlib.suppress(OSError):
            Path('/proc/self/autogroup').write_text('19')
