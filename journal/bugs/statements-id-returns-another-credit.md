# A statement showed a key as an end-to-end id, and a return by it took another credit

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The camt.053 gave a credit the `EndToEndId` `order-1043`, which was its key. Another credit really had that id, and went back.

**Cause.** The statement invented an id that no search knows.

**Fix.** It writes `NOTPROVIDED`. The key is still in `AddtlTxInf`.

**Test.** The table of entries in `internal/sheet/camt/camt_test.go`, whose old rule is replaced.

**Cost.** A program that matched keys in `EndToEndId` must read `AddtlTxInf`.
