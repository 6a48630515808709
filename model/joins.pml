/*
 * How an outpost joins (R22). Outposts 0 and 1 are members, 0 is the first sponsor, and 2 is the newcomer, which may never start.
 * One member may lose its disks. The closing that follows is shown only by its promise and its decision, since closing.pml checks the rest.
 * Stamps run from 0 to LATEST, and a watermark is heard at the moment that it is used.
 */
#include "properties.pml"

#define ONE_ORDER 1       /* no member has made anything final beyond a payment of the newcomer that it didn't wait for */
#define KEEPS_NEWCOMER 2  /* no closing drops the join of an outpost that has acknowledged a payment, or leaves that outpost out */
#define ONE_TO_A_SLOT 4   /* two joins never give out one slot */
#define NOBODY_WAITS 8    /* finality never waits for an outpost that has not started */

#define ONE_SPONSOR 1     /* only the outpost that the roster names writes joins */
#define HEAR_FIRST 2      /* it has heard the newcomer first */
#define NO_JOIN_IN_BALLOT 3 /* and has promised no ballot */
#define KEEP_TO_THE_START 4 /* the newcomer stamps above the later of the start and the join's stamp */
#define COUNT_WHEN_HELD 5 /* a join counts for a closing as soon as it is held */
#define AWAIT_REPORTS 6   /* the newcomer serves once every member has reported holding the join */
#define REPORT_UNPROMISED 7 /* while it had promised no ballot */

#define LATEST 3

byte mark[3];        /* each outpost's own watermark */
byte frontier[3];
bool started, sponsor, handed;
bool written, writer, cut, holds[3], reported[2];
byte joinStamp, start;
byte paid;           /* the stamp of the newcomer's payment, or 0 */
bool wasLost, closing, lost, promised, told;

#define FIRST (start > joinStamp -> start : joinStamp)
#define SERVES(p) (!closing || lost != p)
#define FROZEN(p) (closing && (lost == p || promised))
#define IS_FINAL(p) (holds[p] && frontier[p] >= joinStamp)

/* A watermark that has passed the join is usable only where the join is held. */
#define MAY_PASS(p, t) (mark[0] >= t && mark[1] >= t && mark[p] >= t && \
	(!written || cut || joinStamp > t || holds[p]) && (!holds[p] || FIRST >= t || mark[2] >= t))

inline join(p, from) {
	check(ONE_TO_A_SLOT, !written);
	check(NOBODY_WAITS, started);
	mark[p]++;
	written = true; writer = p; holds[p] = true; joinStamp = mark[p]; start = from
}

inline decide() {
	cut = written && writer == lost && !told;
	check(KEEPS_NEWCOMER, told || !paid && (!written || cut));
	holds[0] = written && !cut; holds[1] = holds[0]; holds[2] = holds[2] && !cut;
	closing = false; promised = false;
	reported[0] = false; reported[1] = false /* a report counts only under the same closings */
}

#define MAY_JOIN(p) (!holds[p] && !cut && mark[p] < LATEST && SERVES(p) && (sponsor == p || !RULE(ONE_SPONSOR)) && \
	(started || !RULE(HEAR_FIRST)) && (!FROZEN(p) || !RULE(NO_JOIN_IN_BALLOT)))

#define MEMBER(p) \
	STEP(SERVES(p) && mark[p] < LATEST -> mark[p]++) \
	STEP(MAY_JOIN(p) -> join(p, 0)) \
	STEP(MAY_JOIN(p) -> join(p, 2)) \
	STEP(written && !cut -> holds[p] = true) \
	STEP(holds[p] && SERVES(p) && (!FROZEN(p) || !RULE(REPORT_UNPROMISED)) -> reported[p] = true) \
	STEP(!FROZEN(p) && MAY_PASS(p, frontier[p] + 1) -> frontier[p]++) \
	STEP(!wasLost -> wasLost = true; closing = true; lost = p; holds[p] = false)

active proctype network() {
	d_step { readChecks() };
end:	do
	MEMBER(0) MEMBER(1)
	STEP(!handed && !closing -> handed = true; sponsor = 1; holds[1] = holds[1] || holds[0])
	STEP(closing && !promised -> promised = true; told = (RULE(COUNT_WHEN_HELD) -> holds[!lost] : IS_FINAL(!lost)))
	STEP(promised -> decide())
	STEP(started = true)
	STEP(started && mark[2] < LATEST -> mark[2]++)
	STEP(started && written && !cut -> holds[2] = true)
	STEP(started && MAY_PASS(2, frontier[2] + 1) -> frontier[2]++)
	STEP(!paid && IS_FINAL(2) && (reported[0] && reported[1] || !RULE(AWAIT_REPORTS)) ->
		paid = 1 + (mark[2] > FIRST || !RULE(KEEP_TO_THE_START) -> mark[2] : FIRST);
		check(ONE_ORDER, frontier[0] < paid && frontier[1] < paid);
		mark[2] = paid)
	od
}
