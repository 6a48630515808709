# After a power cut, an expired token paid for a moment after each short fault

**Found by** a tester, a model, who tried [the fix for one slow clock](one-slow-clock-after-power-cut-revives-token.md). All three clocks were right, and the outpost's was three days behind. Five cuts of 3 s let the token make 15 payments.

**Cause.** A replica forgot the majority's time once it was 2 s old, and went by the outpost's clock. Raft had its majority back before the next wall clocks came. A new process began in the same state.

**Fix.** The majority's last time runs on until another replaces it. A new process waits to hear it before its first read or payment, and answers `no_majority` after 2 s.

**Test.** `replica.TestTokensStayExpiredThroughASilenceWhileTheOutpostsClockIsBehind` failed before, on the first part. `replica.TestAReadWaitsForTheMajoritysTime` fails without the second. The script holds for cuts, pauses and restarts.

With one slow machine as well, the time still went back whenever only that one and one other were heard. It now moves only as far as those that are heard prove.
`replica.TestTheTokensTimeDoesNotGoBackWhileMachinesAreNotHeard` failed before.

**Cost.** One atomic load for each read, and up to 0.2 s for the first after a start. One of five replicas that has heard only the leader since it started serves nobody.
