# All groups in the kernel

## The problem

A region may have 1,200,000 groups, but the lanes' arrays were shared with the kernel only for the first 524,287. Every packet of a later group went to the daemon.
With the traffic of `scripts/bench-attached` in the last 30,000 groups of a full region, 37% of the packets were forwarded, where 95% should be. Each cost 14,300 ns.
Those arrays also took 142 MB in the smallest region.

## Options

The first four were only reasoned about.

| option | verdict |
| --- | --- |
| Arrays for every slot | 430 MB more on every machine, to be cleared at each start |
| A size that is chosen at the start | The table comes only afterwards, and a region grows |
| The control thread makes a page before its first slot is used | The kernel clears it meanwhile, and a large import needs hundreds. That would cost leases |
| Pages only for caps with traffic | A successor would have none when it takes over |
| A thread makes the pages, and the control thread moves into them | Chosen |

The daemon keeps its flat arrays. When a page is ready, the control thread copies that part into it, and maps the page over the original.
It alone writes the terms, so the copy is safe. Workers write buckets, but only open ones, so a cap gets no lane until it has its page.
The shared pages are two more items in the array that has each core's page. So the pins and the bill after a crash needed no new map.

## Results

| | before | after |
| --- | --- | --- |
| That traffic: forwarded; sent to the daemon | 37%; all that it had room for | 95%; 0 to 0.5% |
| Nanoseconds a packet, where a small region takes about 3,400 | 14,300 | 2,950 to 4,660, in five readings |
| Kernel memory with 32 processors, computed: one group; 30,000 | 340 MB; 560 MB | 205 MB; 460 MB |

A full region takes 10.6 GB with 32 processors, nearly all of it for their own credit and counters. Making those pages took 18 to 24 s on a virtual machine, and until then the last groups go to the daemon.
A cache of credit for each processor would end that. But a counter would then move while the daemon reads it, so exact bills would need a lock.

Late groups also need [a gate for their lane](bugs/very-many-busy-groups.md), which limits how many can be busy at once.

## The verifier

Linux 6.1 took 870,000 of the million steps that it allows, where 7.3 takes 11,000. After the paging it took 720,000. Programs that each call one function showed 559,000 in the look-up, whose loop it follows through all 16 rounds.

| the look-up | steps |
| --- | --- |
| With giving up as a function of its own | over a million |
| With the stash as one | 638,000 |
| Without the stash, to see its part | 289,000 |
| **With each round's probe as one.** This figure is for the whole program | **193,000** |
