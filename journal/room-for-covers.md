# Room for covers, and balances by date

A model wrote this. It follows [one open bug](bugs/covers-outnumber-their-stamps.md) and [another](bugs/cover-dated-after-its-spending.md). Both rested on something that was nearly always true, and that nothing enforced.

## A spending is stamped well after its credit

Without that, the covers had too few stamps. From format 5 a credit from elsewhere can be spent only by entries that are stamped a millisecond later. The stream that lost the first credit then has room for a million covers.

| Option | Outcome |
|---|---|
| Move the own watermark on whenever such a credit becomes final | With leads everywhere that happens a few times a tick. We estimated half a byte more for each payment on a link, and didn't build it |
| **Make the credit final only once the watermark is that far** | Chosen for final credits. It costs at most a tick, and only where the own watermark is the frontier |
| The same wait for advices | Built, and failed eight tests whose links have no delay. An advice is rare and old, so it moves the watermark instead |

A lost outpost may also have spent on a survivor's watermark, which bounds the covers. So a survivor moves its watermark on by the millisecond as it promises a ballot.

**Cost.** If every outpost has promised the same time, entries of that time become final only when it comes. They used to creep ahead by nanoseconds.
**Limit.** One restore can cover a million accounts for sure. Beyond that, or for spending from before format 5, a tail's credit may still be covered as well as made again.

## A spending is dated after its credit

The earlier attempt failed on two counts. Nothing enforced that order, so a wrong clock could look like a lost credit. And it held each credit in memory until a debit's date had passed it.

- An outpost's reading now rises to the date of every entry that it can use, and to the time of every advice. Peers' readings already did that in all but odd cases.
- An outpost whose debits sort after later credits is rehearsed again by itself, with a cursor in each other stream. That takes memory for accounts alone, and one more pass.
- The rule applies only beyond all that is final anywhere. So every outpost gets the same covers, wherever its rehearsal starts. If a debit of an earlier format leaves no room, the closer goes without the rule.

`sim.TestALaterCreditHidesNoLostOneFromABalanceByDate` was the known issue's test.

## What is left

Working this out showed another way to a negative balance by date, which the README had not listed. With a last disk's tail, one stream must host all later covers before anyone knows which are needed.
It can date none before its own last clock reading, or a final period would change. The closer now passes over a tail that would date one too late, and takes the stream with the most stamps.

If leads differ, the stream with the most stamps need not have the earliest clock, and with two lost credits no single stream may have both.
`closing.TestKnownIssueATailDatesACoverAfterItsSpendingIfLeadsDiffer` shows that. By reading, a tail's own debit can also be dated back to a cover that follows it. The final history is never negative.

We think that this can be fixed, and did not build it. A stream can host a cover just when it could have had the credit. So the closings could open one lost stream at a time, while the others wait,
and each could cover only what no waiting stream can host. That would replace the closer's four ways with one rule. It costs two round trips for each lost outpost, changes what every outpost works out from a closing,
and needs the Spin model to learn tails first.

## What a second model tried

**Can the rise of the reading drag dates or stamps?** No further than before. An entry's date is at most its home's reading, which every watermark carries and which already pulls the clock. An advice's time is at most its author's
reading, and at most the receiver's own watermark. Neither a lead nor a promise is in a date. The rule did break `BenchmarkCatchUp/held`, whose ledger has no clock to pull, so that its set-up made everything final.

`sim.TestRandomCoversUnderLeads` adds leads, promises and wrong clocks to the loss of every holder. Of 215 fresh seeds, 74 made covers, and all passed.
Neither line of the rule for advices had a test in the ledger that failed without it, and both have one now.

**The fix above was not built.** A smaller one suggests itself: let any lost stream wait and host the covers, if it can date them in time. That passes the known issue's test, but by reading it ends nothing and is unsafe.
Two lost credits may still need two hosts, and the host must have room even for those that a tail will bring. Worse, a tail's own debit leaves its cover to that host too. If a third lost stream had the credit,
the host may have no stamp before the debit, and finality would stop for the sake of a date. The whole fix changes the closing protocol, so it needs the model first.

## No wrong balance is given meanwhile

A model wrote this section. The late date stays, but the negative balance was a wrong answer: no account ever held it. A balance by date that would be negative in a complete period is now refused as `late_credit`.
That is one rule for the whole kind, so it also serves debits that a slow clock dated before format 5, which no change to the closing could mend.

| Option | Outcome |
|---|---|
| Count the cover from its spending's date, as a value date | Rejected by reasoning: the opening balance and the statement would no longer add up to the closing one |
| Let a cover be dated before its own stream's clock, down to the earliest clock of any lost stream | No survivor can have called that period complete, so it is safe. But dates can't fall within a stream, and a busy stream's last entry is as late as its clock |
| **Refuse that balance** | Chosen. The balance by stamp, and those at other times, are still given |

A simpler whole fix than the one above: a credit that is truly lost lies beyond its own stream's tail, so that stream can host the cover after its tail. A first closing would make every tail in place
and open no stream for payments, and a second would place all covers as if there were no tails. It is not built. The present ways must stay for as long as the previous release may take part in a closing.

## Hosts by stamp and by date

A model wrote this section, and built the fix. The wrong assumption was that stamps alone say which stream can host a cover.
A stream can if it has a free stamp before the spending **and** its clock had not passed the spending. Only such a stream can have had the credit, so one always exists.

- A shortfall that no tail's stream can host is in no tail. The closer covers it at once. That is the known issue's case, which now takes one closing.
- Any other goes to the stream with the most stamps among those that can host it. Along one account's debits that choice only moves one way, so a rehearsal splits the account's shortfall where the host changes.
- A stream with fewer stamps and no earlier clock than another is never chosen, and opens at once. The hosts then open one at a time, and the one with the most stamps is last.
- A cover goes before the first entry of the tail that is dated later, so no entry of a tail is dated back.

| Option | Verdict |
|---|---|
| Tails first, covers after | We found no flaw, and did not build it. An outpost would have to append to its stream and then begin another life without a restore, which touches keys, tokens and the choice among copies. It always takes two closings |
| **Hosts by stamp and by date** | Chosen. Ballots, floors and vacant cuts are as they were. With the dates left out it is the previous release's rule, so one piece of code serves both. It takes a closing for each host, and so more than two only if three tails have three different leads, or stamps are short |

The Spin model has neither dates nor tails, and the ballots that it checks are unchanged, so we did not extend it. `closing.TestCoversAreInTimeWhateverTheLeadsAndTails` runs the real closer and rehearsal
on 1,000 random losses of four outposts. It requires that no balance is negative by stamp or by date, that no more is covered than was lost, and that tails keep their dates.
`sim.TestTailsUnderDifferentLeadsOpenInTurn` has three closings in a row. The checker no longer excuses a negative balance by date after a tail was made in place.

If no layout has room by dates, the closer still goes without them. That takes debits from before format 5, or over a million covers, and `late_credit` stays for those.

## Debits inside tails

Another model wrote this section. The random test above had only the survivor spend. With debits in the tails too, and a promise that several outposts share, it found five faults.

| Fault | Fix |
|---|---|
| A host left its own tail's debit without a cover, if no host had a free stamp before it. The debit then overdrew, which stops finality | It covers that debit itself, as other streams did |
| A tail's debit was left to a host that had a few nanoseconds before it. The closer keeps no room for such covers, so the next closing could not finish | It goes only to a host that has the millisecond which the credit needed |
| A cover moved a tail's debit past an unrelated credit, and so seemed needless. The attempts never settled, and the tail was not made in place | The tail's own needs are those under its first stamps |
| A cover moved a tail's credit past a debit, with the same result. Credits were then both covered and made again | An attempt stands if no entry comes later than it was rehearsed |
| Crowded covers took more stamps than they needed, and dated a tail's entry back | They take exactly the first ones |

48,000 seeds now pass. One try at the first fault in the simulator did not reach it. There, a debit in a tail passed under all six orders of three leads, with each set of other tails.
