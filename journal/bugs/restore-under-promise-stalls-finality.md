# A restored outpost took on its survivors' promises

A model that tested restores on real processes found this. Earth was restored while its only peer had promised to stamp nothing for two weeks. Earth then stamped after that promise too, and nothing became final.

## Cause

A new incarnation stamps above all that the lost one can have shown as final. The closer bounded that by the survivors' lowest watermark, which a promise puts weeks ahead.

## Fix

A frontier is never above the outpost's own watermark either. So the bound is now also held to the highest of these: any outpost's clock plus its lead, the lost streams' kept stamps, and the watermarks and promises that anyone has heard from them.

## Tests

`sim.TestARestoredOutpostTakesOnNobodyElsesPromise` failed without the fix. `closing.TestWhereTheCloserCuts` has the case too.

## Cost

If the lost outpost had made a promise that nobody heard, while every survivor had one out, it may have shown the survivors' later entries as final. Its new entries then sort before those. That promise was only on the dead disks, and [such a history can change](known-n17-final-entries-lost.md) anyway. No survivor's history changes. A survivor's lead still delays the restored outpost's first payments, once, by up to that lead.
