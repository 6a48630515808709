# A command whose keys had been cancelled paid under the next ones

**Found by** a model that tested [the giving up of reservations](interrupted-long-sheets-block-each-other.md), which brought it. A command reserved its rows and was suspended. The same run was refused as atomic on another machine,
which used up the rows' keys and gave the reservations up. A colleague paid the sheet, and so did the first command once it was resumed.

**Cause.** The sender took a used key for an edit of the row, and went on to the next key with no new check. But the check already follows each chain to its first unused key, so a used one always means that somebody has come between.

**Fix.** A payment never goes on to another key while it is being sent. The command stops with those rows unsettled, and the next one checks and reserves them again. That also keeps a live command from undoing the closing of an old payer's chain.

**Test.** `payrun.TestACommandWhoseKeysWereUsedUpPaysNothing` pays twice without the fix, with and without `--retry-refused`.

**The same mistake elsewhere.** A command gave up reservations that it had taken itself without using the rows' keys up, though a later command of its run may rely on them. Now it always uses them up,
and a rerun allows for that when it looks for its refused batch. Its test paid twice without this, and went when [every command came to sign its reservations](retry-pays-without-reservation.md). It was found by reading, and was not tried on separate processes.
That still left holes, and [every command now signs its reservations](retry-pays-without-reservation.md). The test became `TestARefusedAtomicRunLeavesALaterCommandItsReservation`.

**Cost.** One more refusal for each row that a stopped or refused atomic run had reserved. With `--retry-refused`, a refusal whose answer was lost looks the same, so that command must be repeated.
