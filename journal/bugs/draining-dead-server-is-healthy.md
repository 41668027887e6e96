# Draining a dead server made `status` healthy, and two smaller faults of the fleet

**Found by** an independent tester.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `fleet drain` of a dead server, `status` was healthy and the alerts cleared, though it still counted against `tolerated_dead` | Only active and cordoned nodes could be problems | So is a server that is silent while it joins or drains, and a joining allocator that is out of touch or behind | `Commands.ChangeTheRoster` |
| `--powered-off` was accepted for a leased server, through a replica that a firewall kept from it | Only that replica's own hearing counted | It also refuses for a server that it has missed for a second while another replica reaches it | `Slips.NoChangeOfAllocatorsCuts*` |
| A joining node's short file was refused for the region's `tolerated_dead` | That was checked against the file's own list | Only a founder's file is | `RegionFile.OnlyAFounders*` |

**Cost.** A newcomer that takes over a minute to catch up raises `TidegateRegionUnhealthy`.
