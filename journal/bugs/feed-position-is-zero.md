# The schema promised a position in an account's feed

A tester, a model, saw that final entries in an account's feed have the `position` 0. The schema said that this is so only while pending, and in statements.
A feed finds its entries by account, as a statement does, and so doesn't know their places in the history. The schema's comment was wrong, and now says so. No code changed, and there is no test.
