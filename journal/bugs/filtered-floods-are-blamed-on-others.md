# filtered-floods-are-blamed-on-others: a group that lost nothing was told of a full socket

**Found by** a tester (a model), who compared `explain` with what was sent and what arrived. It was never released.

**How it showed.** A relay's filter dropped 161,582 packets of one flood, and no others. A group that got every byte was
told that it had lost 126 kB, and the flooded group's offered bytes were up to a third short.

**Cause.** The filter's drops were counted as the socket's overflow, which `explain` spreads over all groups.

**Fix.** A rule passes a random part of its packets. Each of those books the rest to its own groups, as `not_sent`. Only
what the kernel counts as a lack of room is `full_socket`.

The tester then saw a flood's offered bytes doubled, once, while the host took 58% of the CPU. The likely cause is that the
thread which sets the filter was held up before it noted the time, so unfiltered packets got the old rule's weight. Packets
of that span now get the lesser weight, which can count too few. That run was not repeated.

**Tests.** `SheddingThread.ChargesWhatItsRulesDropToTheirOwnSources`, `Shedder.CountsNothingAsDroppedByRulesThatMayHaveGone`.
