# A flood paid again at ports whose indexes differ by 64

**Found by** the second tester of routers (a model).

**How it showed.** 8.5 Mbps of 20, and 12.5 MB billed for 5.1, with no gap.

**Cause.** A flood remembered its ports in 64 bits.

**Fix.** Each core remembers each device's last flood, and the flood's first device. Also, a copy at the daemon could miss the deadline that the first had met. It now has a deadline of its own, and its loss makes a gap. And a copy that came just after the first had been decided was judged by itself. It now shares the first one's fate. One of those two probably billed the three packets too many that the row with `flooding` once saw on busy cores. No test shows them at will.

**Test.** The row with `flooding` in `test_attach_layouts.py` now has such ports.
