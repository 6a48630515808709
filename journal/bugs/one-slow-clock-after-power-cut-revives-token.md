# After a power cut in a blackout, one slow clock let an expired token pay

**Found by** a tester, a model. An outpost that heard no peer was off for three days. Two machines came back right, and one with a clock that had stood still. That one took a token that had expired
three days before, and paid with it when it led.

**Cause.** After such a cut the outpost's clock is behind. The slow machine and that clock were two of the three votes in a median, so the right majority counted for nothing.

**Fix.** The median is gone. A time has come once it has two witnesses: a majority of the machines, or the outpost's clock and any one machine.

**Test.** `replica.TestOneSlowMachineRevivesNoTokenWhileTheOutpostsClockIsBehind` failed before. The tester's script holds.

**What no rule can tell.** With one of the right machines down as well, the outpost's clock and one machine say one time, and one machine says another. That looks just like one fast machine, which must end no tokens.
Answering `unavailable` for the tokens in dispute would close the gap, but one fast clock would then stop every payment while a machine is down. Doing so only after a power cut needs the outpost to remember that its clock stood still. Neither was built.

**Cost.** If most machines are fast, tokens now end early at the right one too.

**Later.** What is called open above was ended in format 5: see [dates in doubt](../dates-in-doubt.md).
