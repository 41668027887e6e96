# Losing one of two networks costs a few round trips

**Open.** Finding the fault and repairing the stream take over three round trips, in which a full cap that needs a token for each packet gets none. With round
trips of 5 ms that is up to 1.2% of the second, against a target of 0.5%. Only sending everything on both networks would avoid it, which
[doubles the owner's datagrams](../two-networks.md#the-options).

**Test.** `TwoNetworks.KnownIssueLosingOne*`.
