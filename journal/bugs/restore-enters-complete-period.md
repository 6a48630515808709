# A restore could put an entry in a period that had been called complete

## After every outpost was lost

**Found by** `sim.TestRandomRestores`, seed 25, once other changes had shifted its draws. All three outposts were lost, and one had a clock ten years slow. Its first new payment was dated in a period that another had shown as final.

**Cause.** A restored outpost went on from the last reading that anyone had heard of its own clock. A survivor's readings pull it further before it serves, but recovering outposts send none.

**Fix.** It goes on from the highest reading that the closing has of any lost outpost. The failing seed passes with only that change. `ledger.TestARestoredOutpostDatesNothingBeforeAnyClockThatTheClosingKnows` failed before.

**What can't be fixed.** A period that was shown as final after every backup is known to nobody, like [the entries in it](known-n17-final-entries-lost.md). A slow clock can still date a payment there.
Take one history in which every outpost dies just after its backup, and another in which they run quietly for 20 minutes first, and the new machines' clocks are 20 minutes slow. The restores see the same bits and the same clocks.
`sim.TestLimitAPaymentEntersAPeriodThatOnlyLostOutpostsKnewAsFinal` shows it. One survivor is enough to prevent it, also behind a relay that was lost too.

The random restores' checker makes no exception for this, and we left it so. It judges only reads that no lost entry preceded, and its clients leave no quiet spell after a backup. Over 4,000 seeds have not met the case. One that fails with
"showed all before" has this bug only if every outpost was lost, and no backup knew of a clock as late as that period.

## While a closing was under way

**Found by** a tester, a model, by reading. A lost outpost's promise stayed usable after a survivor had stopped finality, so periods by stamp went on becoming complete. A tail that is made in place, or a cover, may lie anywhere above that frontier.

**Fix.** While an outpost has promised a ballot, it awaits the streams that the ballot names from its frontier on. `ledger.TestNoPeriodBecomesCompleteDuringARestore` failed before.

**Cost.** None on a payment's path.
