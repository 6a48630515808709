# A backlog with long memos never crossed a very slow link

**Found by** a tester (a model). It has the cause, the fix and the tests of [stripe-outlasts-pass](stripe-outlasts-pass.md).
