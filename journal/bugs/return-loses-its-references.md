# A return lost its payment's pending references

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A credit was returned while its details were pending, as they are after every blackout. The return had none for good, and nothing said so.

**Cause.** The return copied whatever details were there.

**Fix.** Reads give a return that has no details its payment's. The payer's home has always had those, so nothing waits, and old returns get them too. A search finds such a return beside its payment. Putting the return off would have let a thief spend the money for hours.

**Test.** `detailing.TestAReturnThatOvertookItsPaymentsDetailsHasThem`.

**Cost.** Reading a return that has no details reads its payment too, which may be archived. A search looks in the calendar for each match that crossed a link. The payer's home files these returns from format 8 on, so its search misses older ones.
