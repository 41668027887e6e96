# speed-test-drops-a-call: a call lost 4% beside a download to its address

**Found by** a tester who played a new customer (a model).

**How it showed.** Under a cap of 10 Mbps, a call of 50 packets a second shared its address with eight downloads.

**Cause.** A full queue drops by address, so the call lost as much as the downloads.

**Fix.** `SideTraffic` spares other traffic those drops, for up to a tenth of the TCP bytes that pass.

**Test.** `TcpStory.CallBesideADownloadToTheSameAddressLosesNothing` passed 469 of 500 packets without it, and
`FastTcp.CallBesideItLosesNothing` 48 of 200. `TcpStory.FloodOfShortPacketsIsNotSparedAsACallIs` fails without the tenth.
