# Oversized look-ups took a small replica far past 512 MiB

**Found by** a tester, a model. 3,200 calls of `LookUpKeys` at once, each with 32,000 empty keys in 64 KiB, took the leader to between 673 and 877 MiB.

**Cause.** A call was charged six times its body, but two bytes decode to a whole key. A batch's rows were charged only after they had been decoded, and the map of a contact plan not at all.

**Fix.** Both codecs count a request's rows first, and the call is charged for them before any is decoded.

**Test.** `rpc.TestEveryListOfARequestIsAdmittedBeforeItIsDecoded`, which finds the lists in the schema.

**Cost.** One more pass over a batch's body. A plan's map may name about 10,000 nodes.
