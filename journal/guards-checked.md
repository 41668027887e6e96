# Fuzzers, sanitizers and limits, before 0.3.0

## Fuzzers

Each target had at least ten CPU-minutes under the address and undefined-behaviour sanitizers at 4214c7f, and again at 442152f from the first run's corpus. None failed. These are the second run's figures:

| target | CPU seconds | inputs | edges |
| --- | --- | --- | --- |
| `vxlan` | 604 | 248,221,526 | 242 |
| `frame` | 600 | 10,391,867 | 5,141 |
| `api_body` | 609 | 8,303,521 | 1,961 |
| `node_files` | 604 | 6,181,536 | 1,908 |
| `words` | 606 | 5,718,875 | 952 |
| `http_request` | 605 | 4,887,091 | 820 |
| `config_state` | 601 | 1,104,526 | 3,515 |
| `groups_csv` | 608 | 171,260 | 1,677 |
| `scenario_tables` | 604 | 74,856 | 2,456 |
| `live_messages` | 728 | 2,172 | 23,413 |

The runs were in several parts, and each part's inputs include a replay of the corpus. That is most of those of `live_messages`, which plays a whole region for each input, so it has searched little.

## The suite under sanitizers

The whole suite ran once at 442152f, built by clang 19 with `-DTIDEGATE_SANITIZE=address,undefined`, on a loaded machine. The sanitizers found no fault in the product. `AFailedAllocation*` is left out of such a build.

| what failed | why | afterwards |
| --- | --- | --- |
| `ShortStart.OfThreadsOrTimersInAServer` | A real abort, in any build, when a monitor got only one of its two threads | Fixed in 5469e6c. Passes at e39baf15 |
| `StatusPage.FitsAPhone`, and two more reports in runs that were cut short | The [false alarm about `sendmmsg`](bugs/roster-outgrows-records.md) was turned off only for GCC | Off for both. The entry passes |
| `Trial.AnOwnerOnASlowPathStarvesNobody` | [Peers passed on too much](bugs/cut-off-server-never-returns.md), in any build | Passes at e39baf15 |
| Two of `FloorKnownIssue.*` | Their bugs did not show | One has since gone from the suite. `JumboPacketsBetweenTwoFullCapsOnALongPath` shows in the ordinary build and not in this one, which was not traced |
| `Embedding.TheInstalledExample*` | It links with `cc`, whose sanitizer is another | Passes with clang as `cc` |
| `Rehearsal.PlaysEveryActOnOneMachine` | An invalid run: two cores are too few for a sanitized build | Not run again |
| `consensus` | Timed out after 40 minutes at the lowest priority | All 216 cases pass in eight shards |

Of the later changes, only `daemon`, `network` and `node` ran sanitized, at e39baf15, and passed.

## Limits on real nodes

Three allocators and two servers ran on loopback, with `RLIMIT_DATA` at 1 GiB for an allocator and 2 GiB for a server, which reserves 0.93 GiB at its start. The region was healthy after the control port's rows and at the end.

| limit | at it | just past it |
| --- | --- | --- |
| Headers, on the API and the health port | 200 at 16,384 bytes | 431 |
| Chunk extensions; trailers | 200 at 16,000 bytes | 431 at 16,500 |
| An ordinary body | 200 at 65,536 bytes | 413 |
| A group's body; an import's | not tried | 413 from the headers |
| 1,024 and 64 connections | | The newcomer gets 200, and one is closed |
| Five times as many, from another host | | A caller who is halfway through a request gets 200 |
| A stranger's frame, on both kinds of node | Open at 21 bytes | Closed |
| 256 silent strangers; 32 under one name | None closed | The oldest is closed |
| A frame after the proof | Taken at 128 MiB, with a peak of 280 MB | Closed |
| 2 GiB of bodies in progress | 128 of 16 MiB are admitted | 429 for one more byte |

When those 128 bodies were then sent, 74 connections ended for want of memory and the allocator went on, though in one of two runs it lost the lead meanwhile. A server with only 1 GiB exited with `std::bad_alloc` on the frame of 128 MiB, which takes the cluster key.

Two rows were not reached, and both need a token. Two cores drove only 65,000 calls a second of the 100,000, none refused. No way was found to keep a bulk call running for its hour. The override's body and the timers of 30 s and 120 s were tried earlier, and not again.

## A later run under sanitizers

At 18345ab, the C++ test programs ran under the same sanitizers: all but `sim`, `lab` and `rehearsal`, and without the Python tests. They found no fault in the product.
`Crowd.TheOldestGivesWay*` depended on the order in which a compiler evaluates two operands, and was mended. `Embedding.TheInstalledExample*` failed to link, as above.

At 10e01c5, each fuzz target ran for 60 s from the earlier corpus, and none failed. `live_messages` took 290 s for 914 inputs, so it did little more than replay its corpus.
