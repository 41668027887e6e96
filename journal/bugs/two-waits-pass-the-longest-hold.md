# A packet between two members of one router waits for over 300 ms (open)

    sudo python3 tests/promises out/z --scripted zones --attached --servers 6 --light --seed 60119

On `3b5ce13c`, as a zone died with its allocator, nine packets between two members left a router after 300 to 322 ms. Packets in no group took 1 ms, and no other flow waited over 280 ms.
The same flow had 347 ms in the part `fleet`, on starved cores.

**Likely cause,** by reading. Since [ports](../ports.md), such a packet waits for its source's cap and then for its destination's, and each wait has the whole limit. That would allow about 560 ms. A relay pays both at once.

**A fix** would carry the first wait's start to the second. There is no expected failure yet.
