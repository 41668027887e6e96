# Sparse jumbo packets are lost far under the cap (open)

**Found by** a benchmark: `scripts/bench targets --only move --seed 94102` on `c1d4a0c`.

**How it showed.** The bystander `g00327` sent 24% of its cap of 20 Mbps, and had a second in which 87.5% of that passed. The host was fairly quiet, and nothing had failed.

**What is known.** That group's rows alone repeat it in the simulator. It loses 8 to 17% of each second for over 5 s, as long as those flows last, and its worst second has 82%.
It is older than this release: the same rows lose 3.4% in all on `0f7d257`, whose auditor did not score them, and 3.8% on `e1862f2` and `c1d4a0c`.

Two rows are enough, on 96 servers, and lose 10 to 13% in all:

| time | evenly paced traffic | servers |
| --- | --- | --- |
| 0 to 4.859 s | 3,850,638 bps of mixed sizes | 0 to 40 |
| 4.859 to 10.449 s | 2,602,567 bps in packets of 9,000 bytes | 0 to 24 |

Each of those servers then gets 1.4 packets a second, which is about its default slice. Without the first row nothing is lost, nor if that is a thinner flow of full packets at random.

**Cause.** Not traced, and no fix was tried.

**Test.** `FloorKnownIssue.SparseJumboPacketsUnderTheCap`, which loses 13%.
