# Two small caps with room lost packets behind a slow queue

**How it showed.** A flow of 1 Mbps ran between two members with caps of 2 Mbps, into a queue that held it for up to 84 ms. Over 96% should arrive, and in 4 of 27 runs on a busy machine it did not. Release 0.5.0 lost nothing in 11.

**Cause.** A trace showed holds of 100 to 120 ms, each when a slow lane had been taken back. Such a lane opens with half of its 250 ms free, so the other half is a debt from the start. A queue's reserve moves the slice several times a second, and each raise takes the lane back. The meter then pays that debt before any packet. Some were refused meanwhile, and the rest left in a bunch that could not pay two surcharges.

In 0.5.0 nearly all packets of that flow went by the daemon. With ports each cap is alone on its packet's path, and gets a lane.

**Fix.** No slow lane opens while a queue in the kernel is followed for its cap. These ran side by side on three crowded cores:

| rule | runs of 12 that lost something | worst | visits to the daemon, for 365 packets |
| --- | --- | --- | --- |
| As before | 3 | 95.6% | 30 to 363 |
| A slow lane opens only with seven eighths free | 0 | 100% | 738 to 756: none ever opened |
| **None opens behind a queue** | 0 | 100% | 20 to 462 |

**A wrong guess.** The two visits to the daemon were blamed, and the single debt of `try_owe()`. That only added to the loss after a hold.

**What is left.** A slow lane that is taken back soon after it has opened still holds packets for its debt, once.

**Tests.** `SlowLane.DoesNotKeepHoldingACapWithRoomBehindAKernelQueue`, in which 11 packets were held without the fix, and the unchanged `test_nor_does_it_cost_two_such_caps_more`.
