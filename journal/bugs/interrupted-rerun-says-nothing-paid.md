# Ctrl-C on a repeat in an outage still said "Nothing was paid"

A tester, a model, found that [the first fix](rerun-in-outage-says-nothing-paid.md) knew a timeout and not an interruption. Both now give the same advice, and exit with 3.
The same test has that case, which failed before. An interruption while the file is still being read exits with 3 too, where it gave 1.
