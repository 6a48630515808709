# Fault tests that fixes had weakened

A model that wrote none of them checked the tests that were replaced or adapted along with fixes. These were weaker, and are mended.

| Test | What it had lost | Now |
|---|---|---|
| `sim`, "it hears no link" | The fault was widened so that the test passed. A leader that misses only the receiver's copies is no longer named, since senders then reach it directly | The old fault has its own test, which requires finality to keep its pace for 30 s |
| `raftgroup.TestRandomFaults` | Every seed gained 2 s and an operator | Only seeds with a bad sector do, and only if a sound replica waits |
| `raftgroup.TestPastFailures` | New kinds of fault changed what its seeds drew | They run without those kinds |
| The tests of stepped clocks | Neither required a clock to come back after a step that nobody accepted | Both do |
| `kept`'s bound | The order among abandoned groups | It has two |

Two adapted scripts passed only with an operator's help, so their originals are listed as known issues: [the bad sector](power-cut-bad-sector-deadlock.md) and
[the copy](copy-of-network-locks-original-out.md). The checker's gaps are in [their own file](cover-tests-were-eased.md).
