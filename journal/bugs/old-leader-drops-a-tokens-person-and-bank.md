# A leader of the sixth release dropped a token's person and bank

**Found by** a tester, a model. Under a leader that ran 09e19816, `token issue --person` and `--bank` succeeded, and the token had neither name.

**Cause.** That release ignores fields that it doesn't know, and a newer follower forwarded the call unchecked.

**What remains.** No code was changed. 46dfa334 knows both fields, and the sixth release may not run beside this one. A token that was issued in that state still lacks its name, and must be issued again.
The pattern remains: a follower must refuse a call with a new field before it forwards it to an older leader.

**Test.** None, since the case needs a release that is no longer supported beside this one.
