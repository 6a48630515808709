# Two restored lives gave out the number after a bank's range

See [the account of its cause](first-restore-reuses-number-past-bank.md).
