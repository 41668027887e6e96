"""The whole check: a region for each part of the script, and one for random faults."""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

import faults
from verdict import KNOWN_ISSUE, all_held

SIZES = [8, 12, 16, 24]
RANDOM_SECONDS = 120
CORES_FOR_A_REGION = 8


def side_by_side(commands: list[tuple[str, list[str]]]) -> list[tuple[int, str]]:
    """The exit code and the output of each."""
    runs = {name: subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)
            for name, command in commands}
    results = []
    try:
        for name, process in runs.items():
            output = process.communicate()[0]
            print(f'== {name}\n{output}', flush=True)
            results.append((process.returncode, output))
    finally:
        for process in runs.values():  # Each has a session, and so a share of the cores, of its own.
            process.send_signal(signal.SIGINT)
    return results


def run(options: argparse.Namespace) -> int:
    parts = {part: ['--scripted', part] for part in faults.scripts(3)
             if options.attached or part != 'daemons'}
    parts['random'] = ['--seconds', str(RANDOM_SECONDS)]
    if options.upgrade_from:
        parts['upgrade'] = ['--upgrade-from', options.upgrade_from]
    commands = []
    for seed, (part, arguments) in enumerate(parts.items(), options.seed):
        arguments += ['--seed', str(seed), '--servers', str(SIZES[seed % len(SIZES)])]
        command = [sys.executable, '-B', str(Path(__file__).parent), str(options.out / part), *arguments,
                   '--program', options.program, *['--again'] * options.again,
                   *['--zones'] * options.zones, *['--attached'] * options.attached]
        commands.append((' '.join(arguments), command))
    rounds = -(-len(commands) // max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_REGION))
    results = [result for first in range(rounds) for result in side_by_side(commands[first::rounds])]
    codes = [code for code, _ in results]
    held = all_held(any(KNOWN_ISSUE in output for _, output in results))
    code = 1 if 1 in codes else 2 if any(codes) else 0
    print([f'in every region, {held}', 'a promise broke', 'a run was invalid'][code])
    return code
