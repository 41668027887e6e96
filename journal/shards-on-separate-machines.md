# Shards on separate machines

## The questions

[A thousand servers fill one machine of 32 cores](thousand-servers.md) at half the peak, so those runs cannot tell the product's limits from the machine's. With 15 million members they would also need 200 GB.

1. With cores to spare, do 1,000 servers keep their leases and floors at the full peak, with 300,000 groups and 2,000 changes a second? If not, what runs out first?
2. Do the strict cap and saved changes hold, with shards and zones, through real partitions and power cuts? How long does the loss of a zone cost traffic, and its return?

The smallest cluster for that has 12 hosts of 8 cores for the servers, which need about 50 cores and their tunnels perhaps 20. Each allocator has a host of 8 cores, and so has the lab.
