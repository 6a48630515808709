# Three holes in the guard against machines of an earlier release

**This fix has since been replaced** by [one rule](old-machine-beside-an-unaware-peer.md), and so have some of its tests. What follows is how it stood.

**Found by** a tester, which was a model, in [that fix](upgrade-placement-not-kept.md), on real processes.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `move-with-step-back-unguarded` | An upgraded replica moved to a spare that had the third release. Its old machine came back, and 20 payments were lost | That release draws no placement, so the old witness stood | A peer that hears the step back ends the placement, by setting its lowest bit. The witness that the next upgrade inherits passes that bit |
| `full-disk-forgets-upgrades` | One start on a full disk, and the old program's vote was taken again. 20 were lost | With no room, `state-of-log` is deleted, which was taken for a step back | The witness keeps the bits too, and overrules the disk |
| `step-back-ignored-for-good` | A peer whose disk was full or unreadable during a step back ignored that replica later, and two of three took no payment | The cleared bit was not stored, and came back from the disk | The witness has it at once, and the file is written again when there is room. An unreadable replica stores it in both, and no reopening undoes what the process has heard |

**Our wrong guess.** We had built the lowest bit before, and took it out when it failed at another job, that of saying who is upgraded. It was still needed for this one.

**Tests.** `TestMoveToAnEarlierReleaseEndsThePlacement`, `TestAStartOnAFullDiskForgetsNoUpgrade` and `TestAStepBackIsRememberedByAPeerWithABadDisk` each failed before. The three scripts hold, with `SHORT=1` and `TRIGGER=sector` too.

**Cost.** If a replaced machine reboots into the third release while its replacement is down, the replacement's next start counts as a reboot. The witness is 8 bytes longer.
