"""Plays one run on a region: its traffic, its clients and its faults. Saves the record."""

import argparse
import random
import threading
import time

import admin
import faults
import machine
import plans
import quotas
import record as records
import tokens
import traffic
import workload
from injector import Injector
from region import Region

# A bill shows the seconds that have ended on every server.
BILLED_AFTER = 3.0


def script(options: argparse.Namespace) -> list[faults.Episode]:
    """Empty if the faults are drawn at random."""
    if options.upgrade_from:
        return faults.rolling(options.servers)
    return [episode for part, episodes in faults.scripts(options.servers).items()
            if options.scripted in (part, 'all') and (options.zones or part != 'zones')
            and (options.attached or part != 'daemons')
            for episode in episodes]


def play(options: argparse.Namespace, region: Region) -> None:
    rng, servers = random.Random(options.seed), region.description['servers']
    first = admin.Client(region.description, 'first', time.time() + admin.PATIENCE)
    status, fleet, _ = first.call('GET', '/v1/status')
    if status != 200:
        raise OSError(f'the region did not answer: {status} {fleet}')
    counted = fleet['counted_zones'] or {'names': [], 'tolerated_dead': fleet['tolerated_dead']}
    record = records.Record(len(servers), len(first.replicas), counted['tolerated_dead'], 0, 0,
                            one_host=bool(region.folder), held_back=workload.HELD_BACK,
                            attached=sorted(int(name[1:]) for name in region.attached))
    record.zones = [[int(server['id'][1:]) for server in fleet['servers'] if server['zone'] == zone]
                    for zone in counted['names']]
    admin.create_groups(first, record)
    cursor = first.call('GET', '/v1/events?last=0')[1]['next']
    billed = first.bills(0)
    record.start = time.time() + 2
    record.end = record.start + options.seconds
    record.flows = workload.flows(len(servers), record.start, options.seconds, rng)
    if options.light:
        record.flows = workload.light(record.flows)
    for flow in record.flows:
        region.fit(flow)
    skew = time.time() - time.monotonic()

    def client(name: str, **limits: float) -> admin.Client:
        give_up = record.end + admin.PATIENCE
        return admin.Client(region.description, f'{options.seed}/{name}', give_up, **limits)

    steps, moments = [], list(range(5, int(options.seconds) - 3, 6))
    if options.minutes:
        steps, _ = faults.plan(faults.occasional(len(servers), rng), options.seconds)
    elif region.folder:
        steps, beginnings = faults.plan(script(options) or faults.drawn(len(servers), rng), options.seconds)
        moments = [at + rng.choice([-0.02, 0.1, 0.6, 1.5]) for at in beginnings]
    load = traffic.Traffic(record, region.sinks, region.sender, options.seed)
    health = {i: server['health'] for i, server in enumerate(servers) if 'health' in server}
    probes = traffic.spawn(traffic.probe, health, record.end)
    waits = traffic.spawn(machine.watch_waits, region.folder, record.end)
    pause = 0.5 if options.light else 0.02
    threads = [threading.Thread(target=admin.race, args=(client(str(i)), record, i, pause), daemon=True)
               for i in range(6)]
    moments = [record.start + at for at in moments]
    threads.append(threading.Thread(target=admin.change_groups, daemon=True,
                                    args=(client('changes'), record, moments)))
    if not options.upgrade_from:  # They need level 3.
        threads.append(threading.Thread(target=plans.play, args=(client('plans'), record, moments),
                                        daemon=True))
        threads.append(threading.Thread(target=quotas.play, args=(client('quotas'), record), daemon=True))
        threads.append(threading.Thread(target=tokens.play, daemon=True,
                                        args=(client('tokens'), client('customer'), record)))
    threads.append(threading.Thread(target=admin.read_events, daemon=True,
                                    args=(client('events'), record, cursor, list(threads))))
    threads.append(threading.Thread(target=admin.watch_status, daemon=True, args=(client('status'), record)))
    for thread in threads:
        thread.start()
    injector = Injector(region, client, record, fleet)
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
    time.sleep(max(0, record.end + BILLED_AFTER - time.time()))
    record.bills = [dict(first.bills(replica) - billed) for replica in range(record.allocators)]
    if options.minutes:
        admin.delete_raced(first, record)
    if abs(time.time() - time.monotonic() - skew) > 0.005:
        record.errors.append("the checker's wall clock was stepped")
    records.save(options.out, record, packets)
