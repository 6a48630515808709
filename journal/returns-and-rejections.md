# When a message is rejected, and how a return names its payment

A model wrote this. Testers had sixteen scripts in which a bank that followed the manual paid twice, took a stranger's money, or was told something untrue. Most needed no fault.
They had three causes, all of them defaults that leaned the unsafe way.

| The assumption | The rule now |
|---|---|
| Whatever is not paid is rejected, with a list of exceptions | `RJCT` copies the ledger's record. A mistake fails the whole message. The rest is `PDNG`, and keeps its id |
| What a search finds is the return's identity | A search only turns a reference into an id. A return has one key, which is looked up first |
| What was not read, or is not here, matches | All that a return says must match, and a reference counts only between two named accounts |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| An answer that can change, such as `forbidden` | `PDNG` | Using the key up first. A token that may not act on an account must not write its keys |
| A UETR with no accounts | `PDNG` | Allowing it, as the example did. Payers choose UETRs, onward payments keep them, and the twin may be on a link |
| An id with references that are pending | Made if both accounts are given | Always made: an id that is one out then takes a stranger's money after each blackout. Never made: a return for fraud would wait for hours |
| Credits that no search can see | The replica lists those between the two accounts | Reading the payee's statement through the API, as before. A bank can't read the payer's, which is often far shorter |
| The last release's second key | Still read | Relying on "a payment that has partly gone back needs an `RtrId`". That stops a second return, but one that the last release had refused would be made now |
| A return's pending details | Borrowed when they are read | Waiting for them. Or adding them to the log later, which is in the order of entries, and whose parcels never change |
| Where they are borrowed | In a step of its own, which the API calls | In `AddDetails`. Restores compare an entry's own details with fingerprints |

A repeat is compared with the entry that its key made, and is not sent again. The ledger's fingerprint has the payment's id, which a restore may change. So a repeat with another memo replays.

On real processes, the command of 46dfa334 made a return with an `RtrId`, made one with none, and had one refused. This release gave all three the same answers.

## What is left

- A copy with another payer is paid again unless it has the same UETR and payee, and its payer the same home. A restore that loses a key loses its claim too. `TxId` alone can't be claimed for all payers, since each customer's program may choose its own.
- A return that gives only an id has nothing to check a slip against.
- A refusal of a return with no `RtrId` is recorded under its payment's id. If a restore then remakes that payment, a copy by reference is decided afresh. No call gives a payment's former ids, and a key without the id would be shared by payments that are alike, which was the bug of the second rent (`clearing.TestKnownIssueARejectedReturnWithNoIDIsMadeOnceItsPaymentIsRemade`).

## The property test

Two banks send, repeat, mistype and reorder payments and returns, and follow each report's advice, on a real node. Each wish must make exactly one entry, between its own accounts.
Its first workload never produced `PDNG` with `forbidden`, so it now checks that it has met each kind of answer. Forty seeds held, and three are committed.
