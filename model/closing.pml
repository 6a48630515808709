/*
 * A model of how outposts close the lost incarnations of their streams (R14),
 * which internal/ledger/closing implements. Run model/check.
 *
 * This file has the processes and the properties that hold in every state.
 */
#include "properties.pml"
#include "state.pml"
#include "arrivals.pml"
#include "streams.pml"
#include "advices.pml"
#include "ballots.pml"

#define me _pid
#define EACH_ENTRY(OPTION) OPTION(0) OPTION(1) OPTION(2) OPTION(3)
#define EACH_ROW(OPTION) OPTION(1) OPTION(2) OPTION(3) OPTION(4) OPTION(5) OPTION(6) OPTION(7)

#define FASTER(p, e) (e < entries && entry[e].stamp > at[p].watermark)
#define PAY(spends, credit) \
	STEP(CAN_PAY(me) && spends -> pay(me, false, credit)) \
	STEP(CAN_PAY(me) && spends && ANY_ENTRY(FASTER, me) -> pay(me, true, credit))
#define SPEND(e) PAY(HAS(CREDITS(me), e), BIT(e))
/* Advised and arrived credits add up, so one debit may need both kinds. */
#define SPEND_BOTH STEP(CAN_PAY(me) && at[me].advised && advice.credits & ~CLEARS(me) && CLEARS(me) & ~advice.credits -> set = CREDITS(me); pay(me, false, set))
#define TAKE(e) STEP(CAN_TAKE(me, e) -> take(me, e))
#define FINALIZE(e) STEP(CAN_FINALIZE(me, e) -> finalize(me, e))
#define ADVISE(e) STEP(CAN_ADVISE(me, e) -> advise(me, e))
#define MAY_INFORM(over) OUTPOSTS(||, UNKNOWN, over)
#define MAY_BID (ballots < mostBallots && !HAS(sealed, at[me].lineage))
#define BID_IF(guard, over, wins, informed) STEP(guard -> other = over; bid(me, other, wins, informed))
#define BID(must, over) \
	BID_IF(must && MAY_BID, over, true, false) \
	BID_IF(must && MAY_BID && ANY_ROW(TIES, over), over, false, false) \
	BID_IF(must && MAY_BID && MAY_INFORM(over), over, true, true) \
	BID_IF(must && MAY_BID && MAY_INFORM(over) && ANY_ROW(TIES, over), over, false, true)
#define HEAR(b) \
	BID(MUST_OUTBID(me, b), b) \
	STEP(CAN_PROMISE(me, b) -> follow(me, b)) \
	STEP(MUST_HALT(me, b) -> halt(me))
#define LEARN(c) STEP(CAN_LEARN(me, c) -> learn(me, c); sweep())

/*
 * A backup holds nothing, or some lineage and a prefix of the final history that went with it.
 * So does a last disk, once its tail is set aside. What is made again from that is an ordinary payment,
 * or else it is made in place, as a cover is.
 */
#define MAY_LOSE (TURN('l') && HAS(losable[losses], HOME(me)) && (me < N || at[me].up))
#define MAY_COPY (me == N && lives[0] == 1)
#define BACKUP(c) closing[c].backup[HOME(me)]
#define RESTORE(exists, c, history) STEP((MAY_LOSE || MAY_COPY) && exists -> set = history; lose(me, c))
#define RESTORE_UP_TO(c, e) RESTORE(HAS(BACKUP(c), e), c, BACKUP(c) & (entry[e].before | BIT(e)))
#define RESTORE_FROM(c) RESTORE_UP_TO(c, 0) RESTORE_UP_TO(c, 1) RESTORE_UP_TO(c, 2) RESTORE_UP_TO(c, 3)

inline lose(p, c) {
	if
	:: MAY_COPY -> at[0].replaced = true
	:: else -> losses++
	fi;
	restore(p, c, set);
	lost = lost | BIT(HOME(p));
	strike(HOME(p));
	if
	:: COPIES && HOME(p) == 0 && at[0].up && at[PROCESSES - 1].up && lives[0] > 2 -> at[0].replaced = true; at[PROCESSES - 1].replaced = true
	:: else
	fi
}

inline strike(s) {
	struck = struck | BIT(s);
	owed = (SIZE(struck) == 1 -> owed : 0)
}

/* An operator may retire an outpost that is gone for good, or by mistake one that still runs. */
#define MAY_RETIRE(s) (TURN('r') && s != HOME(me) && HAS(retirable[retirements] & ~LINEAGE(me).retired, s) && SERVING(me) && !at[me].retiring)
#define RETIRE(s) \
	STEP(MAY_RETIRE(s) -> retire(me, s)) \
	STEP(MAY_RETIRE(s) && at[s % N].up -> retire(me, s); stop(s % N))

inline retire(p, s) {
	retirements++;
	at[p].retiring = BIT(s);
	at[s % N].replaced = at[s % N].up;
	strike(s)
}

/*
 * sweep merges states that differ only in what can no longer matter. A slot is
 * sealed when more outposts have passed it than the scenario can still lose or
 * leave out, since no new ballot for it could then be answered by a quorum. When
 * nobody is left in sealed slots and no other has a ballot, the table is emptied.
 */
inline sweep() {
	for (j : 0 .. closings) {
		set = 0;
		for (i : COPIES .. N - 1) {
			set = set | ((at[i].up && !at[i].recovering && at[i].lineage != j && HAS(LINEAGE(i).prefixes, j)) * BIT(i))
		}
		other = 0;
		for (i : losses .. 7) {
			other = other | losable[i]
		}
		n = SIZE(set) - SIZE(set & other);
		for (i : 0 .. SIZE(set & other) - 1) {
			n = n + !losable[losses + i]
		}
		sealed = sealed | ((n > (retirable[0] != 0)) * BIT(j))
	}
	set = 0;
	for (i : 0 .. PROCESSES - 1) {
		set = set || at[i].promised
	}
	for (j : 1 .. ballots) {
		set = set || !HAS(sealed, ballot[j].slot)
	}
	if
	:: !set -> c_code { memset(now.ballot, 0, sizeof now.ballot); now.ballots = 0; }
	:: else
	fi
}

inline begin() {
	readChecks();
	readScenario();
	closing[0].prefixes = 1;
	for (i : 0 .. N - 1) {
		at[i].up = true;
		at[i].life = 1;
		lives[i] = 1;
		closing[0].lives[i] = 1
	}
}

active [PROCESSES] proctype outpost() {
end:	do
	STEP(me == 0 && !lives[0] -> begin())
	PAY(true, 0)
	EACH_ENTRY(SPEND) SPEND_BOTH
	EACH_ENTRY(TAKE)
	EACH_ENTRY(FINALIZE)
	EACH_ENTRY(ADVISE)
	STEP(CAN_CLEAR(me) -> clear(me))
	RESTORE_FROM(0) RESTORE_FROM(1) RESTORE_FROM(2)
	RESTORE(lives[0], 0, 0)
	RETIRE(0) RETIRE(1) RETIRE(2) RETIRE(3) RETIRE(4)
	BID((MUST_OPEN(me) || MUST_BID_AGAIN(me)), at[me].promised)
	EACH_ROW(HEAR)
	STEP(CAN_PROPOSE(me) && closings < ROWS && entries < ENTRIES -> propose(me))
	STEP(CAN_ACCEPT(me) -> accept(me))
	EACH_ROW(LEARN)
	STEP(ANY_ROW(MISSED, me) -> halt(me))
	STEP(STOPPED(me) && !restarted -> restarted = true; restore(me, 0, 0))
	od
}

/*
 * CAN_FINISH. A step is sure if it needs only what a running outpost keeps
 * sending, or what an alarm asks of the operator. Every sure step uses something up, so if
 * each unsettled state has one, sure steps alone lead to a settled state, or to the bound on ballots.
 */
#define HOLDS(q, e) HAS(at[q].held, e)
#define FOLLOWS(q, b) (at[q].promised == b)
#define ACCEPTED(q, b) (at[q].accepted == b)
#define KNOWS(q, c) (HAS(LINEAGE(q).prefixes, c) || ballot[at[q].accepted].value == c && PROMISED(q).value == c && PROMISED(q).accepts == QUORUM(at[q].promised))
#define SURE_ENTRY(p, e) (CAN_TAKE(p, e) && ANY_PROCESS(HOLDS, e) || CAN_FINALIZE(p, e))
#define SURE_ROW(p, r) ((HIGHER(p, r) || MUST_HALT(p, r)) && ANY_PROCESS(FOLLOWS, r) || CAN_LEARN(p, r) && ANY_PROCESS(KNOWS, r))

/* An operator must act if a member is down and nobody can retire it. */
#define DOWN(s, x) ((!at[s].up && !(COPIES && s == 0 && at[PROCESSES - 1].up)) << s)
#define MISSING(p) (down & ~LINEAGE(p).retired & ~PROMISED(p).retires)
#define NEEDS_OPERATOR(p, x) (at[p].up && (MISSING(p) || ANSWERED(p) && !ENOUGH(p)))
#define UNSETTLED(p, x) (at[p].up && (!SERVING(p) || at[p].promised))

hidden byte current, down, sure;

inline judge() {
	/* A process that a decided closing has cut is a zombie, and no promise covers what it shows. */
	current = 0;
	for (i : 0 .. PROCESSES - 1) {
		current = current | ((at[i].up && !at[i].recovering) * BIT(i));
		for (j : 1 .. closings) {
			if
			:: HAS(decided & ~LINEAGE(i).prefixes, j) && HAS(closing[j].cuts, HOME(i)) && at[i].replaced -> current = current & ~BIT(i)
			:: else
			fi
		}
	}
	for (i : 0 .. PROCESSES - 1) {
		if
		:: HAS(current, i) ->
			check(NO_STALE_READ, !SERVING(i) || at[i].replaced || WITHIN(shown[HOME(i)] & LINEAGE(i).valid, at[i].final));
			check(ONE_HISTORY, IN_ORDER(i));
			check(NO_STALE_READ, FUNDED(i));
			for (n : 0 .. entries - 1) {
				check(NO_LOST_CREDIT, !HAS(at[i].held, n) || !HAS(LINEAGE(i).prefixes, entry[n].lineage) || WITHIN(entry[n].spends, FUNDS(LINEAGE(i).valid)))
			}
			for (j : 0 .. PROCESSES - 1) {
				check(ONE_LINEAGE, !HAS(current, j) || !DIVERGED(at[i].lineage, at[j].lineage));
				for (n : 0 .. entries - 1) {
					check(ONE_HISTORY, !HAS(current, j) || !HAS(at[i].final & ~at[j].final, n) || WITHIN(at[j].final, entry[n].before & at[i].final))
				}
			}
		:: else
		fi
	}
	down = OUTPOSTS(|, DOWN, 0);
	sure = !ANY_PROCESS(UNSETTLED, 0) || ANY_PROCESS(NEEDS_OPERATOR, 0);
	for (i : 0 .. PROCESSES - 1) {
		sure = sure || (MUST_OPEN(i) || MUST_BID_AGAIN(i)) && !HAS(sealed, at[i].lineage) || CAN_PROPOSE(i) || CAN_ACCEPT(i) && ANY_PROCESS(ACCEPTED, at[i].promised) || STOPPED(i);
		for (j : 0 .. entries - 1) {
			sure = sure || SURE_ENTRY(i, j)
		}
		for (j : 1 .. ROWS) {
			sure = sure || SURE_ROW(i, j)
		}
	}
	check(CAN_FINISH, sure)
}

active proctype properties() {
end:	do
	STEP(judge())
	od
}
