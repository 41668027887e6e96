# Concentrators

## The questions for separate machines

One machine of 32 cores is full at 700 servers, and there an allocator never gets 25,000 datagrams a second. So it cannot
show what concentrators gain. 24 hosts of 8 cores carry 1,000 servers at peak with room to spare; each allocator and the lab
has one more.

1. Do concentrators, short gaps and quick plans each lower the shortfall and the delay, and the allocators' datagrams?
2. Does the loss of all concentrators cost any other server its lease?
3. What are the figures with 15 million members and 2,000 writes a second, through a zone's loss, and for 10,000 full caps?
