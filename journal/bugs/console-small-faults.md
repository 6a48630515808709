# Small faults of the console

A tester, a model, found these in Chromium.

| Fault | Now | Test in `console` |
|---|---|---|
| The question about a repeat left out the earlier payment's due date | It has the date | `TestTheQuestionAboutARepeatGivesTheDueDate` |
| The emulator's list jumped to the first outpost when the chosen one retired | None is chosen, and the buttons ask for one | `TestARetiredOutpostsPageSaysSo` |
| An id in capitals was refused | It is found | `TestAnIDInCapitalsIsFound` |
| One light time on the map covered another | A label moves along its link | `TestNoLightTimeOnTheMapCoversAnother` |
| The map cut off a newcomer's caption | It says only "joining" | `TestAnOpenPageFollowsAJoinAndALeave` |
| A healthy payment read "It is not known when the payee can spend it" | It says that the payee's outpost has yet to confirm it | `TestAPayerIsNotToldThatMoneyHasArrivedWhileOnlyTheWayThereIsDark` |

A missed uplink still first shows during the next pass, and lasts until that pass is confirmed, since word of it can't come sooner. The page now says that it may be an earlier contact.
