# Bills in the simulator

## The problem

Billing has its own replication, clock and recovery. Its tests ran recorders and hubs on a made-up region, with made-up
samples and no consensus. The code that joins them to real nodes ran only in real processes, so no seed ever compared a
bill with the packets. Quotas will make limits depend on bills.

## What was done

- `Sampler` and `HubFeed` hold what the monitors decide: what a sample says and when it is in doubt, and what a hub is told
  of its replica. The daemons and the simulator share them.
- A simulated process may have a `Companion`, which runs the shipped recorder or hub on SQLite in memory. Its messages use
  the simulated network. Its database outlives a kill, and is wiped, saved and rewound with the node's disk.
- After the run, every allocator is asked for every busy group's bill. It may never exceed the forwarded bytes. A gap of
  n seconds excuses that server's 2n busiest seconds, and no more. The second checker excuses all of such a server's bytes.

It is a family of its own, and not a part of every seed. Its messages draw random numbers, so every seed's story would
have changed.

## What it found

At first 9 of 50 storms billed too much, by up to 63,000 bytes. The simulated server dropped a batch that had missed its
deadline without calling `count_unsent()`, which the relay does call. With that call, none of 120 seeds failed. So far it
has found no fault in the product.

120 seeds took 397 s of CPU. `scripts/check-seeds` plays 100, beside 4,000 storms and some 2,800 other schedules.

## What it leaves out

- The monitors' threads: the alarm for a stuck disk, the recorder that stands in while a file opens, and what an attached
  server's predecessor left. When to sample and when to exit is written again in `sim/monitors.cpp`, in a few lines.
- Wrong wall clocks, a full or damaged database, power cuts, and other regions' disks. Simulated messages carry no region id.

Most of `tests/telemetry` is about just those, or about `explain`, and scripts its traffic to the byte. So its fake region
stays.
