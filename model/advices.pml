/*
 * Credit advices (R15). A scenario has at most one, which any other outpost may write for the last.
 * It is a row like any other, so it may arrive at any time, again and again, or never.
 */

#define RECEIVER (N - 1)
#define SUMMED(x, e) (x < entries && entry[x].stream != RECEIVER && entry[x].stamp <= entry[e].stamp)
#define LACKS(e, x) (SUMMED(x, e) && COUNTED(_pid, x) && !HAS(at[_pid].held, x))
#define HOLDS_TOO(q, x) (HOME(q) != HOME(_pid) && at[q].up && !at[q].recovering && at[q].lineage == at[_pid].lineage && WITHIN(entry[x].earlier | BIT(x), at[q].held))
#define ALONE(e, x) (SUMMED(x, e) && entry[x].stream == HOME(_pid) && HAS(at[_pid].held, x) && !ANY_PROCESS(HOLDS_TOO, x))
#define HEARS(s, e) (s == RECEIVER || PASSES(_pid, e, s))
#define CAN_ADVISE(p, e) (advising && TURN('a') && !advice.through && HOME(p) != RECEIVER && SERVING(p) && !at[p].promised && HAS(at[p].held & ~ofStream[RECEIVER], e) && \
	OUTPOSTS(&&, HEARS, e) && !(RULE(USABLE_ONLY) && ANY_ENTRY(LACKS, e)) && !(RULE(SECOND_HOLDER) && ANY_ENTRY(ALONE, e)))

/* advise sums up the history to entry e's stamp. Watermarks rise on demand, as for finalizing. */
inline advise(p, e) {
	advice.author = HOME(p);
	advice.lineage = at[p].lineage;
	advice.through = entry[e].stamp;
	for (i : 0 .. entries - 1) {
		advice.credits = advice.credits | ((SUMMED(i, e) && HAS(at[p].held, i)) * BIT(i))
	}
	printf("%c advises the set %d\n", 'A' + HOME(p), advice.credits);
	for (i : 0 .. PROCESSES - 1) {
		if
		:: HOME(i) != RECEIVER && (RULE(EVERY_WATERMARK) || i == p) && RUNS(i, p, HOME(i)) && !FREE(p, e, HOME(i)) && at[i].watermark < advice.through ->
			at[i].watermark = advice.through
		:: else
		fi
	}
}

#define CAN_CLEAR(p) (advice.through && p == RECEIVER && SERVING(p) && !at[p].advised && \
	(at[p].lineage == advice.lineage || !RULE(ADVICE_LINEAGE)) && !(RULE(FROZEN_CLEARS_NOTHING) && at[p].promised))

/* clear makes the advised credits spendable, once the receiver's own watermark has passed them. */
inline clear(p) {
	printf("%c clears the advice\n", 'A' + HOME(p));
	at[p].advised = true;
	at[p].watermark = (RULE(OWN_WATERMARK) && at[p].watermark < advice.through -> advice.through : at[p].watermark)
}

/* What has cleared is all the credits up to the advice's stamp, so they clear in the history's order. */
#define OMITTED(p, x) (x < entries && entry[x].stream != RECEIVER && entry[x].stamp <= advice.through && !entry[x].covers && HAS(LINEAGE(p).valid & ~advice.credits & ~unowed, x))
#define IN_ORDER(p) (!at[p].advised && !at[p].relied || !ANY_ENTRY(OMITTED, p))
