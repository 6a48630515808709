# A long favor is loaded although an outpost cannot read it

Still open. A model found it while testing the fixes, too late for a fix to be tested. Its script is expected to fail.

[The check](n35-unchecked-favor.md) passes over outposts that this process has not heard. It should go by the ledger's common format.
I began that, and stopped: a new network would then refuse such a plan until every outpost has been heard, and the tests that load one at once need care.
