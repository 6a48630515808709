# A typed file with lined-up columns paid the wrong amount

**Found by** a model that checked [the fix for typed rows](typed-slip-paid-despite-spacing.md). With two spaces, a tab or a space before the comma, `1,100.25,  880.15` still paid 100.25. So it did if only the other rows had spaces.

**Cause.** A row counted as typed only if it had exactly one space after a separator.

**Fix.** Any blank beside a separator counts, outside quotes. If half of the rows have one, the file is typed. One such row doesn't decide for the others, since saved cells can end in a space. This only refuses files.

**Test.** Five more slips in `sheet.TestARowWithASecondReadingIsRefused` were paid without the fix. The checker's script holds.

**What is left.** A slip that leaves no sign is still paid, in a typed file too: `Fee, 12.50, 250.00` beside `Rent, 720.00, 18.00`. The README's line no longer speaks only of saved files.

**Cost.** A saved row with a second reading is refused if one of its own cells begins or ends with a space.
