# Allocators that booted from images before `--trust-disk` hid a lost server

**Found by** the tester of the operator's tools (a model).

**How it showed.** All allocators were restored from images, and their units started them for some seconds. After the documented steps, the bill lacked a server that had come and gone since the images, and showed no gap.

**Cause.** As in [waiting-survivor-hides-gap](waiting-survivor-hides-gap.md).

**Fix.** The same. One case needed more: with the servers off, allocators on images elect a leader and believe that they are current. So the mark never passes the book's newest statement, and stays at the image's time until a server is heard.

**Tests.** `UnprovenTimeTest.ImagesThatRunBefore*` and `ExactOrMarkedTest.*`.

**Cost.** None.
