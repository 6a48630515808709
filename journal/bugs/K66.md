# Expected values had been moved to fit the sender

**Found by** a model that listed the loosened tests.

| Test | Was, and became | Now |
|---|---|---|
| `sim.TestTheShortfallStaysTrueWhenReportsAreCoarsened` | 2.5, then 2.13 | 2.5 again. The link had carried more only by [starving live entries](K49.md) |
| `sim.TestALinkWithTooFewPassesIsOverloaded` | 1.9, then 1.5 | Still 1.5, but worked out from the test's own load and passes: half a link's worth, and lit for a third of the time. 1.9 described a sender that wasted a quarter of each pass. The tolerance never changed |
| `policy.TestExtrasFirstMakeUpForReportedLoss` | 100 shards, then 457 | Still exactly 457, which is half of what the group lacks at the reported loss. It now also checks that extras go on until both groups have enough, before either has a fifth more |

One more test was wrong. `link.TestTheFirstReportsOfASlowLinkWriteOffNoShards` excused the shards of a group that a report called whole, but not of one whose entries a report showed as held. It now excuses both.
