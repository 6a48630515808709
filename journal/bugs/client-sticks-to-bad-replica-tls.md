# The Go client stayed on a replica whose certificate had expired

A model that tested the API found it. It has the cause, fix and test of [client-sticks-to-bad-replica](client-sticks-to-bad-replica.md).
