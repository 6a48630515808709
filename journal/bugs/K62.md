# "Send again" moved under the finger

`TestAConnectionThatIsResetDuringPay` once missed its click, and the tests were then made to repeat every click until it landed. A model's review listed that as a loosened test.

**Cause.** The sentence above the buttons changes when the outpost answers again. At widths of 320 and 1,280 pixels that added a line, and moved the buttons by 22 pixels.

**Fix.** That sentence is now below the buttons. The tests press once. They aim and press in one turn of the page, and fail if anything covers the element.
A mouse that aims and presses in two turns would still race with news that rightly moves things, such as a statement's new row.

**Test.** `console.TestSendAgainStaysUnderTheFingerWhenNewsComes`. At the browser's default width it passed without the fix, since both sentences took as many lines. It now measures four widths.
It replaces the test of the repeating click. The fix costs nothing.
