# A shorter CI that checks as much

At 5a666d1 `.ci/run` took about 25 minutes on 32 cores, of which ctest took 534 s. All figures here are from one shared 32-core machine.

## Lint

clang-tidy 19 matches every check against the system's headers, and then throws the findings away. Parsing is an eighth of its time.

| CPU seconds | `policy/fairness.cpp` | `cluster/fault_test.cpp` | `daemon/relay/data_port.cpp` |
| --- | --- | --- | --- |
| 19, with its profiler on | 28.5 | 25.4 | 36.6 |
| 19, with one trivial check | 3.3 | 3.1 | 4.2 |
| **22, which skips those headers** | 5.2 | 5.3 | 7.3 |

The whole tree takes 2,400 CPU seconds with 22, which Debian 12 has. Linting each component as one file was not built: names in anonymous namespaces would clash, and some checks see only a main file.

## Tests

The suites on real processes mostly wait, so they run in gtest's shards: 187 s for all tests, on a busy machine. On two cores they take 667 s.
A list of cases read from the sources would balance better, but can miss a case in silence. The longest shard, 105 s, waits for Prometheus's shipped alert rules.

Side by side, tests can take each other's ports. Several chose a free port, let it go, and gave it to a program later. They now hold it (`tests/cluster/unused_address.h`).

## Left alone

- The simulator's profile is flat, with no function above 3.1%. A schedule of storms takes 0.8 CPU seconds.
- Precompiled headers were not tried. They need ccache's checks loosened, clang-tidy cannot read GCC's, and they hide missing includes.
