# The console called a payment paid that another had replaced

A tester, a model, set January's rent aside while it was in doubt, and then paid the same sum as February's. The page said that January's was paid, with February's id. In one tab, January's warning just vanished.

**Cause.** Both get one key, on purpose: people retype a memo differently, and a repeat must not pay twice. But the list of doubts took any entry under that key for its own.

**Fix.** The list now compares the memo and the date, with the same function as the form. If they differ it says that another payment took this one's place, and to pay again if both were meant. The form no longer drops such a doubt when it takes its key.

**Test.** `console.TestAnotherPaymentUnderItsKeyIsNotWhatWasSetAside`, in Chromium, which fails on the old page. Someone who only retyped a memo now sees one more note.
