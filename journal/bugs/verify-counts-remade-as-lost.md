# `verify` counted remade entries as lost

A model that tested restores found this: `status` said that at least 3,600 entries were lost, and `verify` 4,200.

`verify` had its own copy of the sum, which left the remade entries out. It now takes the outpost's figure, and says how many were remade. `audit.TestRemadeEntriesAreNotCountedAsLost` failed without the fix. It costs nothing.
