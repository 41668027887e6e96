# huge-trains: trains of over 2.5% of a second miss the floor (open)

**How it shows.** Random trains of 47% of a second's cap, at 1.1 times the cap, get 57% in their emptiest second: `FloorKnownIssue.HugeTrains`.

**Why no design keeps every promise.** About 2.3 such trains come each second, at random, so one pause in ten lasts over a second. A limiter can fill a pause only with packets that it holds, none for over 1 s, and the strict cap forbids making up for it afterwards.
After a pause of 2 s, one second is empty whatever it does. [One central shaper](thin-slices.md#trains-that-nothing-carries) misses too.

**What was mended.** Misses that came from the owner's verdict flapping: see [trains-starve-smooth-traffic](bug-trains-starve-smooth-traffic.md). Nothing else was tried. That argument does not cover every miss of smaller trains.
