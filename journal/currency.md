# A network's currency

A model wrote this.

**The problem.** The ledger's currency had no code. A pain.001 for 20 yen paid 20.00, with a note that the file's currency was taken for the ledger's. A sheet's currency column or sign only had to be the same in every row.

## Where the code lives

| Option | For | Against |
|---|---|---|
| In the network's identity | Nothing can differ | An old network's data, vaults and backups are marked with an identity that has no code |
| An entry of the history, where the first one wins | Every outpost agrees, and no file is copied | A new kind of entry, with its place in the codec, in restores and in the checker. It waits for a dark outpost, and a slip is there for ever |
| Replicated state that outposts pass on | No file is copied | Two operators can name two codes at once, and nothing could settle that |
| The network file, fixed in each folder's secrets, and compared in statuses | Chosen. Moves, joins and restores already carry that file | On separate machines an old network copies the file once |

Only the last was built, so there are no numbers. It adds three bytes to an outpost's status.

A replica whose file lacks the code refuses files that name a currency, so a missed copy moves no money. If the secrets have the code, a file may leave it out:
`keys rotate` writes new secrets beside a file that may be older, and the replica must still start.
Two outposts that were given different codes by hand each go by their own, and both raise the alarm `currency`.

## Minor digits

Amounts have two decimals in the API, the clients and the console, so a code with another number is refused.
`golang.org/x/text/currency` was the first guess. Its table is CLDR's, which describes how sums are shown and not the standard's minor units, and its list of codes is old. `github.com/bojanz/currency` takes both from ISO 4217.
Only naming needs a code that the library knows. A file with a withdrawn code must still start.

## A network with no code

It refuses a file that names any currency but `XXX`, even with `--currency`. That flag's help said that it checked the file, so a clerk could pass `JPY` in good faith.
Taking the first file's currency for the network's would let any holder choose it.
A reviewer, also a model, first meant to let the flag stand in for the code, and then kept the refusal: `USD` on a ledger of euros would still pay one for one. But `statement --currency` was refused too, which stopped nightly exports and protected nothing. It labels the statement again.

On real processes, the refusal's advice led into a trap in the middle of an upgrade. Replicas of the sixth release couldn't read the new file and counted as sick, so `replica restart` refused to upgrade them. The command now asks the replicas that run beside it first.

## Signs

A sign is taken from a cell's number formats, conditional ones too, and no longer from the library's text, which drops it around `General`. It must be one that the network's currency is written with.
`$` passes for every dollar and peso, and `kr` for every crown, since nothing in the cell says more. A built-in format shows each reader's own sign, and so names none.

**Tests.** `internal/sheet/currency_test.go`, the script `iso20022.txtar`, and `internal/cli/currency_long_test.go` on real processes. The checker and the simulator have no rule for this, since no entry or answer depends on the code.
