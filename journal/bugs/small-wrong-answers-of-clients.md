# Four small wrong answers

Independent testers found these. Each test failed before its fix.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A command exited as if nothing had changed, after its write was saved and the answer lost | The next endpoint refused the token or plain HTTP, or was a proxy that answered by itself, so no replica looked at the key. Such an answer no longer ends a write that may be saved | `ApiClient.ARefusalThatComesBefore*` |
| `status` was healthy with every server cordoned | A cordon counted as no problem, even the last. That is now one | `Slips.ARegionWhoseServersAreAllCordoned*` |
| IPv6 datagrams were fragmented on a route that a firewall's mark chose | `IPV6_DONTFRAG` is checked only against the first route. The outlets now set `IPV6_MTU_DISCOVER` too | `DataSocket.ForbidsFragments*` |
| `status` was healthy while other replicas still ran with `--trust-disk` | Each named only itself. A replica's `Presence` now says it | `Slips.StatusNamesAnotherReplica*` |
