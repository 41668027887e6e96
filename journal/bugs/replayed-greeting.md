# replayed-greeting

**Showed.** A recorded greeting was accepted again without the key. It bought 128 MiB of buffer, and closed the named node's real connection.

**Cause.** The greeting is a frame, and a frame's tag does not stop a repeat.

**Fix.** The listener answers a greeting with 16 random bytes, and the sender must sign them (`net/challenge`). Until then the connection is a stranger's: 21 bytes a frame, and no effect on another.
Strangers are bounded for each name that they claim, so that neither a flood nor a cold start of many servers closes a connection whose proof is on its way.
The greeting itself is unchanged, so nodes of different releases still name each other. A time in the greeting would need clocks to agree, and the connection's ports would not survive NAT.

**Tests.** `Greeting.*`.

**Cost.** A change of the control protocol, and one more round trip for each new TCP connection. A connection that is not challenged in 1.3 s is dropped with its queue, as a stalled one is.

**Review.** With a fixed challenge `Greeting.ARepeatedConnection*` fails. On real nodes a stranger's frame of 22 bytes, and a 257th silent connection, each closed one.
