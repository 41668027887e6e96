"""Checks tidegate's promises from outside. Exits 0 if all held, 1 if one broke, 2 if the run was invalid."""

import argparse
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import threading
import time
from functools import partial
from pathlib import Path

import admin
import faults
import host
import record as records
import traffic
import whole
import workload
from judge import judge
from verdict import STARVED


def address(text: str) -> traffic.Address:
    host, port = text.rsplit(':', 1)
    return socket.gethostbyname(host), int(port)


def install(options: argparse.Namespace, version: str) -> None:
    """Replaces the program that nodes start from, as a package does. Running nodes keep theirs."""
    staged = options.out / 'staged'
    program = Path(options.upgrade_from if version == 'old' else options.program)
    checking = program.with_name('tidegate-check')  # Where a release has one, only its nodes take faults.
    shutil.copy(checking if checking.exists() else program, staged)
    staged.replace(options.out / 'tidegate')


def script(options: argparse.Namespace) -> list[faults.Episode]:
    """Empty if the faults are drawn at random."""
    if options.upgrade_from:
        return faults.rolling(options.servers)
    return [episode for part, episodes in faults.scripts(options.servers).items()
            if options.scripted in (part, 'all') for episode in episodes]


def play(options: argparse.Namespace, region: dict, sink: socket.socket, fault_command: list[str],
         clocks: host.Clocks | None = None) -> None:
    rng = random.Random(options.seed)
    servers = [address(server['data']) for server in region['servers']]
    first = admin.Client(region, 'first', time.time() + admin.PATIENCE)
    status, fleet, _ = first.call('GET', '/v1/status')
    if status != 200:
        raise OSError(f'the region did not answer: {status} {fleet}')
    record = records.Record(len(servers), len(region['allocators']), fleet['tolerated_dead'], 0, 0,
                            one_host=bool(fault_command), held_back=workload.HELD_BACK)
    admin.create_groups(first, record)
    record.start = time.time() + 2
    record.end = record.start + options.seconds
    record.flows = workload.flows(len(servers), record.start, options.seconds, rng)
    skew = time.time() - time.monotonic()

    def client(name: str, **limits: float) -> admin.Client:
        return admin.Client(region, f'{options.seed}/{name}', record.end + admin.PATIENCE, **limits)

    steps, moments = [], list(range(5, int(options.seconds) - 3, 6))
    if fault_command:
        steps, beginnings = faults.plan(script(options) or faults.drawn(len(servers), rng), options.seconds)
        moments = [at + rng.choice([-0.02, 0.1, 0.6, 1.5]) for at in beginnings]
    load = traffic.Traffic(record, sink, servers, options.seed)
    health = {i: server['health'] for i, server in enumerate(region['servers']) if 'health' in server}
    probes = traffic.spawn(traffic.probe, health, record.end)
    waits = traffic.spawn(host.watch_waits, (options.out / 'cluster').resolve(), record.end)
    threads = [threading.Thread(target=admin.race, args=(client(str(i)), record, i), daemon=True)
               for i in range(6)]
    moments = [record.start + at for at in moments]
    threads.append(threading.Thread(target=admin.change_groups, daemon=True,
                                    args=(client('changes'), record, moments)))
    for thread in threads:
        thread.start()
    injector = faults.Injector(fault_command, partial(install, options), clocks, client, record, fleet)
    for at, step in steps:
        time.sleep(max(0, record.start + at - time.time()))
        injector.apply(*step)
    packets = load.finish()
    record.probes, record.waits = probes.recv(), waits.recv()
    injector.writer.shutdown()
    for thread in threads:
        thread.join()
    first.give_up = time.time() + admin.PATIENCE
    record.listings = [first.listing(replica) for replica in range(record.allocators)]
    if abs(time.time() - time.monotonic() - skew) > 0.005:
        record.errors.append("the checker's wall clock was stepped")
    records.save(options.out, record, packets)


def run_here(options: argparse.Namespace) -> None:
    sink = traffic.open_sink(('127.0.0.1', 0))
    folder = (options.out / 'cluster').resolve()
    nodes = ['a0', 'a1', 'a2', *(f's{i}' for i in range(options.servers))]
    clocks = host.Clocks(options.out / 'clocks', nodes)

    def cluster(verb: str) -> list[str]:
        return [options.upgrade_from or options.program, 'cluster', verb, '--dir', str(folder)]

    up = cluster('up')
    if options.upgrade_from:
        install(options, 'old')
        up[0] = str(options.out.resolve() / 'tidegate')
    subprocess.run(up + ['--servers', str(options.servers), '--allocators', '3', '--next-hop',
                         f'127.0.0.1:{sink.getsockname()[1]}'], check=True, stdout=sys.stderr,
                   env=clocks.environment)
    try:
        play(options, json.loads((folder / 'cluster.json').read_text()), sink, cluster('fault'), clocks)
    finally:
        subprocess.run(cluster('down'), stdout=sys.stderr)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog='tests/promises', description=__doc__)
    parser.add_argument('out', type=Path, help='the folder for the record')
    parser.add_argument('--seed', type=int, default=1)
    parser.add_argument('--seconds', type=float, help='of traffic; 60, or what a script takes')
    parser.add_argument('--scripted', nargs='?', const='all', choices=['all', *faults.scripts(3)],
                        help='every kind of fault in turn, or one part of them, not at random')
    parser.add_argument('--whole', action='store_true', help='each part and a random run, side by side')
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
    options.seconds = options.seconds or (faults.length(script(options)) if script(options) else 60)
    return options


def main() -> int:
    options = parse()
    if options.whole:
        return whole.run(options)
    try:
        if not options.again:
            options.out.mkdir(parents=True, exist_ok=True)
            if options.region:
                play(options, json.loads(options.region.read_text()), traffic.open_sink(options.sink), [])
            else:
                run_here(options)
        record, packets = records.load(options.out)
        if options.faults:
            record.faults += [records.Fault(**fault) for fault in json.loads(options.faults.read_text())]
    except (OSError, EOFError, ValueError, TypeError, subprocess.CalledProcessError) as error:
        print(f'invalid: {error}')
        return 2
    os.nice(10)  # Another region may still be running.
    verdict = judge(record, packets)
    for name, figure in sorted(verdict.figures().items()):
        print(f'{name}: {round(figure, 4)}')
    for promise, findings in verdict.broken.items():
        word, shown = ('missed', 2) if promise.endswith(STARVED) else ('BROKEN', 8)
        print(f'{word}, {promise}, {len(findings)} times', *findings[:shown], sep='\n  ')
    for reason in verdict.invalid:
        print(f'invalid: {reason}')
    print(['every promise held', 'a promise broke', 'the run was invalid'][verdict.exit_code()])
    return verdict.exit_code()


if __name__ == '__main__':
    sys.exit(main())
