# A token's label could end it at a rotation

A tester, a model, saw this once, and another model repeated it on real processes. A gateway's token with the label "made by the admin folder" got `token_revoked` after a plain `keys rotate`.

**Cause.** A record's label is all that says that the outpost did not issue the token, and any caller could choose that label.

**Fix.** The two labels that have this meaning are `malformed` in a request. A field of its own would have changed the format of the records.

**Test.** `service.TestNoIssuedTokenPassesForAnAdminFolders` fails without the fix.

**Cost.** None. A token that already has such a label still ends at the next rotation.
