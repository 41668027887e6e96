# A reload, and a crash within the same second, lost the old process's last bytes

**Found by** `test_bills_all_when_a_successor_crashes_before_its_first_sample`, which failed 11 of 12 runs on a busy machine. It had passed only when a whole second fell between the takeover and the crash.

**Cause.** At a reload the old process ended at once, as if it had died. The new one read that part of a second from the kernel, and kept it in memory until its own first sample. The bill lacked exactly the bytes from the last whole second to the takeover, and had a gap.

**Fix.** The old process stops in order, as in 0.5.0, so its last sample is on the disk first. The quick way is deleted. Six runs of six then passed.

**Cost.** A reload no longer shares the standby's handover. It had stopped traffic for 98 ms that way, and about 150 before. Five reloads on a full machine now took 147 to 235 ms. In that same run, takeovers from a killed or stopped server took 1 to 190.

**Not built.** The new process could put those bytes into its own kernel counters, where a third would find them. But it may read them only once the old process has gone, which leaves a window of about 0.4 s.

**Left.** A standby that crashes within a second of its server loses those bytes in the same way. That is marked as a gap.
