# Two restored lives gave out the number after a bank's range

See [the account of its cause](first-restore-reuses-number-past-bank.md).

The tester's bank had `10000000-65999999`, beside which no automatic number is given now. With `10000000-58999999` and nothing else changed, the script showed the bug before the fix, and not after it.
