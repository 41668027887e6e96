# A fence chosen twice

## How it showed

A replica restarted while another was down, and heard the witnesses just before they went. Its fence, 30000, reached the other replicas and no witness,
and they elected a leader in 30001. After a power cut and one empty disk, no running node had seen that fence, so the gate chose 30000 again. A second leader
of 30001 acknowledged a cut to 2 Mbps, and the first kept its own entry of 900 Mbps at the same term and index. If the unseen fence was the higher, its holder
won the next election instead, and the replicas with the change exited.

## Cause

A fence is 10,000 to 20,000 above the terms in sight, which allows for elections that a gate cannot see. It did not allow for an unseen fence.

## Fix

Nobody campaigns from a fence until it is *confirmed*: synced by every voter, or by a majority of them and then by most witnesses. Either is sure to show to a
later gate. A term that is a multiple of 10,000 is a fence, so a replica needs no record of that, and any other term shows that its fence was confirmed.
The gate that set it may have died, so each replica that finds itself at a fence asks the others and the witnesses, as a gate does.
An unconfirmed fence can still be chosen twice, but has had no vote and no entry. A fence under `--trust-disk` is no multiple, and needs no confirming.

## Tests

- `RepeatedFence.*`: each of its first three stories failed on 20 seeds of 20 before.
- `SharpFaults.AfterChosenMessages*`: seeds 5 and 3289 had two leaders in a term, and lost changes.
- Every test in `tests/consensus` now fails if a term has two leaders.

## Cost

No format or message changed. If the witnesses go in the moment between a fence and its confirmation, while a replica is down, there is no leader, and so no read,
until either returns. Changes waited in that state already, and leases need no leader.

## Considered and not built

Having the witnesses sync a *proposed* fence first. A proposal does not stop the leader, which can meanwhile move the list of witnesses, or inform those
that have lost their disks. The proposal is then forgotten, while the gate can still act on it.

**Review.** With the rule taken out, `RepeatedFence.NeverGivesTwoLeadersOneTerm` fails. It plays the five steps of the first reproduction, and fails on two leaders in a term as well as on replicas that differ.
That reproduction waits for a leader under the unconfirmed fence, and so can no longer set its scene. Played on without one, twice on real processes, the write to 900 Mbps was refused and all three replicas had the cut.
`SharpFaults.AfterChosenMessages*` passed seeds 200,001 to 220,000.
