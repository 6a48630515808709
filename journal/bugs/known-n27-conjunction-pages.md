# A planned conjunction paged the dark outpost's operators

**Found** in the project's own notes, and shown on real processes by a model.

**Cause.** Elsewhere the promise keeps the dark outpost's watermark ahead. At that outpost, the others' watermarks were judged by the contact plan alone.
The hours of catching up afterwards would have paged too.

**Fix.** A watermark's lateness is judged by [a forecast that has the blackouts](conjunction-of-only-relay.md). `MeridianFinalityStalled` also stays quiet while
the outpost's lag has fallen by over 15 minutes in the last 15, since finality is then not stalled.

**Tests.** `TestNoWatermarkIsOverdueInAnOutpostsOwnPlannedConjunction` and `deploy/alerts_test.yml`. Both failed before.

**Cost.** A catch-up that stops pages up to 15 minutes later.
