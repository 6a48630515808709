# A batch that format 3 answered pays again with another payer

A model that tested [the fix](n16-batch-key-other-payers.md) showed it across an upgrade. It is what that release promised: its manual has the key used up "as long as one payer is the same".

## An attempt

We first wrote that nothing could find such a key without its payer. That was wrong: keys sort by their text, so the records of all accounts lie together.
The attempt reads them for each new batch of a gateway's or an operator's, and takes any from before format 4 that isn't plainly one payment's. The script then holds.

| Format 3 had answered, under the same key | A gateway's new batch, from another payer, got | Right? |
|---|---|---|
| A gateway's batch | `key_reused` | Yes |
| A holder's payment | `accepted` | Yes |
| A holder's batch | `key_reused`, with the holder's payment as the key's first answer | No |
| A holder's payment that gave a payee name | The same | No |

In the last two a payroll is told that its key has moved money, and it has not. No filter can help the search either, so with 30 million random keys it took 238 microseconds, where a look-up takes 3. Every upgraded outpost would pay that for each such batch, for ever. It was undone.

## Why no answer can be sure

Format 3 wrote the same record and the same entries for a holder's batch as for a gateway's. The gateway's next batch with that key must be paid after the first, since holders can't use up others' keys, and refused after the second.
No rule does both.

## The fix

Written by a model. The attempt's fault was to claim that the key had moved the sender's money. The API already has an answer that claims nothing: `key_reused` with no `first_answer`,
which tells the sender to look in the statement before using a new key. The batch now gets that. A new batch that is held up costs a look and a new key, and a second payment can't be undone.

The check was first built into format 5. The stored data of the test stays in format 4 while it waits for its peers, and paid again there. The records never change, so the leader now
looks before it proposes, in any format. Format 4 kept its first clock reading, which tells the older entries from the later ones. So an outpost that the fourth release founded pays nothing for the search.

`sim.TestABatchOfTheThirdReleaseIsNotPaidAgainWithOtherPayers` shows it on stored data, and `ledger.TestAGatewaysBatchIsHeldUpOnlyByWhatMayBeABatchOfFormat3` has the cases.
