# A run that no replica heard left no gap after the server's removal

**How it showed.** A server stopped in order, started again out of every replica's reach, forwarded for 400 s, died and was removed. The bill lacked those bytes and showed no gap.

**Cause.** For a server that had left the roster, the books took its last planned stop to be its end.

**Fix.** Only a drain ends a server's time. A server that is leaving the roster and has stopped marks its last list of statements as `whole`, and the books store and exchange that. After any other stop, the gap runs to the end of the interval of its removal.

**Tests.** `AbsenceTest.AServerThatIsRemovedUndrained*` and `ADrainIsRemembered*`. `FleetChangesTest` no longer leaves such runs out, and its seed 24 failed without the fix.

**Cost.** A server that is stopped and then removed with `--powered-off` leaves a gap even if it never ran again. Removals that an earlier release booked keep their meaning.

**Review.** The code was read for a drain that is lost, repeated or heard late, and 900 random runs mixed drains, removals and lost disks. One hole showed. The word of a drain outlived the server's return to the roster, so an unheard run after that left no gap at the second removal.
A return now withdraws it (`ReusedNameTest.TheEarlierDrain*`).

The same run before a return to an old disk is [old-disk-hides-unheard-run](old-disk-hides-unheard-run.md).
