# What came in again at an attached device lost its outer source

**Found by** the fixer of the routers (a model), by reading.

**How it showed.** By reading, IPsec has a packet come in again at the same device once it is unwrapped. This kernel lacks IPsec, so a second attached device, a tunnel, stood in for it. Twice the cap passed.

**Cause.** The entry erased the note of the first pass, and went by the inner source, which was in no group.

**Fix.** The note's spare copy is still in the packet's priority. If the inner source is no member, the outer one pays at the exit.

**Test.** `Tunnels.test_caps_what_comes_in_again_*`.

**What failed.** A BPF program that unwraps and redirects is no stand-in, as its redirect erases the priority.
