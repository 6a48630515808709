# After one stall, a vault on a narrow link never caught up

A model found this while testing [several uploads in flight](slow-vault-loses-seconds-with-no-alarm.md), which caused it, and fixed it. It was never released.
The link carried 1 Mbit/s, and payments needed a sixth to a third of that. After one stall of 3 s the lag grew to 65 s in 70 s. The last release was back under a second at once.

**Cause.** Each object repeats those on their way. Eight of them shared the link, so each took eight times as long, and the next eight were larger still. Only the bound of 4 MiB would have ended that.

**Fix.** Unless the objects are within 32 KiB together, a further one begins only if at least half of it is new. A link that can carry the log lands an object before as much again is committed, so it gets each entry once.

**Rejected.** A small fixed bound alone would leave a busy outpost with one object at a time. Measuring the link can't tell a narrow one from a distant one without more state.

**Test.** `sim.TestABusyOutpostRepeatsLittleToASlowVault`.

**Cost.** By reckoning, a busy outpost with a slow store lags by about one and a half uploads, and not by one and a quarter of a second. A quiet one is unchanged. By a second model's reading, light traffic behind a put of over 32 KiB that hangs is not sent until that put ends. The alarm is up meanwhile.
