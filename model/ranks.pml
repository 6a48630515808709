/*
 * A model of how a restored outpost comes to be heard. Links ignore a report
 * whose rank is below one that they have seen from its outpost, and don't relay
 * it. Dead lives may have had any rank, and their reports may come at any time.
 *
 * The three outposts are in a line, so the middle one relays for the others. A or B may restart once.
 */
#include "properties.pml"

#define READ_OUTRANKED 1 /* echoes are read even from a report that is outranked */
#define ECHO_THE_CURSOR 2 /* a rank that the links kept over a restart is echoed */

#define DEAD 2 /* the rank of the dead lives. A restore starts at 1, as if its clock had gone back */

typedef Outpost {
	byte rank;
	byte cursor[3]; /* the highest rank that its links have seen from each outpost */
	byte echo[3]    /* the highest that it knows of, which its reports repeat */
}
Outpost at[3];
bool begun, restarted;
hidden byte i;

#define MAX(x, y) (x > y -> x : y)
#define CURRENT(p, q) (at[q].rank >= at[p].cursor[q])
#define REACHES(p, q) (p != q && (p == 1 || q == 1 || CURRENT(1, q)))
#define READS(p, q, s) ((RULE(READ_OUTRANKED) || CURRENT(p, q)) && at[q].echo[s] > at[p].echo[s])
#define UNECHOED(p, q) (RULE(ECHO_THE_CURSOR) && at[p].cursor[q] > at[p].echo[q])
#define CAN_HEAR(p, q) (REACHES(p, q) && (at[q].rank > at[p].cursor[q] || READS(p, q, 0) || READS(p, q, 1) || READS(p, q, 2)))
#define OUTRANKED(p) (at[p].echo[p] > at[p].rank)

inline see(p, q, seen) {
	at[p].echo[q] = (seen >= at[p].cursor[q] -> MAX(at[p].echo[q], seen) : at[p].echo[q]);
	at[p].cursor[q] = MAX(at[p].cursor[q], seen)
}

inline hear(p, q) {
	for (i : 0 .. 2) {
		at[p].echo[i] = (READS(p, q, i) -> at[q].echo[i] : at[p].echo[i])
	}
	see(p, q, at[q].rank)
}

inline restart(p) {
	restarted = true;
	for (i : 0 .. 2) {
		at[p].echo[i] = 0
	}
}

inline begin() {
	readChecks();
	begun = true;
	for (i : 0 .. 2) {
		at[i].rank = 1
	}
}

#define me _pid
#define FROM(q) \
	STEP(begun && CAN_HEAR(me, q) -> hear(me, q)) \
	STEP(begun && me != q -> see(me, q, DEAD)) \
	STEP(UNECHOED(me, q) -> at[me].echo[q] = at[me].cursor[q])

active [3] proctype outpost() {
end:	do
	STEP(me == 0 && !begun -> begin())
	FROM(0) FROM(1) FROM(2)
	STEP(OUTRANKED(me) -> at[me].rank = at[me].echo[me] + 1)
	STEP(begun && me < 2 && !restarted -> restart(me))
	od
}

/* Every step but a replay and the restart raises a bounded number, so it is enough to show that one such step is possible. */
#define ANY_PAIR(F) (F(0, 1) || F(0, 2) || F(1, 0) || F(1, 2) || F(2, 0) || F(2, 1))
#define IGNORES(p, q) (!CURRENT(p, q))
#define SURE(p, q) (CAN_HEAR(p, q) || UNECHOED(p, q) || OUTRANKED(p))

active proctype properties() {
end:	do
	STEP(check(CAN_FINISH, !ANY_PAIR(IGNORES) || ANY_PAIR(SURE)))
	od
}
