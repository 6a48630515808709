/*
 * A model of which branch stands when backups know of different lineages, which
 * internal/ledger/closing/branches.go implements. closing.pml shows that any choice is safe.
 *
 * Lineage 0 is empty, 1 and 2 each follow it, and 3 follows 1. Each of these closings
 * cut every stream. Three outposts start with any lineages, and A may be a survivor.
 * ORDER gives the dates of the three closings, so "123" is right clocks.
 */
#include "properties.pml"

#define BEST_STANDS 1    /* nobody gives up a survivor's lineage, or with right clocks the newest */
#define GIVES_WAY_ONCE 2 /* with right clocks, nobody gives up a lineage twice */

#define AWAIT_ECHOES 1
#define BY_DATE 2
#define SURVIVOR_FIRST 3
#define SHUN_LOSERS 4

/* PeerStatus is the latest that was heard from a peer. At first it is from a dead life, and has only a lineage. */
typedef PeerStatus {
	byte lineage;
	bool survivor;
	bool teaches;
	bool echoes /* it was written after the peer had heard of this life */
}
typedef Outpost {
	byte lineage;
	bool survivor;
	bool gaveWay;
	PeerStatus from[3]
}
Outpost at[3];
byte best; /* the lineage that must stand */
bool begun;
hidden byte date[4], i, j;

#define LENGTH(l) ((l > 0) + (l == 3))
#define PREFIX(x, y) (x == 0 || x == y || x == 1 && y == 3)
#define RIGHT_CLOCKS (date[1] == 1 && date[2] == 2)
#define NEWER(x, y) (RULE(BY_DATE) -> date[x] > date[y] : date[x] % 3 > date[y] % 3)

/* An outpost's status of itself is always current. */
#define STATUS(p, q) at[p].from[q]
#define OUTRANKS(p, q, r) (RULE(SURVIVOR_FIRST) && STATUS(p, q).survivor != STATUS(p, r).survivor -> STATUS(p, q).survivor : NEWER(STATUS(p, q).lineage, STATUS(p, r).lineage))
#define DIVERGED(p, q) (!PREFIX(STATUS(p, q).lineage, at[p].lineage) && !PREFIX(at[p].lineage, STATUS(p, q).lineage))
#define WINS(p, q) (DIVERGED(p, q) && !OUTRANKS(p, 0, q) && !OUTRANKS(p, 1, q) && !OUTRANKS(p, 2, q))
#define ECHOED(p) (!RULE(AWAIT_ECHOES) || STATUS(p, 0).echoes && STATUS(p, 1).echoes && STATUS(p, 2).echoes)
#define MUST_GIVE_WAY(p) (!at[p].survivor && ECHOED(p) && (WINS(p, 0) || WINS(p, 1) || WINS(p, 2)))

#define RIVAL(p, r, q) (RULE(SHUN_LOSERS) && STATUS(p, r).lineage != at[p].lineage && OUTRANKS(p, r, q))
#define AHEAD(p, q) (STATUS(p, q).lineage != at[p].lineage && PREFIX(at[p].lineage, STATUS(p, q).lineage))
#define CAN_LEARN(p, q) (!at[p].survivor && STATUS(p, q).teaches && AHEAD(p, q) && !RIVAL(p, 0, q) && !RIVAL(p, 1, q) && !RIVAL(p, 2, q))

#define LACKS(q, p) (LENGTH(STATUS(q, p).lineage) < LENGTH(at[q].lineage))
#define CAN_HEAR(p, q) (p != q && (!STATUS(p, q).echoes || STATUS(p, q).lineage != at[q].lineage || STATUS(p, q).teaches != LACKS(q, p)))

inline hear(p, q) {
	STATUS(p, q).lineage = at[q].lineage;
	STATUS(p, q).survivor = at[q].survivor;
	STATUS(p, q).teaches = LACKS(q, p);
	STATUS(p, q).echoes = true
}

inline become(p, l) {
	at[p].lineage = l;
	hear(p, p)
}

inline giveWay(p) {
	printf("%c gives up lineage %d\n", 'A' + p, at[p].lineage);
	check(BEST_STANDS, !PREFIX(at[p].lineage, best) || !at[0].survivor && !RIGHT_CLOCKS);
	check(GIVES_WAY_ONCE, !at[p].gaveWay || !RIGHT_CLOCKS);
	at[p].gaveWay = RIGHT_CLOCKS;
	for (i : 0 .. 2) {
		STATUS(p, i).echoes = false
	}
	become(p, 0)
}

/* A survivor took part in every closing that extends its lineage, so no backup is ahead of it. */
#define POSSIBLE(p) (!at[0].survivor || at[p].lineage == at[0].lineage || !PREFIX(at[0].lineage, at[p].lineage))

inline begin(ghost) {
	readChecks();
	c_code { sscanf(getenv("ORDER"), "%1hhu%1hhu%1hhu", &date[1], &date[2], &date[3]); }
	for (i : 0 .. 2) {
		best = (!at[0].survivor && at[i].lineage > best || i == 0 -> at[i].lineage : best);
		for (j : 0 .. 2) {
			STATUS(i, j).lineage = ghost;
			STATUS(i, j).survivor = ghost != 0
		}
		hear(i, i)
	}
	begun = POSSIBLE(1) && POSSIBLE(2)
}

#define me _pid
#define FROM(q) \
	STEP(CAN_HEAR(me, q) -> hear(me, q)) \
	STEP(CAN_LEARN(me, q) -> j = (STATUS(me, q).lineage == 3 && at[me].lineage == 0 -> 1 : STATUS(me, q).lineage); become(me, j))

active [3] proctype outpost() provided (begun) {
end:	do
	FROM(0) FROM(1) FROM(2)
	STEP(MUST_GIVE_WAY(me) -> giveWay(me))
	od
}

#define SURE_FROM(p, q) (CAN_HEAR(p, q) || CAN_LEARN(p, q))
#define SURE(p) (SURE_FROM(p, 0) || SURE_FROM(p, 1) || SURE_FROM(p, 2) || MUST_GIVE_WAY(p))
#define AGREED (at[0].lineage == at[1].lineage && at[1].lineage == at[2].lineage)
#define PICK(x) if :: x = 0 :: x = 1 :: x = 2 :: x = 3 fi

active proctype properties() {
	byte ghost;
	atomic {
		PICK(at[0].lineage); PICK(at[1].lineage); PICK(at[2].lineage); PICK(ghost);
		if :: at[0].survivor = at[0].lineage != 0 :: skip fi;
		d_step { begin(ghost); ghost = 0 }
	}
end:	do
	STEP(begun -> check(CAN_FINISH, AGREED || SURE(0) || SURE(1) || SURE(2)))
	od
}
