# Promises that got weaker

A model compared the manuals of the fourth release (6cd1a65) and the fifth (e175e0c4), and found 40 promises that had been narrowed, given an exception, or dropped. Other models then judged each.
A **choice** is a change that users gain from. A **bug** was written down in place of being fixed. **Words** means that only the manual had changed, and that it makes the promise again.

## Narrowed

| | What changed | Verdict | Why, and what was done |
|---|---|---|---|
| 1 | Only the previous release may run beside this one | Choice | Four formats at once took a second trust protocol, and three bugs came only from that. All old data still opens. [More](one-release-back.md) |
| 2 | A holder gets 4 waiting reads at a half-full replica, in place of 128 | Choice | A few dozen holders could shut out all others |
| 3 | Other roles get 18,000 entries in unread pages and 2,700 reads | Choice | Two tokens could keep a third waiting. The largest page fits, and 7,300 waiting reads now come on top |
| 4 | A batch that is retried at its given time is let in | Words | |
| | The largest call no longer always fits | Bug, fixed in part | See 21 |
| | A large, slow call may be ended | Choice | That happens only while others lack room, which one upload could deny them all |
| 5 | A crowded replica may send only a status and a header | Choice | Keeping bodies for callers that read nothing took a replica to 1,069 MiB. The header has the reason |
| 6 | Over 100 headers, and a payment's unknown fields, are refused | Choice | Headers cost memory before any token is checked. An unknown field may be a term that the payment would otherwise ignore |
| 7 | Advices may take more than 1% of a link | Choice | The reference network's still take under 1%. A million accounts all clear in 24 minutes, and the catch-up [takes 2.9% longer](advices-by-change.md#the-links-share) |
| 8 | No accuracy was stated for estimates | Words | The simulator's `asEstimated` still requires 10 s and 90 s |
| 9 | An outage is reported later than in three seconds | Choice, and then words | A fixed three seconds called a healthy, far outpost silent. The wait now grows with the round trip. `outage.txtar` tests the report, but not its time |
| 10 | Any two simultaneous runs "may both stop" | Words | `payrun.TestOfEqualSheetsOnePaysThoughBatchesAreSettledInParts` and `TestOfSheetsThatShareOneRowOnePays`. The manual now also names [the end of a period](bugs/equal-sheets-both-stop.md#what-failed-and-what-is-left), which the old one left out |
| 11 | The dry run only "checks the sheet" | Words | It runs the run's own check. `payrun.TestADryRunMakesEveryCheckThatStopsARun` is new |
| 12 | Without a majority, payments were no longer said to be turned away in 2 s | Words | `sim.TestTwoReplicasKilledAndOneRestarts` still requires it |
| 13 | "A credit doesn't wait for a backlog" left the README | Words | `cli.TestMarsSpendsItsWagesBehindABacklogAfterAnUpgrade` and `sim.TestRandomBacklogs` |
| 14 | `as_of` leaves out the entries at its moment | Choice | Before, an opening balance and a statement did not add up to the closing balance |

## Given an exception

| | The exception | Verdict | Why, and what was done |
|---|---|---|---|
| 15 | New entries wait behind a backlog on a busy link | Bug, fixed | [K49](bugs/K49.md). New entries that don't all fit get a third of the link |
| 16 | A newcomer loses its payments if every founder forgets its join | Bug, open | [No fix exists](bugs/K1.md): those founders can't tell a dark newcomer from none |
| 17 | A replica that missed the fourth release's vouch is overwritten | Bug, fixed | [K4](bugs/K4.md) |
| 18 | A sheet that is cut inside its last amount is paid | Bug, fixed | [K3](bugs/K3.md) |
| 19 | A rotation can succeed and leave the old keys in use | Bug, fixed | [K23](bugs/K23.md) |
| 20 | A flood, or a million accounts, takes a replica past its memory | Bug, fixed | [The flood](bugs/K24.md) is fixed. Runs with a million and with three million wages [now stay within their bounds](bugs/costs-of-format-6.md), though with smaller backlogs than the first |
| 21 | While memory is short, one large request ends others' waiting reads | Bug, fixed in part | Memory stayed short after any large catch-up, and is now given back. During one, at a full replica, payments still outrank waits. That is a known issue |
| 22 | Brief outages hold finality still, and a lesser link is slow by itself | Bug, fixed in part | [Brief outages](bugs/K51.md) are fixed. [The lesser link](bugs/K64.md) is a known issue |
| 23 | A wrong plan holds up a one-way ring for three laps | Bug, fixed | [K55](bugs/K55.md) |
| 24 | Closing a frozen account pays its money out | Choice | Otherwise the money would be stranded, and its outpost could never retire. The holder still can't move it. The bugs around this are fixed: [a lifted freeze](bugs/closed-frozen-hold.md), and [a bank that could redirect the money](bugs/bank-redirects-seized-account.md) |
| 25 | A dated payment is hidden from its payee until its release | Choice | A till that reads `final` would otherwise take it for paid. A statement counts what it left out, and `unreleased` lists it |
| 26 | A balance by date can be refused as `late_credit` | Choice, over a bug | The refusal replaces a negative balance that no account ever had. [K19](bugs/K19.md) has the late cover behind it |
| 27 | One gateway can't pay one payee for two businesses under one run and reference | Choice | [That is the very input](control-totals.md#references) of a paid row whose payer was edited, which used to pay twice. The stop moves no money, and another reference ends it |
| 28 | Other columns can stop a sheet, and more sheets need a total | Choice | Such sheets paid rows that were marked as not due, or wrong amounts. `--ignore-column` or a total ends the stop |

## No longer stated

The product keeps all of these, and the manual states each again. Three tests are new, and are marked so.

| | Promise | Test |
|---|---|---|
| 29 | Only an outpost's own pages may make cross-origin calls | `console.TestOnlyPagesOfTheSameOutpostMayCall` |
| 30 | What each role can do in the console | `console.TestTokens`, `TestWhoMayAsk`, `TestAGatewayPaysAndOnlyWhatIsAcceptedMovesMoney` (new) |
| | Nobody else sees the remembered payment | `console.TestTheNextPersonSeesNothingOfTheLast` |
| 31 | `1,250` is refused. "Refused" and "Not sent" moved no money | `console.TestProblemsAreInPlainWords`, and the new test of 30 |
| 32 | 320 pixels | `console.TestUsableOnAPhone`, `TestAHoldersPageFitsAPhone` |
| | No text becomes markup | `console.TestPayAndLookUp`, `TestFilesAreServedUnderAStrictPolicy` |
| | A link with an ordinary token is refused | `console.TestALinkInTheHistorySignsNobodyIn` |
| | A revocation signs out | `console.TestARevokedTokensPageEndsWhileAReplicaIsCutOff` |
| | An incomplete month says so | `console.TestAStatementGoesBackAndStaysLive` |
| | A second tap, or another device, can't pay twice | `console.TestNoTapConfirmsARepeatedPayment`, `TestAPaymentInDoubtIsPaidOnceAtAnyAddress` |
| | The last replica can't be killed | `console.TestFaultsThatAreRefused` |
| 33 | Old machines halt on hearing of their restore | `sim.TestAnOldCopyHaltsWhenItHearsOfItsRestore` |
| 34 | An emptied replica waits for its only peer with the data | `TestReplicaReturnsWithoutWhatItAcknowledged`, in `sim` and `trial` |
| 35 | A final period outlasts restarts. Pages stay in order | `query.TestAFinalPeriodStaysFinal`, `TestStatementStaysInOrderWhenAGapFillsBetweenPages` |
| 36 | After a second without a majority, calls are refused at once | `service.TestAReplicaThatHasLongHadNoMajorityHoldsNoWrite`, `sim.TestAReplicaWithNoMajorityRefusesReadsAtOnce` |
| | A revocation ends uploads. Sizes count after gzip. A share outlasts a failover | `service.TestRevocationEndsEveryCallAtOnce`, `TestBodiesAreChargedByTheirRealSize`, `TestATokensShareOutlastsAFailover` |
| 37 | The Go client halves a request that is too large, and obeys `MaxAttempts` | `client.TestGatheredPaymentsFitAProxysLimit`, `TestOutcomeCoversEveryAttempt` |
| 38 | An empty or foreign cursor file, and a file with no receipts, are errors. `--atomic` can be switched | `shop.txtar`, `slips.txtar`, `payroll.txtar` |
| 39 | Histories converge if only some replicas hear a datagram | `sim.TestMissedDatagrams` |
| | Restarts and backups keep a contact plan | `ledger.TestTheNewestContactPlanIsKeptThroughARestart`, `sim.TestABackupKeepsTheContactPlan` (new) |
| | A heading with `Bps` is refused | The faulty plans of `contacts/read_test.go` |
| 40 | The emulator's control endpoint needs its token | `emulator.TestControlRefusesStrangersAndNonsense` |
| | The listed metrics exist | `service.TestEveryMetricInTheManualsTableIsServed` (new) |
