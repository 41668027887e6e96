"""Checks tidegate's promises from outside. Exits 0 if all held, 1 if one broke, 2 if the run was invalid."""

import argparse
import contextlib
import json
import subprocess
import sys
from pathlib import Path

import endurance
import faults
import machine
import record as records
import traffic
import whole
from judge import judge
from play import play, script
from region import LoopbackRegion, Region, address
from routers import RoutedRegion
from verdict import KNOWN_ISSUE, STARVED, all_held, is_known


def open_region(options: argparse.Namespace) -> Region:
    if options.region:
        return Region(json.loads(options.region.read_text()), [traffic.open_sink(options.sink)])
    return RoutedRegion(options) if options.attached else LoopbackRegion(options)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog='tests/promises', description=__doc__)
    parser.add_argument('out', type=Path, help='the folder for the record')
    parser.add_argument('--seed', type=int, default=1)
    parser.add_argument('--seconds', type=float, help='of traffic; 60, or what a script takes')
    parser.add_argument('--scripted', nargs='?', const='all', choices=['all', *faults.scripts(3)],
                        help='every kind of fault in turn, or one part of them, not at random')
    parser.add_argument('--whole', action='store_true', help='each part and a random run, side by side')
    parser.add_argument('--minutes', type=float, help='a long run, in pieces of --seconds')
    parser.add_argument('--zones', action='store_true', help='a region of three, which tolerates a dead one')
    parser.add_argument('--attached', action='store_true', help='zones of routers and relays; takes root')
    parser.add_argument('--light', action='store_true', help='a tenth of the packets, and fewer writes')
    parser.add_argument('--servers', type=int, default=8, choices=range(3, 129), metavar='3..128')
    parser.add_argument('--program', default=str(Path(__file__).resolve().parents[2] / 'build/bin/tidegate'))
    parser.add_argument('--upgrade-from', metavar='PROGRAM', help='roll from that release, back, and again')
    parser.add_argument('--region', type=Path, help='the cluster.json of a test region that already runs')
    parser.add_argument('--sink', type=address, help="with --region: HOST:PORT, the servers' next hop")
    parser.add_argument('--again', action='store_true', help='check the record in the folder; run nothing')
    parser.add_argument('--faults', type=Path, help='a JSON list of the faults that something else applied')
    options = parser.parse_args()
    if bool(options.region) != bool(options.sink):
        parser.error('--region and --sink go together')
    if options.region and (options.minutes or options.zones or options.attached):
        parser.error('--minutes, --zones and --attached start a region of their own')
    options.attached = options.attached or options.scripted == 'daemons'
    options.zones = options.zones or options.attached or options.scripted == 'zones' or bool(options.minutes)
    options.light = options.light or bool(options.minutes)
    usual = faults.length(script(options)) if script(options) else 120 if options.minutes else 60
    options.seconds = options.seconds or usual
    return options


def main() -> int:
    options = parse()
    if options.whole:
        return whole.run(options)
    try:
        if not options.again:
            options.out.mkdir(parents=True, exist_ok=True)
            with contextlib.closing(open_region(options)) as region:
                if options.minutes:
                    return endurance.run(options, region)
                play(options, region)
        record, packets = records.load(options.out)
        if options.faults:
            record.faults += [records.Fault(**fault) for fault in json.loads(options.faults.read_text())]
    except (OSError, EOFError, ValueError, TypeError, subprocess.CalledProcessError) as error:
        print(f'invalid: {error}')
        return 2
    machine.give_way()  # A region may still be running.
    verdict = judge(record, packets)
    for name, figure in sorted(verdict.figures().items()):
        print(f'{name}: {round(figure, 4)}')
    for promise, findings in verdict.broken.items():
        word = KNOWN_ISSUE if is_known(promise) else 'missed' if promise.endswith(STARVED) else 'BROKEN'
        shown = 8 if word == 'BROKEN' else 2
        print(f'{word}, {promise}, {len(findings)} times', *findings[:shown], sep='\n  ')
    for reason in verdict.invalid:
        print(f'invalid: {reason}')
    print([all_held(bool(verdict.broken)), 'a promise broke', 'the run was invalid'][verdict.exit_code()])
    return verdict.exit_code()


if __name__ == '__main__':
    sys.exit(main())
