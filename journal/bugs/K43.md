# A holder's or a bank's large request was refused while memory was short

This has the cause of [K36](K36.md), which has the account, the fix and what is left.
