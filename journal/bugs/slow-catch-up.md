# Catching up on a slow path

## How it showed

At 40 ms and 2% loss, a replica that lacked 10 MB was not ready after 300 s, and had received 95 MB.

## Cause

Three timers took a slow stream for a lost message. The receiver of a snapshot pulled another megabyte after 150 ms without a chunk. The sender forgot the transfer after 2 s, and began again at
the start. The leader repeated a large append every 250 ms, and one under 64 KiB every 40 ms. Every repeat queued behind what it repeated.

## Fix

A stream keeps its order, so a small message behind a large one shows whether that was lost, at any speed.

- When chunks pause, the receiver sends a probe. Its echo comes by the stream, and the receiver pulls again only if it arrives before the chunks.
- Probes keep the transfer alive. A sender that has forgotten it goes on at the offset asked for, if its snapshot is the same.
- Appends carry a serial, and answers to heartbeats report the last that has arrived. While an append of 4 KiB or more is on its way, only its sequel is sent.

Longer timers mend the one path that they are tuned for, and slow every recovery from a real loss.

## Tests

`PoorStreams.ASnapshotTakesTheTimeThatThePathNeeds`, `SoDoesALog` and `ASnapshotGoesOnWhereItWasAfterTheSenderHasForgottenIt`. In the first, 203 MB were sent in 30 s before.
On real processes over that path, the replica was ready after 35 s and 12 MB, in one run.

## Cost

Four new fields in messages between replicas. An append of 4 to 64 KiB that is lost with its connection is repeated after 250 ms, not 40.

**Review.** The tests fail without the probe, and without the serial. In one more run of the first reproduction, on a busy machine, the replica was ready after 43 s and 13 MB. Nothing was found.
