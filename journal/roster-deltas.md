# The feed in a large roster

## Changes of the roster

Each change of the fleet sent every server the whole roster: about 25 kB with 1,000 servers, so 25 MB for one cordon, and 50 GB for a rolling restart with cordons.

A delta now lists only the servers that differ. One that has gone is listed without an address, which no real entry can lack. A snapshot is the same kind of delta from an empty roster, so there is one way to apply both.
A change of one server takes under 150 bytes. Deltas are never stored, so no old one can be misread.

Sending the command itself was the other option. Every server would then need the rules of each release that might have saved it.

## Loading the table

A starting server loads the whole table, one chunk at a time. When a zone returned, each replica had a request from hundreds at once, and so up to 256 KiB for each of them ahead of its other work.
A server whose first chunk took over 100 ms asked the next replica too, and after four tries also eight peers with each try.

Each replica now serves 32 downloads at a time, and tells the others to wait. They keep their place, and ask again twice a second.

- Only a first chunk waits. A download that has begun is always served, so its table is as fresh as it can be when it is whole.
- A place is kept for 100 ms after each request. So a slow or dead server holds up nobody, and a server that keeps starting over goes to the back.
- 32 is a third of the reference region, whose cold start is therefore as it was.

In `LargeRoster.*`, 400 servers start at once on a path of 40 ms. All have the table within 2 s, no chunk is sent twice, and no more than 96 are ever on their way. The gain on real machines was not measured.

## The region's clock

For an hour after it had learned the time, a replica could list every server that it had not yet checked, in its answer to every server. Only replicas use that list, and only they get it now.
