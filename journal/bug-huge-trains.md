# huge-trains: trains of over 2.5% of a second miss the floor (open)

**How it shows.** Random trains of 47% of a second's cap, at 1.1 times the cap, get 57% in their emptiest second: `FloorKnownIssue.HugeTrains`.

**Why no design keeps every promise.** About 2.3 such trains come each second, at random, so one pause in ten lasts over a second. A limiter can fill a pause only with packets that it holds, none for over 1 s, and the strict cap forbids making up for it afterwards.
After a pause of 2 s, one second is empty whatever it does. [One central shaper](thin-slices.md#trains-that-nothing-carries) misses too.

That argument does not cover the seconds that the auditor scores, which were each offered more than the cap. A central limiter could fill those, if it sent whatever the last second had room for at once, and held the rest for a full second.
A leased one cannot: a burst must be paid for while its share is sure to be held, which is 400 ms at most.

**What was mended.** Misses that came from the owner's verdict flapping, and most of those of smooth traffic beside such trains: see [trains-starve-smooth-traffic](bug-trains-starve-smooth-traffic.md).

**Tried.** Trains of 14, 29 and 47% of a second, at 1.15 to 3 times the cap, in 192 simulated runs of 12 s:

| a full pool's burst | runs that miss | mean of the emptiest seconds |
| --- | --- | --- |
| 50 ms, as now | 34, nearly all with the two larger sizes at 1.5 times the cap or less | 90.0% |
| By the trains' size, as before | 32 | 90.5% |
| 380 ms, not spread | 151 | 79.4% |
