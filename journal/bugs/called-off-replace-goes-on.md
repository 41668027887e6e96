# A change of the fleet that was called off was said to go on

**Found by** the tester of the operator's tools (a model).

**How it showed.** `fleet add` or `fleet replace` waited for a newcomer, and `fleet remove` called that off. The first command waited out its time, exited with 4, and advised removing the old allocator. Cordoning a draining server did likewise. 0.4.0 has the bug.

**Cause.** The wait ended only at its goal. It is a twin of the same bug in `fleet limits`.

**Fix.** It ends at any state that does not lead there, with 1, or with 4 if half of a replacement was done.

**Test.** `test_a_replacement_that_is_called_off_says_so`.

**Cost.** None.

`fleet replace` with a newcomer that already votes still removes the old allocator: that is how an interrupted replacement is repeated.

**What failed.** The tester of these fixes (a model) cordoned a server while it joined, and `fleet add` then exited with 1, though the server was added. It now exits with 0: `test_a_cordon_calls_no_addition_off`.
