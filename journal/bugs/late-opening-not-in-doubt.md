# An opening that is dated at the genesis is not marked as in doubt

Still open. A model found it while testing the fixes, too late for a fix to be tested. Its script is expected to fail.

[The mark](n34-dates-in-doubt.md) is left off openings, since those of the genesis are rightly dated there. A later one can be told from them by its stamp.
`statement --json` and CSV have no field for the mark at all.
