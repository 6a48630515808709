# The TypeScript client's feeds dropped a `since` that they could not send

**Found** by a tester, a model. `followAccount({account, since: {position: 1n}})` gave no error, started at "now", and gave none of three payments.

**Cause.** It is [the mistake of the other calls](typescript-drops-unknown-fields.md), whose fix missed the two feeds. They copied the request first, which dropped the field before the check saw it.

**Fix.** `followAccount` and `followHistory` check the caller's own request, and throw a `TypeError`.

**Test.** "a field that would be dropped or changed is refused" now has both feeds, and failed before.

**Cost.** None.
