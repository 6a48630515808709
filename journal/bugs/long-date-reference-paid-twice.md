# References that became dates such as `March-27` were paid twice

**Found by** a model that tested [the list of months](local-date-reference-paid-twice.md). `March-27`, `Mar-2027`, `1 March 2027` and the months of unlisted languages passed it. After five days, a run that was repeated paid them again.

**Cause.** A rewritten reference was recognized by its text. No list of months and formats ends, and people also type `March 2027` on purpose.

**Fix.** Rewriting leaves other evidence, in any language: one reference has left the sheet, and a new one makes its payment. The run's record has every reference that was sent.
If a new reference has the shape of a date, the run looks up those that are gone, and stops if one paid the same payer's sum to the same payee. The memo must be the same, or [have become a date too](next-weeks-rows-stopped-as-dates.md).
The shape is only a filter, so it can be wide: it takes in `emp-27`, `2027-03-01` and a count of days such as `46447`.

**Test.** `payrun.TestAReferenceThatBecameADateIsNotPaidAgainInItsRun`.

**Weighed.** Refusing the shape outright would refuse `emp-27`. Without the shape, a job that keeps one run name and numbers its equal payments on would be stopped every week.
The list of short months stays, since it needs no record. With no record, and after five days, another form is a new reference, as any retyped one is.

**Cost.** A resumed run copies its record once in memory. A job that keeps one run name, and pays `rent-04` in place of `rent-03` with the same memo, must name that row or take a new run name.
