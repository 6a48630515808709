# The harder size on separate machines

Written by a model.

## The question

Does the harder size hold with three replicas an outpost, each on a machine of its own? That is 8 outposts, 20 million accounts,
1.64 billion payments while Mars is dark, and 2,000 live payments a second in the catch-up. Both ends' leaders are killed, and a wiped replica is rebuilt.
The targets are 1.08 times the floor, flat memory, and a run that verifies. On the same machines, does the brief's conjunction take 155 minutes or less?

One machine can't say. The 24 replicas need about 500 GB of disk, where it has 60, and each must make 3 million entries final a second, which takes about three cores.
The smallest test bed is a machine for each replica, one for the emulator and one for the load and the checker.
