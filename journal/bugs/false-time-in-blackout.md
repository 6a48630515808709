# The console gave a time for incoming money in a blackout

A tester, a model, found this in Chromium. Some 46 minutes into a blackout of Ceres, the warning went for five minutes, and a payee was told when the money could be spent.

**Cause.** Ceres's last reports came again by a longer path, and one was a few seconds newer than any heard before. Any changed status ended a silence, so the verdict turned from `dark` to `late`.
An estimate was withheld only for `dark`, so it went by the direct link even when news really came by a detour.

**Fix.** A report ends a silence only if it covers a tenth of it. No time is given while an outpost that the entry needs is `late`.
A fixed minimum was considered, but a fast mission clock spaces reports more widely.

**Tests.** `link.TestOnlyNewsThatKeepsComingEndsASilence` and `replica.TestNoTimeIsGivenWhileNeededNewsComesLate`.

**Cost.** An outpost that is really heard by a detour stays `dark` for a ninth longer, and gets no estimates while it is `late`.
