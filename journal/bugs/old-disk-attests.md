# A replica attested without a change that was acknowledged

**How it showed.** A review had the simulator of consensus check each attestation against the history, which failed in 11 of 200 seeds. On such a word a restarted replica renews leases, and a server without a lease takes its table to be current, though a cut is missing from it.

**Cause.** A replica took its log to hold whatever was on every voter once it had passed its gate. A gate that is passed by witnesses shows only what they know, and they hear of a change that every replica has synced up to 200 ms later.
For votes that is enough, since any other voter protects the change. An attestation is one replica's word alone.

One seed in 10,000 then showed a twin. A replica whose removal was called off after it had lost its vote is listed by the region as before, but changes are saved without it.

**Fix.** Until it has been current, a replica attests only if a majority has answered its gate, and none with a longer log. And it must be a voter, by its newest member list and by its stable one.

**Tests.** `GateTest.AnOldDiskDoesNotAttestWhileAnotherHasTheLongerLog`, `MembershipTest.OneWhoseRemovalWasCalledOff*` and `SharpFaults.NoAttestationLeavesAChangeOut`.

**Cost.** Of replicas that have all restarted, only those with the longest log attest.

**Review.** `ScriptedOldDisk.NoLeaseIsRenewedOnTheOldCap` cuts a cap that no server hears of, kills every node 20 to 320 ms later, and starts two replicas on slow disks, one of them rewound.
Without the test of the longest log it has 8 breaches in seeds 1 to 40. With it, seeds 1 to 300 have none. By reading, an old log cannot seem the longer one by a higher term, since an entry is stable without witnesses only once every voter has one of its leader's.
