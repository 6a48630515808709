# Dates from a clock that can't be trusted

**Found** in the project's own notes, and shown in the simulator by a model, as three cases.

## Small steps ahead pulled every outpost along

**Cause.** The bound of an hour held for each jump, and not for their sum.

**Fix.** Each replica keeps a steady time, which is its clock without the recent jumps, and follows no wall time that is over an hour beyond that. [Earlier](../clocks.md) this was thought to need
replicated state. It doesn't: the replicas see the same wall clocks, and one that jumps alone is outvoted. A committed reading moves the steady time only if it can't have come from following
those wall clocks, so a peer's reading and `clock accept` still end a long power cut.

**Tests.** `TestSmallStepsOfOneOutpostsClocksPullTheOthersLessThanAnHour` was the known issue's test, and `TestJumpsAddUp` is new. Two tests of a clock's way back used the steps to get it ahead.
They now use a reading and `clock accept`, and require the same.

**Cost.** Machines that really stand still twice within a few days, for over an hour in all and with no reboot, can now raise the alarm, and date payments early until a peer or an operator sets the clock.
The sum is kept in memory, so it starts again if most replicas restart between the steps.

## A dark outpost with slow machines dated payments early

**Cause.** The clock ran 5% slow for wall clocks that were up to 30 days behind. Only other outposts' readings undo that, and a dark one gets none.

**Fix.** Beyond an hour it slows only while another outpost's clock is seen to move.

**Test.** `TestADarkOutpostWithClocksADayBehindKeepsGoodTime` was the known issue's test.

**Cost.** A clock that really is over an hour ahead comes back only while its outpost is in touch.

## A late first start in the dark dates payments at the genesis

**Still open.** From inside, a late start with right clocks and a prompt one with fast clocks are the same, as [after a power cut](reboot-dates-payments-early.md). A date can't be later than its stamp, and a stamp can't be taken back.

**What is shown.** Such entries have `date_in_doubt` at every outpost, and `payment` and `statement` print "or later" (`TestAnEntryThatIsDatedAtTheGenesisIsInDoubt`).
An entry from after a power cut has nothing that tells it apart, so only the alarm says that dates are early, and by how much.

**Later.** What is called open above was ended in format 5: see [dates in doubt](../dates-in-doubt.md).
