# The release on separate machines

A model ran these. One machine has neither the disk nor the cores for them. The test bed is [the earlier one](where-the-time-goes.md#the-test-beds-own-limit): a machine of 8 cores for each replica, and the emulator spread over five.

## The questions

1. References cost 20% at full size and 2% at a twelfth of it, on different machines. On the same machines, with profiles of Mars and earth-1, where does that time go?
2. Does the brief's conjunction take 153 minutes when the real leaders of both ends are killed in the catch-up?
3. Does the harder size, with all 1.64 billion payments and the same kills, take 1.10 times its floor with a p99 of 25 ms?
4. After the last changes to parcels and to the search, does the run with references keep to 512 MiB, and a search to 50 ms?
