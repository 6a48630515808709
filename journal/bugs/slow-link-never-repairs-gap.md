# A short link that carried far less than its stated rate never repaired a small gap

**Found by** a tester (a model). It has the cause, the fix and the tests of [stripe-outlasts-pass](stripe-outlasts-pass.md).
