# A return by a padded end-to-end id took another holder's money

**Found by:** a model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The credit that was meant had trailing spaces in its id, and was dropped. A stranger's with the same id passed for the only one.

**Cause.** The reader trimmed the message's id, and the match compared it with the entry's untrimmed one.

**Fix.** Both are trimmed, and a reference counts only between two named accounts. The index drops only plain spaces, so an id that ends in a no-break space needs the payment's id.

**Test.** `clearing.TestAllThatAReturnSaysMustMatch`, `TestAReferenceNeedsBothAccounts`. Its script holds as it is, and so does a copy that names both accounts.

**Cost.** None.
