# History and keys would have used up the service's open files

**Found by** a model that read the code. It was worked out, and not run.

**Cause.** Every segment and key table stays open. A segment holds 16.8 million entries, and a table of rising keys 8.4 million. So a steady 400 payments a second add 750 segments a year,
and up to 1,500 tables at an outpost that takes them all. Beside 12,000 for connections, the unit's 65,536 would have lasted 23 years, or half that with sheets' reservations. A replica that can't open a file exits, and loses nothing.

**Fix.** The unit allows 524,288, which is systemd's own default hard limit. The manual gives the rate.

**Not built.** Closing files that are not in use would remove the growth. But a view may read a file that has been deleted, and a reopened file would not report a failed write to a later sync. That risks data, to lift a limit that is two centuries away.
