# A favor that the second release loaded could promise weeks ahead

**Found** in the project's own notes, and shown in the simulator by a model.

**Cause.** The limit of two days was checked only as a plan was loaded, and the second release didn't check. Nothing in a plan told a long gap that was meant from a wrong digit.

**Fix.** A plan that needs a promise of over two days carries the operator's limit, and no replica makes such a promise without it. Cutting the promise to two days would have
renewed it at every step of the notice, and gained two days of a gap that may be a mistake. So it is not made, and `contact_plan` says so a day ahead.

**Tests.** `TestAFavorPromisesWeeksAheadOnlyIfItsPlanAllowsThat`, whose first half was the known issue's test, and `TestAPlanThatAllowsLongPromisesWaitsForFormat4`.

**Cost.** A plan that the third release loaded with `--longest-promise` looks the same as an unchecked one, and must be loaded again. Otherwise everyone waits through that gap, as with no favor.
Such a plan can be loaded only once every outpost is upgraded. Other plans are encoded as before.
