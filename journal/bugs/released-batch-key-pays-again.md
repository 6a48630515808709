# A batch that format 3 answered pays again with another payer

Still open. A model that tested [the fix](n16-batch-key-other-payers.md) showed it across an upgrade. It is what that release promised: its manual has the key used up "as long as one payer is the same".

## An attempt

We first wrote that nothing could find such a key without its payer. That was wrong: keys sort by their text, so the records of all accounts lie together.
[The attempt](released-batch-key-pays-again.attempt.patch) reads them for each new batch of a gateway's or an operator's, and takes any from before format 4 that isn't plainly one payment's. The script then holds.

| Format 3 had answered, under the same key | A gateway's new batch, from another payer, got | Right? |
|---|---|---|
| A gateway's batch | `key_reused` | Yes |
| A holder's payment | `accepted` | Yes |
| A holder's batch | `key_reused`, with the holder's payment as the key's first answer | No |
| A holder's payment that gave a payee name | The same | No |

In the last two a payroll is told that its key has moved money, and it has not. No filter can help the search either, so with 30 million random keys it took 238 microseconds, where a look-up takes 3. Every upgraded outpost would pay that for each such batch, for ever. It was undone.

## Why no fix is right

Format 3 wrote the same record and the same entries for a holder's batch as for a gateway's. The gateway's next batch with that key must be paid after the first, since holders can't use up others' keys, and refused after the second.
No rule does both. The one that is kept is the one under which the first batch was sent.

`sim.TestKnownIssueABatchOfTheThirdReleasePaysAgainWithOtherPayers` shows it on stored data.
