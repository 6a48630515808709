/* Ordinary work: paying, taking in entries and finalizing them. */

#define CAN_PAY(p) (entries < ENTRIES && TURN('p') && HAS(payers[payments], HOME(p)) && SERVING(p))
#define CREDITS(p) ((at[p].final | at[p].advised * advice.credits | CLEARS(p)) & ~ofStream[HOME(p)])

/* pay stamps an entry just above the watermark, or with a fast clock after all others. */
inline pay(p, fast, credit) {
	passCredit(p, credit);
	n = entries;
	printf("%c pays entry %d, spending the set %d\n", 'A' + HOME(p), n, credit);
	entries++;
	payments++;
	entry[n].stream = HOME(p);
	entry[n].life = at[p].life;
	entry[n].lineage = at[p].lineage;
	entry[n].earlier = at[p].held & ofStream[HOME(p)];
	entry[n].spends = credit;
	at[p].relied = at[p].relied || !WITHIN(credit, at[p].final | CLEARS(p));
	stamp = at[p].watermark;
	for (i : 0 .. n - 1) {
		stamp = (fast && entry[i].stamp > stamp -> entry[i].stamp : stamp)
	}
	stamp++;
	entry[n].stamp = stamp;
	at[p].watermark = stamp;
	for (i : 0 .. n - 1) {
		check(UNIQUE_NAMES, entry[i].stream != HOME(p) || entry[i].life != at[p].life || SIZE(entry[i].earlier) != SIZE(entry[n].earlier));
		if
		:: entry[i].stamp < stamp || entry[i].stamp == stamp && entry[i].stream <= HOME(p) -> entry[n].before = entry[n].before | BIT(i)
		:: else ->
			entry[i].before = entry[i].before | BIT(n);
			for (j : 0 .. N - 1) {
				check(NO_STALE_READ, at[p].replaced || !HAS(shown[j] & LINEAGE(p).valid, i))
			}
		fi
	}
	ofStream[HOME(p)] = ofStream[HOME(p)] | BIT(n);
	at[p].held = at[p].held | BIT(n);
	unowed = unowed | (at[p].replaced * BIT(n));

	/* The label rule: an entry is taken wherever its incarnation is the stream's current one. */
	for (i : 0 .. closings) {
		closing[i].valid = closing[i].valid | ((closing[i].lives[HOME(p)] == at[p].life || i == at[p].lineage) * BIT(n))
	}
}

#define TAKES(p) (RULE(LABEL_PIECES) -> LINEAGE(p).valid : BIT(entries) - 1)
#define CAN_TAKE(p, e) (at[p].up && HAS(TAKES(p) & ~at[p].held, e))

inline take(p, e) {
	printf("%c takes entry %d\n", 'A' + HOME(p), e);
	for (i : 0 .. entries - 1) {
		check(UNIQUE_NAMES, !HAS(at[p].held, i) || entry[i].stream != entry[e].stream || SIZE(entry[i].earlier) != SIZE(entry[e].earlier))
	}
	at[p].held = at[p].held | BIT(e)
}

/*
 * Watermarks are sent on demand, which spares the states in which one is heard
 * and not yet used. Stream s can pass entry e if the floor does, if its open life
 * is dead and so may have sent anything, or if that life runs and raises its watermark now.
 */
#define RUNS(q, p, s) (HOME(q) == s && at[q].up && !at[q].recovering && at[q].life == LINEAGE(p).lives[s])
#define OLD_WATERMARK(p, s) (!RULE(LABEL_WATERMARKS) && finished[s])
#define FREE(p, e, s) (HAS(LINEAGE(p).retired, s) || LINEAGE(p).floor[s] >= entry[e].stamp || OLD_WATERMARK(p, s))
#define PASSES(p, e, s) (s >= N || FREE(p, e, s % N) || HAS(finished[s % N], LINEAGE(p).lives[s % N]) || RUNS(s % N, p, s % N) || RUNS(PROCESSES - 1, p, s % N))
#define COUNTED(p, x) (HAS(LINEAGE(p).valid, x) || !HAS(LINEAGE(p).retired, entry[x].stream) && entry[x].life == LINEAGE(p).lives[entry[x].stream])
#define MISSES(p, e, x) (COUNTED(p, x) && entry[x].stamp <= entry[e].stamp && !HAS(at[p].held, x))
#define CAN_FINALIZE(p, e) (at[p].up && HAS(at[p].held & ~at[p].final, e) && !at[p].recovering && !(RULE(FREEZE) && at[p].promised) && \
	WITHIN(entry[e].before & at[p].held, at[p].final) && !MISSES(p, e, 0) && !MISSES(p, e, 1) && !MISSES(p, e, 2) && !MISSES(p, e, 3) && \
	PASSES(p, e, 0) && PASSES(p, e, 1) && PASSES(p, e, 2) && PASSES(p, e, 3) && PASSES(p, e, 4))

#define SPENT_AHEAD(p) (SPENT(p) & advice.credits)

inline finalize(p, e) {
	printf("%c finalizes entry %d\n", 'A' + HOME(p), e);
	for (i : 0 .. PROCESSES - 1) {
		if
		:: RUNS(i, p, HOME(i)) && !FREE(p, e, HOME(i)) && at[i].watermark < entry[e].stamp -> at[i].watermark = entry[e].stamp
		:: else
		fi
	}
	check(NO_LOST_CREDIT, at[p].replaced || WITHIN(entry[e].spends, FUNDS(at[p].final)));
	/* An advice that the final history falls short of is a fork (R15). With credit on arrival, that is judged only after the last cover. */
	check(NO_LOST_CREDIT, arriving || at[p].replaced || !at[p].relied || entry[e].stamp <= advice.through || !(entry[e].covers & SPENT_AHEAD(p)));
	at[p].final = at[p].final | BIT(e);
	shown[HOME(p)] = shown[HOME(p)] | (!at[p].replaced * BIT(e));
	remember(p)
}

/* remember records what a backup made now would show, if anyone can still want one. */
inline remember(p) {
	if
	:: HAS(losable[losses] | losable[losses + 1], HOME(p)) || losable[losses + 2] || COPIES && HOME(p) == 0 -> LINEAGE(p).backup[HOME(p)] = at[p].final
	:: else
	fi
}
