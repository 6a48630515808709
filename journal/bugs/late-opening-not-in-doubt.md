# An opening that was dated at the genesis was not marked as in doubt

**Found by** a model that tested [the mark](n34-dates-in-doubt.md).

**How it showed.** Mars first started three days late and in the dark. An account that it opened had the date of the genesis, and no mark. No export had the mark for any entry.

**Cause.** Openings were exempt by their kind, since the opening balances truly have that date. Exports are made from packed pages, which have no such field.

**Fix.** `Entry.DateInDoubt` tells the opening balances by their stamps, and both the API and the exports ask it. `Locate` gives the genesis, so that a remote export can too.
JSON has the field on such rows only. A new column would break programs that read the CSV, so that export says it once on stderr.

**Tests.** `service.TestAnEntryThatIsDatedAtTheGenesisIsInDoubt` failed before. `export.TestADateInDoubtIsMarkedOrReported` fails with the export's mark taken out. The script holds, and a statement by `--api` showed the mark and the note.

**Cost.** Two comparisons for each exported row. A remote export from a replica of an earlier release marks nothing.
