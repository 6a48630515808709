/*
 * Credit on arrival (R21). In a scenario that allows it, every outpost has chosen it. One that hasn't
 * simply never takes these steps. A credit clears as it is spent, which spares the states between the two.
 */

#define UNBROKEN(e, p) ((HAS(at[p].held & ~ofStream[HOME(p)], e) && (WITHIN(entry[e].earlier, at[p].held) || !RULE(NO_GAP))) << e)
#define ARRIVED(p) (arriving * (UP_TO_4(|, UNBROKEN, p)))
#define CLEARS(p) (RULE(FROZEN_CLEARS_NOTHING) && at[p].promised -> 0 : ARRIVED(p))

/* passCredit raises the own watermark to the credit that the next entry spends. */
inline passCredit(p, credit) {
	for (i : 0 .. entries - 1) {
		at[p].watermark = (RULE(OWN_WATERMARK) && HAS(credit & CLEARS(p), i) && at[p].watermark < entry[i].stamp -> entry[i].stamp : at[p].watermark)
	}
}

#define SPENT_BY(e, p) (HAS(at[p].held & ofStream[HOME(p)], e) * entry[e].spends)
#define SPENT(p) (UP_TO_4(|, SPENT_BY, p))

/*
 * tellArrivals adds to a survivor's answer the entries that have cleared there. Their homes may have made them
 * after their own promises. The code tells of those that were spent, and may tell of all that it held as it
 * froze. The model takes the most, or without TELL_UNSPENT the least.
 *
 * An advice would also say that no other entry sorts before them. That bars those which the survivor lacks.
 */
inline tellArrivals(p, b) {
	answers[b].needs = answers[b].needs | RULE(TELL_ARRIVED) * (at[p].arrived & (RULE(TELL_UNSPENT) -> 255 : SPENT(p)));
	for (i : 0 .. entries - 1) {
		answers[b].needs = answers[b].needs | (RULE(NO_GAP) && HAS(answers[b].needs & at[p].arrived, i)) * entry[i].earlier;
		answers[b].barred = answers[b].barred | (!RULE(NOT_AN_ADVICE) && HAS(at[p].arrived & SPENT(p), i)) * (entry[i].before & ~at[p].held)
	}
}

/*
 * A rehearsal counts every kept credit that sorts before a debit. Without COUNT_FOR_LOST and COUNT_FOR_SURVIVORS,
 * it counts only those that the debit's outpost can have had final.
 */
#define LATE(e, p) ((entry[e].stamp > HEARD(p).shown) << e)
#define UNCOUNTED(p, s) (HAS(HEARD(p).survivors, s) -> !RULE(COUNT_FOR_SURVIVORS) * (255 & ~HEARD(p).final) : !RULE(COUNT_FOR_LOST) * (UP_TO_4(|, LATE, p)))

/* An outpost that serves holds each credit that it has spent, or its cover. Otherwise an available balance is negative. */
#define FUNDED(p) (!arriving || advising || at[p].replaced || !SERVING(p) || WITHIN(SPENT(p), FUNDS(at[p].held)))
