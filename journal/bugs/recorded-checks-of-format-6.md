# The recorded checks of format 6

On e175e0c4, 28 storms checked 1.4 million calls, with 54 restores and 10 installed snapshots. On the fixed code, at commits from a83b0a7b to f8090099, 26 more ran.
None forked, paid twice, overdrew, or lost more than a restore may. Of those 26, eight passed, four showed only known bugs, and seven failed for the harness or for rules that format 6 has outdated.

**The other seven had waits that ended 2 to 7 s after a poll had the news.** The cause was [a lack of CPU](slow-waits-on-busy-cores.md).
A tester has [judged the recorder's excuses](K69.md), and another model [that tester's own](review-of-changed-tests.md#the-recorders-looser-rules).

At 9b13d523, another tester, a model, ran 44 storms with 2.4 million calls and 27 installed snapshots. None forked, paid twice, overdrew, or lost more than a restore may, and no replica passed 450 MiB.
Nineteen passed, ten showed only known bugs, and 15 failed, five of them for slow waits. They found `feed-away-pending-never-final`, `batch-with-cancelled-row-blames-another` and `spendable-before-stamp`.
Six more storms ran at 9f30f102. All failed, which their tester put down to rules that the fixes had outdated, and to replicas that were not yet upgraded.

## The last two

At 9dc43869 and da85b597, a tester, a model, ran 31 strict storms with about 873,000 calls, and some installed snapshots. It found no loss or wrong answer. Three storms failed for its harness, and it eased two rules:
a retired outpost may not know of a later newcomer, and unspent credits may be withdrawn for 20 s after a slow move. Another model judged both to fit the promises, but to excuse more than they need.
With 2 million payments pending, a restart took 0.5 to 1.9 s, and no replica passed 420 MiB. A killed leader cost 102 to 135 ms, and once 163 against the limit of 150.

That other model repeated the check at 9a5912c6, with a load average of 200 to 450. **Eight of its ten storms passed,** and the nine that were fully checked made 229,212 calls. It eased and repeated nothing. Each failure was seen once:

- **A hold's release was dated 11 minutes after the hold's expiry.** It was in flight, before the expiry, when its outpost was killed, and a restore from the last disk made it again. No money was wrong.
  A remade entry [gets a new time](../../docs/lost-keys.md#ids), so we take this to be the checker's lack of that rule. Nobody tried it with a capture.
- **Six tries of `outpost move` never moved a dead outpost.** By the times and the code, an `outpost add` that was dialling that outpost held the admin folder's lock, and used up the move's timeout. The move's refusal blamed payments in flight.
  Alone, a move took 8 s. This was not reproduced. The checker then crashed, so that record is only partly checked.

At that load a restart took 6.3 s against 5, and a killed leader cost 182 to 251 ms.
