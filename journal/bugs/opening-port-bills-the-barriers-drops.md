# A new port billed packets that the barrier then dropped

**How it showed.** In a full run of CI, two guests that had just started were billed for two packets more than arrived.

**Causes.** There were two, each shown by itself with 32 guests at 5,400 packets a second:

| when the daemon attached | packets too many, for each guest | why |
| --- | --- | --- |
| After the TAP was in its bridge | 0.9 | The port's program came first, and the barrier opened a moment later. It dropped what had been billed |
| Before the TAP was up | 1.75 | The test sent while one command set the TAP up and added it to the bridge. Linux drops those packets behind the port, which is billed by design |

**Fix.** A new port's incoming hook gets the stand-in, which passes only the machine's own packets. The real program takes its place once the barrier is open. The test's guests now begin to send when that command has ended. Both figures were then 0, with 24 guests.

**Test.** `test_a_guest_that_sends_while_its_port_opens_*` holds the daemon back, so that the guest always comes first. It fails without the fix.

## Renamed devices, and a barrier that fails

A second model read the fix, and found the tests as strict as before. It also found that a device which already had programs, such as one that is renamed to match a pattern, got no stand-in. And the real program was put on even if the barrier had failed to open.

Being a new port is now a duty of its own, which any device has first, and which only a barrier that has opened ends. The test is `test_nor_is_one_whose_device_is_renamed_to_match_while_nft_fails`.
