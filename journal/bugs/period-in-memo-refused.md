# A saved file was refused if a memo after the amount looked like a sum

Partly fixed. **Found by** a model that checked [the rule of second readings](split-number-before-amount-paid.md), which brought it. Nothing was paid wrongly.

**Cause.** A memo such as `2027.03` was taken for a stray amount whatever stood before it, and `B/12` for a sum in balboas.

**Fix.** Cells that join only oddly, as `Ann Lee,880.00` does, count only if the later column also has words. The balboa needs its point. Two sheets of `sheet.TestARowWithASecondReadingIsRefused` were refused without that.

**What is left.** `Holder 2,880.00,2027.03` has the shape of `Deposit on 2,500.00,250.00`, and `Sales,882.00,50.00` beside a `none` that of `Fee,12.50,1310.00`. Three of the checker's four sheets are of those kinds, so its script still fails.
With [the other such files](typed-slip-paid-despite-spacing.md#files-that-stay-refused), they are a known issue. Each rule that reads one of them pays a slip with the same bytes, and a refusal is the smaller harm.

**Cost.** `Fee,12.50,1310.00` is paid wrongly if no row has words in that later column.
