# A failed attachment was tried again without a pause

**Found by** the tester of the latest fixes (a model), and CI.

**How it showed.** At clsact, beside a device with an `ingress` qdisc, the server added and removed its filter about 200 times a second. A reload that should have been refused then once went ahead, and ended the old process.

**Cause.** [A fix](lost-exit-opens-a-second.md) made the server heed notices about filters, its own too. By reading, the new process met the old one's filter on that device, and took that for proof that it could attach there.

**Fix.** Such notices count only while all is attached. And both processes now ask for the kind of the device's qdisc, in place of attaching to find out.

**Test.** `test_each_mistake_is_found_while_the_old_process_forwards` showed it once, and the finder's count of notices every time. `test_the_old_process_on_a_device_is_no_proof_*` holds the race still.

**Cost.** At clsact, the first attachment to a device that has a qdisc already lists all qdiscs.
