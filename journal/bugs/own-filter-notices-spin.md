# A failed attachment was tried again without a pause

**Found by** the tester of the latest fixes (a model), and CI.

**How it showed.** At clsact, beside a device with an `ingress` qdisc, the server added and removed its filter about 200 times a second. A reload that should have been refused then once went ahead, and ended the old process.

**Cause.** [A fix](lost-exit-opens-a-second.md) made the server heed notices about filters, its own too. By reading, the new process met the old one's filter on that device, and took that for proof that it could attach there.

**Fix.** Such notices count only while all is attached.

**Test.** `test_each_mistake_is_found_while_the_old_process_forwards` showed it once, and the finder's count of notices every time.

**Cost.** None. The old process still tries once a second, so a far narrower race remains.
