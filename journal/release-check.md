# Checking the release against a record

A model that wrote none of the features wrote this. It recorded every call and answer while real processes failed, and compared each with the final history.
The checker is the one of [the last check](checks-of-holds-and-banks.md), and is not in this repository. The machine was crowded, so nothing here is a timing.

## What was new

| Part | How |
|---|---|
| Production | TLS, receivers and no emulator. Each process has a network namespace. A router makes the cuts and the loss, and can drop all above a tenth of a link's stated rate. Links have no delay |
| Power loss | Each replica and vault has ext4 on a loop device. A cut shuts the file system down without flushing pages or its journal. An unsynced file must be gone afterwards |
| Commands | The same cut comes as each of 28 commands returns, from `init` to `outpost move`. Every file must be as the command left it |
| The upgrade | From 6cd1a65, a replica at a time, under kills and pauses, with Mars dark. Mars is upgraded in the dark or after it. Holds, dated payments and a join must be refused until then. A storm with the new features follows |
| Outposts | A join, a move and a retirement under load. The newcomer gets every kind of call, and faults of its own |
| Sheets | One run is made again as CSV and as pain.001, in another order and with another clerk's folder. Runs are killed, raced and renamed. Receipts and camt.053 must agree with the history |

## What ran

| Commit | Storms | Calls | Failed at first |
|---|---|---|---|
| 380f5405 to 0cf02e21, while the driver was being written | 11 | 928,126 | 6 |
| 5f181973 | 13 | 805,282 | 2 |
| c7fb518d, with harder mixes | 8 | 545,935 | 6 |
| fb481f9d | 13 | 853,713 | 1 |
| 6a181d72 | 13 | 841,631 | 2 |

## What was found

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

## Does the check catch anything?

| Planted | Caught as |
|---|---|
| The log is not synced | 3,437 answers named lost entries, in 15 seconds of power cuts |
| A leaver forwards dated credits with no date | 8 credits lost their dates |
| 41 harms to a passing record | 40 were caught. The other called a hold open in a read that overlapped its capture, which is a right answer |

## The last check's corrections

| Correction | Verdict |
|---|---|
| A trial balance is judged at `as_of_position` | Sound. That position is bounded on both sides |
| A released hold may give `hold_expired` | Sound. It needs a void and a time that has passed, as the manual says |
| The driver starts no replica during `backup restore` | Sound. The manual says to stop them, and leaders are still killed while the outposts agree |
| `IssueToken` may be `rejected` during a restore | Too loose: any restore anywhere in the run excused it. Now that outpost must have been restored, and have answered no read since |
| A release may match another hold's as `possible_duplicate` | Too loose: the match could be newer than the restore. Now it must be older |

Upgrade storms also had excuses for the third release, which are gone. And any restore excused a wrong `first_answer` in a race, where now only one at that outpost and time does.

## Not covered

- Every time bound, real light time in production mode, and backlogs beyond some thousands of entries.
- A disk whose own cache tears or reorders writes ([one flush](one-flush.md) has that), file systems other than ext4, and S3 vaults.
- An upgrade in production mode, or by `replica restart`. Going back to the old release.
- Covers, which no storm made. Forks, vouching, wrong clocks and contact plans. Snapshots were seldom installed.
- Two joins or two retirements in one network, `--unjoined`, a closed heir, a move that is cut off, and the restore of an outpost while it joins or leaves.
- Edited sheets, .xlsx, and sheets paid with a holder's token.
- gRPC streams, the Python and TypeScript clients, the console, rate limits and size limits.

## Fresh seeds

`scripts/fresh-seeds.sh 2000001` passed all 2,077 seeds at fc99f6d. A smaller series before it, from seed 1000001 at fd32160, had one failure: `TestLopsidedNetworks/1000001-speed1`.
That network converges, but later than the test allows. A scripted case takes as long on 6cd1a65, and is in the known issues.
