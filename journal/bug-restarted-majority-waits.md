# A majority that has all restarted, on slow disks

Open. `ScriptedSlowDisks.KnownIssueTwoRestartedReplicasOnSlowerDisksMissTheFloor` shows it, with syncs of 1.2 s. At 900 ms the second after the first two holds 84% of the cap, and at 450 ms the floor is kept.

[Catching up without a leader](bug-lagging-replica-waits.md) does not help here, as nothing is missing. A replica attests only once it has passed its gate, and with the third replica down that takes a fence: up to three
synced writes in a row.

A lead that was not built: of a majority, at least one disk is not old, so the attestations of a whole majority could give a restart bound with no gate. That needs an argument for replicas whose old disks name an old list of voters.
