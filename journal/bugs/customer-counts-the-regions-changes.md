# A customer's token could count the region's changes

A group's version, its serial and the cursors of events all rise with other customers' changes. So a customer could follow how busy the provider is.

**Fix.** `CustomerView` gives 0 for versions and serials, and encrypts cursors, at one length. An event's cursor is always the same, as readers
use it as a name. A `next` has a random nonce, or polling would show each change. The key is random, and is saved with the group's tokens. A new token takes
that of the others, so a portal keeps its cursor if it makes the next token before the last one ends.

| other key | why not |
| --- | --- |
| From the token | The customer knows it |
| From the region's identity and the serial | The first has only 32 bits, and the second can be guessed |
| The cluster key | Allocators differ in it during a rotation |

**What is left.** A customer can see when a cursor has expired, which takes a whole log of events.

**Test.** `CustomerTest.NoAnswerCountsTheRegionsChanges`.
