# A zone inside a number format was read as UTC

- **Found by** a tester (a model).
- **How it showed:** a `release_at` shown as `Mon Mar 01 18:00:00 PST 2027`, or with `pst`, `мск` or an unquoted `-08:00`, was released at 18:00 UTC. Since 0815ef13, formats with `+00:00`, `.000Z` or `Due` were refused.
- **Cause:** the check looked only before and after the date, and only for a digit or a capitalized word.
- **Fix:** every word and digit that a format adds, anywhere and quoted or not, must be on a short list of those that leave a time in UTC.
- **Test:** `TestAReleaseCellMeansTheTimeThatItShows`, which failed both ways without the fix.
- **Cost:** a harmless word that is not on the list stops the sheet, until the cell is text or has a plain format.
