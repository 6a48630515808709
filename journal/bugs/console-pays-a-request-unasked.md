# The console paid a request with no question, or unread

**Found** by a tester (a model), in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| A tenant paid with the form, then pressed Pay on the request for the same bill, and paid twice | The dialog took "a request ends once" to mean that no question was needed | It makes the form's check for like payments first. A resend of an attempt in doubt skips that, or it would find itself |
| A second Enter, or a second tap, confirmed the dialog | The focus began on the button, which could also appear under the finger | The focus begins on the heading. The button takes no tap until there has been none for a second |

The dialogs for captures, releases and refunds had the second fault too, and share the fix.

**Tests.** `console.TestPayingARequestAsksAboutALikePayment` and `TestARepeatedPressConfirmsNoDialog`. The tests' `submit` now waits for such a button.

**Cost.** Paying a request reads the statement first. A dialog can't be confirmed by a tap in its first second.
