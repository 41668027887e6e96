"""A long run on one region. It is played and judged in pieces, and each node's memory is noted after each."""

import argparse
import os
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Iterator

import admin
import machine
from play import play
from region import OwnRegion

# Memory has levelled off if the last quarter of the run adds no more than this part to the one before.
LEVEL = 0.02

Memory = dict[tuple[str, str], list[float]]  # megabytes after each piece, by node and process


def judge_piece(folder: Path) -> int:
    """Keeps the packets of a piece that did not pass."""
    result = subprocess.run([sys.executable, '-B', Path(__file__).parent, folder, '--again'],
                            stdout=subprocess.PIPE, text=True, start_new_session=True)
    (folder / 'verdict.txt').write_text(result.stdout)
    if result.returncode:
        print(f'== {folder.name}\n{result.stdout}', flush=True)
    else:
        print(f'== {folder.name}: {result.stdout.splitlines()[-1]}', flush=True)
        os.remove(folder / 'packets.bin')
    return result.returncode


def still_growing(memory: Memory, pieces: int) -> Iterator[str]:
    """Judges the processes that lived through the whole run."""
    quarter = pieces // 4
    for (node, _), sizes in sorted(memory.items()):
        if quarter and len(sizes) == pieces:
            before, last = median(sizes[-2 * quarter:-quarter]), median(sizes[-quarter:])
            if last > (1 + LEVEL) * before:
                yield f'{node} grew from {before:.1f} to {last:.1f} MB between the last two quarters'


def fill_history(region: OwnRegion) -> None:
    """Allocators grow until their record of changes is full, which would hide a leak."""
    names = [f'history-{i}' for i in range(64)]
    with ThreadPoolExecutor(len(names)) as writers:
        list(writers.map(admin.fill_history, [admin.Client(region.description, n, 0) for n in names], names))


def run(options: argparse.Namespace, region: OwnRegion) -> int:
    fill_history(region)
    begun, verdicts = time.time(), []
    memory: Memory = defaultdict(list)
    with ThreadPoolExecutor(1) as judges:
        while time.time() < begun + 60 * options.minutes:
            seed = options.seed + len(verdicts)
            folder = options.out / f'piece-{seed}'
            folder.mkdir(exist_ok=True)
            play(argparse.Namespace(**vars(options) | {'out': folder, 'seed': seed}), region)
            verdicts.append(judges.submit(judge_piece, folder))
            sizes = sorted(machine.memory(region.folder).items())
            for process, size in sizes:
                memory[process].append(size)
            print(f'MB after {(time.time() - begun) / 60:.1f} minutes:',
                  ', '.join(f'{node} {size:.1f}' for (node, _), size in sizes), flush=True)
    growing = list(still_growing(memory, len(verdicts)))
    for finding in growing:
        print(f'BROKEN, memory: {finding}')
    codes = [verdict.result() for verdict in verdicts]
    code = 1 if growing or 1 in codes else 2 if any(codes) else 0
    print(['every piece passed', 'a promise broke', 'a piece was invalid'][code])
    return code
