# A note names a record

## The problem

Testers found over twenty ways round an attached server's caps and bills, with tunnels, mirrors, bridges and IFB devices. They had three causes. The first exit was taken for the wire. Paying twice could last for ever. And fields that others can write were taken as proof.

## The note

The note held the cap itself, in a delivery time that any socket can set.

| option | verdict |
| --- | --- |
| Clear false notes as packets come in | It takes a program on every device's incoming side, and misses a macvlan in another namespace |
| Sign the note | About 20 bits are left for that, and a guess that works can be replayed |
| Keep the facts in a record, and only its place and 29 random bits in the note | Chosen, and the only one built |

A record also has room for what 64 bits had not: the source before NAT, the flow's hash at the entry, both payers, the length before a tunnel, and which copy was billed. Each core has a ring of 32,768, which takes 2.9 MB. A packet whose record is gone is dropped, so [those that may be needed are kept longest](bugs/busy-core-empties-a-shaper.md). Reusing a record once its packet has left would keep the ring in the cache, but copies and fragments may need it later.

The cost in CPU was not measured. Each noted packet writes two more cache lines, and draws a random number.

## The last exit bills

`layout.cpp` sorts the devices. A bridge, a plain IP tunnel and a veth pair inside the namespace hand the note on, and the last device bills. So its queue, its tracing and the firewall before it count with no list of what lies below what. A device in between takes only the surcharge for its own queue. A kind that is not known counts every queue as behind it, and makes gaps.

Copies share a *root* record, and differ in a hash of the devices that they have passed. Fragments and segments share both, so each of them is billed, while of copies only the first is.

## What failed

- Linux hides an incoming packet's delivery time from a program that does not also read its type. Several finds' scripts passed all the same, with nothing forwarded. The table of layouts therefore asks for the floor in every row.
- `std::optional` leaves a register unset, which the verifier refuses.
- Linux 6.1 lost the bound of a 32-bit length after a change to its formula. A mask restored it. Its verifier now takes at most 212,000 of its million steps.
- Letting a bridge charge an unpaid source made two members behind it pay twice.
