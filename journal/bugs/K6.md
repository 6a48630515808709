# Old disks served if the vault was silent, absent or as old

[old-disks-serve-without-vault](old-disks-serve-without-vault.md) has the account, the fix for a vault that is silent or missing, and what no program can fix.
