# A restore from before a retirement waited for the leaver for ever

A tester, a model, retired Mars, and then restored Earth, its only peer, from an older backup. Earth waited for Mars, and no command would bring Mars back.

**Cause.** The wait is right: only Mars has the entries that Earth lost. But the folders still recorded the retirement, so Earth had no link to Mars, and `outpost move` refused a retired outpost.

**Fix.** The ledger's roster now overrules a file's retirement that the roster lacks, so the link opens again. A recovering outpost doesn't adopt a leaver's retirement from that leaver's own report.
`outpost move` takes a retired outpost while such a restore needs it, and the alarm `recovering` names that command.

**Test.** `cli.TestARestoreFromBeforeARetirementGetsAllBackFromTheLeaver`.

**Cost.** The operator must run the leaver again until it has retired a second time.
