# Checking a release against a record

A model that wrote none of the features recorded every call and answer while real processes failed under load, and compared each with the one final history.
Its client and checker use only the JSON API and the command line, share no code with Meridian, and are not in this repository. All verdicts here are model-labelled.
The machine was crowded, so nothing here is a timing. [An earlier release's check](#the-check-of-the-upgrade-from-6cd1a65) follows this one.

## Format 7, at 076e0837

Fourteen storms ran once each, after the last change to the code. They made 950,011 calls and 1,426,504 entries. 697,487 calls were answered, and 87,856 ended as `unknown`, mostly by timing out on starved cores.
25,615 calls were at an outpost shortly before a restore, so their reads were not judged against the history.

**No storm lost an acknowledged payment beyond what a restore may lose. None paid twice, overdrew an account, showed a payee the wrong details or ended with two histories.** Every network converged and passed `meridian verify`.

Each storm has two or three outposts, and one to two minutes of faults. *Processes* are kills, stops, pauses, reboots and cuts between replicas. *Links* are blackouts, loss, corruption, and changed delays and rates.
*Rebuilds* are wipes, old copies, flipped bits and truncated files.

| Seed | Faults | Calls | Entries | Result |
|---|---|---|---|---|
| 101 | Processes, links, backlogs, full disks, failed fsyncs, an old copy and a truncation | 59,764 | 82,130 | Passed |
| 102 | Processes, rebuilds and backlogs on a slow line, while credit on arrival is switched | 44,753 | 40,991 | Passed, but 42% of its calls timed out, and it installed no snapshot |
| 103 | 2+2 replicas: **3 takeovers**, with clients still calling the old replicas, and the way back. Processes, backlogs, full and slow vaults | 74,422 | 101,247 | Passed |
| 104 | **A rolling upgrade from 09e19816**, with Mars upgraded in the dark. Processes | 74,206 | 104,989 | Passed. Format 7 began late, so it saw few details |
| 105 | The same, with Mars upgraded after the blackout. Processes, links | 84,678 | 131,478 | Passed |
| 106 | **Disks bounded at 8 MiB**, with 4.8 MiB archived. Rebuilds, 13 snapshots installed, the archive away, hung and slow vaults, processes | 43,498 | 134,732 | Passed |
| 107 | Bounded disks, with 8.6 MiB archived. 4 restores from the vault, 8 snapshots installed, both stores away 3 times | 53,239 | 134,254 | Passed |
| 108 | 1+1+1 replicas: **a building lost 10 times**. Processes, backlogs | 71,225 | 100,892 | Passed |
| 109 | One outpost requires two people. A restore from the vault and one from a backup, swapped vaults, processes, links | 60,480 | 57,406 | Passed |
| 110 | 3 restores from a last disk with uncommitted commands. Processes, backlogs | 79,522 | 87,916 | Passed |
| 111 | 6 restores, of several outposts together, just after credits were spent on arrival. 14 covers | 84,349 | 70,214 | Passed, with 27% of its calls not judged |
| 112 | A join and a retirement. Processes, links | 80,324 | 60,138 | Passed |
| 113 | 2+2 replicas with small files: 3 takeovers, rebuilds, 4 snapshots installed | 65,170 | 210,175 | Passed |
| 114 | A rotation, 7 changes of size, wrong clocks, leads, processes | 74,381 | 109,942 | **Failed.** The checker did not know `clock_in_doubt`, which 42 calls got while all of an outpost's clocks were 6 hours ahead. The same record passes with the rule below |

Together they showed details as `present` 424,454 times, `pending` 3,430 times and `lost` 2,215 times, and feeds gave 1,971 late details.
They had 1,466 answered closes of a day, 5,610 returns, 1,328 answers to requests to pay, 5,973 receipts and checkpoints, and 58 approved payments and deposits.

### Promises that were checked

| Area | The record must show |
|---|---|
| The brief | Nothing acknowledged is lost, no balance is negative, every history is a prefix of one, and reads are linearizable with a final position that never falls |
| Earlier features | Keys, atomic batches, refusals, advices, statements, feeds, the books, holds, refunds, dated payments, limits, closures and tokens, as in the earlier checks |
| Details | Both homes show exactly the payer's, or `pending` until they arrive, or `lost` only after a restore that could lose the key. What was shown never changes. Third outposts, other holders and the history have none. Late details come once, and a search finds them |
| Buildings, cold files, bounded disks, the upgrade | All of the above, with nothing excused for those faults. Before format 7, a request with details is refused and makes no entry |
| Days and positions | A close books all that was held, each entry is booked once, and a day opens with the last one's balances. `in_transit` is what the entries lack. Just the days whose entries were lost are superseded. Banks' positions follow from the history |
| Returns and requests | Returns and refunds never pass their payment. A return passes a freeze and a limit, unless it is a bank's. A request is answered once, whole and in time |
| Receipts | The signature is the outpost's, the claims are the entry's, and the hash is the history's. A payment with a receipt outlasts a restore from the vault |
| Approvals and the trail | An operator moves money only with another person's standing approval of those fields, also through restores. The trail has no gaps, never changes, and has a record for each of an operator's entries |

### Promises that were not

- Every time bound, real power loss, production networks, S3 stores and forks. Nothing reached a size at which memory or a bound on disk is tested.
- Cold files of details, of banks' keys and of the trail, which need 64 MiB. Segments became cold only because the lab's small files were on.
- A takeover with `--abort` or `--discard`, three of four after a power cut, a backup of a bounded disk, and the loss of a whole store.
- That receipts fail after `keys rotate --now` or a restore, a revoked approver, banks' records in the trail, `day_close`, and the limits on requests to pay.
- ISO 20022, sheets, streams, gRPC, the three clients, the console, roles and shares.

### What the storms before those found

61 storms ran from 6cf6dc3d to a9ec349a while the checker was being extended, and 24 failed. Six of those showed these five bugs.

| What was seen | Cause | Fixed in |
|---|---|---|
| During a restore, the audit trail's final position fell from 6,025 to 2,939 | It was read from the restored copy, while other reads were turned away | 410c7d0a |
| `verify` called a sound history broken | A closed account's balance no longer shows its daily limit, and `verify` still wanted it | 958182e6 |
| A list of arrivals left out the newest credits | They had no time yet, in the middle of a step or with the clock in doubt, and sorted last | a9ec349a |
| The books of a day that stood gave `history_changed`, once | Any restore that landed in the middle of a page spoiled it. The cause was found by reading, and a test then gave the same error | 5f0ab9cc |
| A request for approval got `not_leader` as its leader stopped | That reason is only for replicas. The call had no effect, and its code is `unavailable` | Yes, after the check |

The same model made the four fixes, each with a test that failed first, and nobody else has read them. The other 18 failures were the checker's or the driver's.
One of them is not proven so: a trial balance differed in a record that was deleted by mistake. The checker then judged it at `final_position`, and not at `as_of_position`. Those can differ, and it did not happen again.

With small files, a replica with a bounded disk closes several times to fetch the blocks that train its next model. Full-sized files keep those blocks hot, so that is the lab's doing.

### Rules that were eased

The model that eased them also judged them, so each wants a second reader.

| Rule | Now | Why |
|---|---|---|
| Incoming payments and arrivals were in order of position | They are in order of when they fall due, or could be spent, and arrivals have local dated payments. A full list may leave out only what can be older than its last. The newest credits' `spendable_by` may be out of order by two minutes | The changelog gives the new order, and `spendable_by` is only a bound |
| `payee_in_doubt` was unexpected | It needs a payee whose opening is not final, at another outpost that has been restored | [The manual](../docs/lost-keys.md) says so. The rule doesn't check that the restore is still running |
| `not_spendable` needed an advice in the refusal itself | It needs any answer of that outpost in which an advice had cleared the payment before it was final | The manual refuses a refund that is ahead of a backlog. The API doesn't show when that backlog has arrived |
| `clock_in_doubt` was unexpected | It needs a request that depends on the time, and an entry marked `date_in_doubt` within a second | The manual named holds, captures and dated payments. Requests to pay and their payments get it too, and it now says so |
| A short page meant that a feed had caught up | With a bounded disk, only an empty one does | The manual promises no full pages |
| A balance showed any daily limit | A closed account's shows none | The reference says so |
| A trial balance was judged at `final_position` | At `as_of_position`, which must not be stale | The reference says so |
| Cancelling a paid key gave the first payment's id | After a restore, it may give that of another payment that has taken the lost key | It is the entry that the key made |
| An outpost never denied a newcomer's ids | It may until the join is final there | A retired outpost had never heard of the join |
| A snapshot that was not saved failed the storm | Not if it was superseded at a replica that had closed for old data | The replica starts again from its last snapshot |
| A replica stayed under 512 MiB | Under 1.5 GiB | That is the new default. The most in the last storms was 415 MiB |

These new rules were first stricter than the manual: a day's statement has dated payments and no `cleared_through`, a request stays `open` while the committed clock stands still, and a return can have the details of a payment that was later lost.
Allowances for releases before the sixth were removed, and so were two for `spendable_by`, except in an upgrade.

### Do the rules catch anything?

A passing record was harmed in 110 ways, one at a time, and the checker caught 109. Each of the 46 new harms had to break the rule that it was aimed at, and did.
The miss was a released payment taken from a feed that ended early, where an old rule samples only some pages. Before the harms, the record's two `not_leader` answers were taken out so that it passed.

## The check of the upgrade from 6cd1a65

A model that wrote none of the features wrote this. It recorded every call and answer while real processes failed, and compared each with the final history.
The checker is the one of [the last check](checks-of-holds-and-banks.md), and is not in this repository. The machine was crowded, so nothing here is a timing.

### What was new

| Part | How |
|---|---|
| Production | TLS, receivers and no emulator. Each process has a network namespace. A router makes the cuts and the loss, and can drop all above a tenth of a link's stated rate. Links have no delay |
| Power loss | Each replica and vault has ext4 on a loop device. A cut shuts the file system down without flushing pages or its journal. An unsynced file must be gone afterwards |
| Commands | The same cut comes as each of 28 commands returns, from `init` to `outpost move`. Every file must be as the command left it |
| The upgrade | From 6cd1a65, a replica at a time, under kills and pauses, with Mars dark. Mars is upgraded in the dark or after it. Holds, dated payments and a join must be refused until then. A storm with the new features follows |
| Outposts | A join, a move and a retirement under load. The newcomer gets every kind of call, and faults of its own |
| Sheets | One run is made again as CSV and as pain.001, in another order and with another clerk's folder. Runs are killed, raced and renamed. Receipts and camt.053 must agree with the history |

### What ran

| Commit | Storms | Calls | Failed at first |
|---|---|---|---|
| 380f5405 to 0cf02e21, while the driver was being written | 11 | 928,126 | 6 |
| 5f181973 | 13 | 805,282 | 2 |
| c7fb518d, with harder mixes | 8 | 545,935 | 6 |
| fb481f9d | 13 | 853,713 | 1 |
| 6a181d72 | 13 | 841,631 | 2 |

### What was found

No storm lost an acknowledged payment beyond what a restore may lose. None paid twice, overdrew an account or ended with two histories.

| What was seen | Cause | What changed |
|---|---|---|
| After a join, a feed from a time of acceptance was refused for good as `invalid cursor` | **A bug.** The cursor's kind was read from the byte that now gives its width | Fixed in 0cf02e21 |
| A replica that had just restarted or woken denied that the newcomer exists, long after its join | **A bug.** It read names before it had caught up | Its author had found it too, and fixed it in 5637f4da |
| `outpost retire`, run again after it was cut off, waited for the emulator until its timeout. `outpost add` listed blank folders once they had been moved | **Two small bugs** | Passed to those commands' tester. Neither was seen from c7fb518d on |
| A paused replica was ended by SIGHUP, once | Not the product, which never sends that signal. The sender was not found | The driver gives each replica a session of its own |
| In two storms, `accepted_at` was 3.3 and 4.1 mission seconds before the call, in the first second of load. One was still on 6cd1a65 | **Not explained.** That is 55 and 69 wall ms, and the rule allows 54. A clock that starts late on a starved machine would do it | Nothing. The rule was not loosened, so both count as failed |
| Scratch files and a pruned snapshot came back after a power cut | Their deletion is not synced | Nothing. They only take room, and the restore went on from them |

The other failures were the driver's or the checker's. The driver had not copied a restored outpost's token, followed a moved outpost's addresses, or installed the new program where `fault restart` looks for it.
These rules were changed to say what the manual does. [A review](bugs/K69.md) found that one hid a bug:

- An outpost may deny a newcomer's name until the join is final there. A newcomer's openings count as its bank's deposits.
- A leaver unfreezes accounts to forward their money, and its freed holds are `released`. It releases dated credits early to pay them on, so a closed account's feed gives them before their date.
- `paid_today_minor` is no longer checked for a closed account, where it also counts what was forwarded.
- After a restore, a bank is refused deposits and numbers, but only until an operator restates them. No number may be given out twice.
- Mission time stops between `down` and `up`, and an upgraded outpost's first rotation ends the operator's old token.

### Does the check catch anything?

| Planted | Caught as |
|---|---|
| The log is not synced | 3,437 answers named lost entries, in 15 seconds of power cuts |
| A leaver forwards dated credits with no date | 8 credits lost their dates |
| 41 harms to a passing record | 40 were caught. The other called a hold open in a read that overlapped its capture, which is a right answer |

### The last check's corrections

| Correction | Verdict |
|---|---|
| A trial balance is judged at `as_of_position` | Sound. That position is bounded on both sides |
| A released hold may give `hold_expired` | Sound. It needs a void and a time that has passed, as the manual says |
| The driver starts no replica during `backup restore` | Sound. The manual says to stop them, and leaders are still killed while the outposts agree |
| `IssueToken` may be `rejected` during a restore | Too loose: any restore anywhere in the run excused it. Now that outpost must have been restored, and have answered no read since |
| A release may match another hold's as `possible_duplicate` | Too loose: the match could be newer than the restore. Now it must be older |

Upgrade storms also had excuses for the third release, which are gone. And any restore excused a wrong `first_answer` in a race, where now only one at that outpost and time does.

### Not covered

- Every time bound, real light time in production mode, and backlogs beyond some thousands of entries.
- A disk whose own cache tears or reorders writes ([one flush](one-flush.md) has that), file systems other than ext4, and S3 vaults.
- An upgrade in production mode, or by `replica restart`. Going back to the old release.
- Covers, which no storm made. Forks, vouching, wrong clocks and contact plans. Snapshots were seldom installed.
- Two joins or two retirements in one network, `--unjoined`, a closed heir, a move that is cut off, and the restore of an outpost while it joins or leaves.
- Edited sheets, .xlsx, and sheets paid with a holder's token.
- gRPC streams, the Python and TypeScript clients, the console, rate limits and size limits.

### Fresh seeds

`scripts/fresh-seeds.sh 2000001` passed all 2,077 seeds at fc99f6d. A smaller series before it, from seed 1000001 at fd32160, had one failure: `TestLopsidedNetworks/1000001-speed1`.
That network converges, but later than the test allows. A scripted case takes as long on 6cd1a65, and is in the known issues.
