# Packets that never left were billed

**How it showed.** A shadow group was billed 201% of what left, when the sender's cap dropped half. Packets dropped as late after a stall made a bill 118%. Switching shadow mode lost 0.1%.

**Cause.** Gates counted a packet as forwarded when they let it through. A shadow gate counted all that it was offered, even while another cap only held the packet, and lost what it held at a switch.

**Fix.** A worker keeps the batch's passed packets, and counts them only when the batch ends. The daemon first takes out each datagram that the kernel did not take, and a data plane can with `tidegate_worker_unsent()`
or `tidegate_unsent()`. If the library has told a batch only that its deadline had passed, it takes out all of it, so older programs gain too. Such bytes are the provider's drop, under the new cause `not_sent`.

**Tests.** `node_test *Bill*`, `daemon_test DataWriter.*`, and `monitor_test BilledBytes.*`.

**Cost.** See [unlimited-not-billed](unlimited-not-billed.md). Telemetry has one more sparse column, which older files lack and read as zero.

**Not chosen.** Subtracting unsent bytes afterwards. Usage may be collected between the verdict and the send, and a group may have no later bytes to subtract from.

**Left as it is.** A shadow cap still judges a packet that another cap holds and later drops, so its "would have dropped" can be too high. That is not billed.
A data plane that drops only part of a batch and does not say so is billed for all of it.

**Review.** Both reproductions pass. Traffic between every pair of an unlimited, a capped, a shadow and a ceiling group was billed exactly in both directions, through pauses, stops, drains and outages, in six runs of six.

**Review.** Both first reproductions pass. Each way in which a passed packet is lost in the daemon was read, and each withdraws it.
