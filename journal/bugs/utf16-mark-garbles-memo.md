# A UTF-16 byte-order mark lost to a declared encoding

- **Found by** a tester (a model).
- **How it showed:** a pain.001 that declared ISO-8859-1 and was saved as UTF-16 was paid with the memo `CafÃ© & bread`.
- **Cause:** only UTF-8's mark overrode the declaration, so the text was decoded twice.
- **Fix:** both marks of UTF-16 override it too. This costs nothing.
- **Test:** `TestEveryFormOfPain001GivesTheSamePayments`, which failed in both byte orders without the fix.
