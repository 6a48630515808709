# A flooded replica passed its memory

This is the bug behind [K60](K60.md), which has the account.
