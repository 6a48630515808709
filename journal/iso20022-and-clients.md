# ISO 20022, and clients in other languages

A model wrote this. The figures are from one run each, on a busy shared machine.

## pain.001

A file's payments become `sheet.Payment` rows, so `payrun` gives them a sheet's guarantees with no second implementation.

| Question | Chosen | Rejected |
|---|---|---|
| Parsing | A walk over `encoding/xml`'s tokens | `Unmarshal` has no lines, and keeps the last of two amounts without a word |
| `NOTPROVIDED` | `InstrId`, or else refuse | The place in the file moves when a file is mended. A hash of the fields changes when a row is. Either can pay twice |
| The run's name | `--run`, as for a sheet | `MsgId` is new each time that a program exports the same payments |
| A date ahead | A dated payment, at first with only a note (see the last section) | Paying at once ignores the payer. Refusing turns away most payrolls. The standard debits on the date, which the ledger can't, so the manual says in bold that it debits now |
| Currency | One to a file, as for a sheet's column, and `--currency` checks it | A code in the network's file would change a format for one label |

A date that is ahead on Monday has passed on Friday, so a repeated run would have seen another payment under the same key, and stopped with `key_reused`.
A row therefore keeps its passed date in `PastRelease`, and is the same whether it was paid with that date or with none.

A file of 200,000 payments was read and paid in 6.7 s, and `verify --receipts` found them all.

## camt.053

The ledger's balances count pending entries, and the standard's booked balance doesn't. Refusing a period that isn't final would leave a bank with no statement for a whole conjunction.
Calling such a balance `CLBD` would let an importer close books that can still change. So it is `XPCD` until the period is final.

One account's pages come newest first. They go through the books' external sort backwards, which keeps memory flat, and checks that the entries lead to the closing balance.
No identifier is cut to 35 characters, since two keys could then look alike.

Statements of 21,000 accounts, with about one entry each, took 0.9 s and 26 MB. One account with 200,000 entries took 3.3 s. A million accounts were not timed.

`xmllint` found that file and one account's valid against camt.053.001.08, and the example valid against pain.001.001.09 and, with its date unwrapped, .03. The schemas were copies in two open-source libraries, and are not committed.
Three sample files from one of those libraries were read once their IBANs were replaced. Of 20 automatic variants of the example, 19 gave the same payments, and the empty file was refused.

## OpenAPI and the packages

One small generator writes the description and the Python messages from the schema's source. A ready-made plugin was not tried. Python needed a generator anyway,
since protobuf's own needs a runtime library, and with this one the test that the files are current runs in process.
TypeScript's messages are generated at each build and not committed, since Go alone could not test that they are current.

Neither package surveys the replicas during a slow call, as the Go client does after 80 ms. That would take threads in Python. They give up an attempt after 2 s instead, so a paused leader costs them 2 s.

## A second model's test

On real processes, a file with a date ahead debited its payer beyond recall, and the note came too late to stop it. Such a file now stops until the clerk gives `--debit-now`.
A refused row of 200,000.00 was then paid by a plain rerun after its date, since the date's passing changed its fingerprint. A row is now the same with or without that date, and so is an atomic batch's key.

These held:

- Next month's file with the same references and fields is replayed under the old run's name, and says that it needs a new one. Under a new name within five days, it is a possible duplicate. A sheet does the same.
- Opening balance plus entries gave the closing balance, for one account and for all, in a blackout with holds, a capture, a refund and dated credits. The period became `CLBD`, with its late credit, once the link was back.
- Markup in memos stayed text. Characters that XML can't hold became U+FFFD.
- Both packages' feeds followed a restore that lost two pending payments, and gave `taken_back`. A restore that changes the final history was not tried.
