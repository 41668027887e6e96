# asks-swamp-the-owner: one customer can overload the owner (open)

**How it shows.** With an owner that is short of CPU, a flood of one cap, or a group with many full ceilings, takes a bystander to 0 to 50%. `FloorKnownIssue.AsksSwampTheOwner` plays `loads` 42000192.

**Cause.** Nothing bounds a group's asks. Traces show more than that, once the owner is behind:

- It counts no ask that comes late or in a repeated frame. So it sees no load, sends no advice, and servers go on asking for everything.
- Longer round trips lower the bar for slices and make servers far by turns. With 60 full ceilings on 96 servers it then sent 320,000 grants a second, as many as it got asks.
- Its queue stays long even when few asks come, presumably from repeated frames.

**Tried.** Each server rationed each group's asks, with its ceilings', once its session's round trip passed twice the heartbeat's by 10 ms, and halved the ration for each further 10 ms. Fair chances were worked out from far servers' unscaled demand.
One traced server then made under 100 asks a second, but bystanders still got 0 to 41% in three scenarios, and a tighter ration did no better on five seeds. The round trip is measured only when a frame is acknowledged, which a swamped owner did not do for over a second.
Neither change was kept. A brake by the age of the oldest frame would act sooner, but would drop the packets that now wait out a change of owner. Grants and repeats need a bound as well.
