# Banks that share an outpost

A model did this work and wrote it up. Options without figures were judged by reasoning.

A gateway's token could debit anyone, and opening or funding an account took an operator's, which can make money without limit.

## What the limit counts

| Option | Outcome |
|---|---|
| A sum for each token | Rejected: a new token resets it |
| A sum for each bank, of what its tokens did | Rejected: entries name no token, so those that come back from peers in a restore would be missed |
| Net deposits for every account | Rejected: 8 more bytes for each of 20 million accounts |
| An entry in the stream that founds the bank | It would outlast a restore with no vault. Rejected because every outpost must read a new kind, for a matter of one |
| **A sum over the stream's entries in the bank's ranges** | Chosen. It can be made again from the stream, so nothing resets it. An operator's deposit counts too |

A new bank's accounts may have years of entries. So one command starts a count from there on, the leader sums what came before, and a second command adds that.
The leader starts at those accounts' first opening, so a range with no accounts costs nothing.

The limit itself is lost if a restore's copy is older than it. The tokens end then too, and issuing a new one prints the limit in force.
A new bank has no limit by default, since the flag is optional and a bank that can fund nothing is of little use.

## What a bank is

Its ranges, with no name. Ranges that include a bank's are that bank's, so a renewed token keeps its keys and limit. Any other overlap may be a slip of the hand,
and is refused while the other bank has a good token.

Three kinds of key were the whole outpost's: openings, atomic batches and sheets' references. Each now has the bank's id in its place in the key store.
The bank travels in the batch, so applying a batch needs no look-up of its token.

## What went wrong

An operator's opening took the number after the highest, which lay in a bank's range as soon as the bank had opened an account. The first test even expected that.
Automatic numbers now pass over banks.

## What a second model found

| Found | Now |
|---|---|
| A bank could lift an operator's freeze, or close the account, which pays its money on | A bank's own freeze has a flag in its entry, so the difference outlasts any restore. A table follows the flag, since searching a busy account's entries would hold up the log |
| When a payee ended a hold, the payer's bank saw that key, and the payee's did not | The key log says which side sent it |
| After a restore, numbers went on from a random place. Any place among the used ones led straight to the first lost one, so half-full ranges met it every second time | They count down from the top quarter. Nothing says how many openings were lost, so full ranges must still come to them |
| A copy from before the bank left its next token with no limit | That token must name a limit, and issuing one waits for the vault |
| After a restore, an opening was a `possible_duplicate` of another bank's with the same name and balance | It passes if all its matches are listed, and none is in the bank's ranges. Otherwise the answer can still list another bank's entry ids |

The books added up on real processes with holds, refunds, closed accounts and dated payments. Two banks that raced for one range while the leader was killed never both got it.

The feed still gives a dated payment once, marked `unreleased`, since giving it again at its release would break "exactly once as final".

## After a restore, an operator says the limit and the unused numbers

Counting down only made a lost number unlikely, and a copy from before a lowered limit brought the higher one back. Both were guesses about what the copy lacked, and no copy can show that it lacks nothing.

| Option | Verdict, by reasoning |
|---|---|
| Have the other outposts remember a tally of limits, as of revocations | It misses a change that was made in a blackout |
| Reserve numbers ahead, in the vault | An old backup lacks the reservation, and a bank may name any number |
| Number only from ranges that were added since the restore | The ledger can't tell a new range from one whose grant was lost |
| **Refuse until an operator gives `--deposit-limit` and `--unused-accounts`** | Chosen. A restore ends the bank's tokens by default, so that command is run anyway |

It costs a bank whose tokens were kept its deposits and automatic numbers until then. A bank that is founded long after a restore needs `--unused-accounts` too, since it looks like one that was lost.

## Openings match only within a bank

Sifting the ten newest matches stopped a bank's opening if others had more than ten like it, and a replayed refusal was not sifted at all. Reading every match has no bound, and a guard for each bank fails
because banks are drawn again after a restore. So a keyless opening has five more guards, one for each aligned block of numbers around it, and a bank's answer adds up the blocks of its ranges.
An outpost that has keyless entries builds these as it rises to format 5.
