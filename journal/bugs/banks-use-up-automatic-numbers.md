# One restore left an outpost with two banks no automatic numbers

See [the account of its cause](first-restore-reuses-number-past-bank.md).
