/*
 * The state of the closing model: its bounds, what each outpost remembers, and
 * the tables of everything that has ever been sent.
 *
 * Sets of entries, outposts and closings are bit masks. The tables only grow,
 * and an outpost may act on any row at any time or never, which is how the
 * model loses, delays, reorders and replays messages, even those of dead lives.
 */

#ifndef N
#define N 3 /* outposts, at most 5 processes in all */
#endif
#ifndef COPIES
#define COPIES 0 /* 1: outpost A may be restored while it still runs */
#endif

/*
 * The scenario comes from the environment, so that one build serves many.
 * PAYS="C AB" allows a payment at C and then one at A or B. LOSES and RETIRES
 * list likewise who may lose its disks and who may be retired. The three lists
 * interleave freely, or as ORDER begins: "ppl" is two payments and then a loss. An event
 * with a capital letter waits until no closing is under way. ADVICE=1 allows one credit advice, which is an "a".
 * ARRIVAL=1 allows credit on arrival. BALLOTS can lower the bound on ballots, which is ROWS.
 */
hidden byte payers[4], losable[12], retirable[4], order[12], advising, arriving, mostBallots;
c_code {
	static void readSets(const char *name, uchar *sets) {
		for (const char *c = getenv(name); c && *c; c++) {
			if (*c == ' ') sets++;
			else *sets |= 1 << (*c - 'A');
		}
	}
}
inline readScenario() {
	c_code {
		readSets("PAYS", payers);
		readSets("LOSES", losable);
		readSets("RETIRES", retirable);
		advising = readNumber("ADVICE", 0);
		arriving = readNumber("ARRIVAL", 0);
		mostBallots = readNumber("BALLOTS", 7);
		strncpy((char *)order, getenv("ORDER") ? getenv("ORDER") : "", sizeof order);
	}
}

#define NEXT order[payments + losses + retirements + (advice.through != 0)]
#define BUSY(p, x) (at[p].recovering || at[p].promised || at[p].retiring)
#define TURN(kind) (NEXT == 0 || NEXT == kind || NEXT == kind - 'a' + 'A' && !ANY_PROCESS(BUSY, 0))

#define ROWS 7 /* ballots that can matter at once, and closings ever proposed */
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define WITHIN(part, whole) (((part) & ~(whole)) == 0)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL (BIT(N) - 1)
#define NEVER 255

/* A process is one running copy of an outpost. Process N is outpost 0's second copy. */
#define PROCESSES (N + COPIES)
#define HOME(p) ((p) % N)

typedef Process {
	bool up;
	bool recovering;
	byte life;      /* 1, 2, ... for each outpost. The real ones are random, so the rules only compare them for equality */
	byte lineage;   /* its last closing, or 0 */
	byte held;
	byte final;
	byte target;    /* it serves once these entries are final */
	byte awaits;    /* and once it holds these covers */
	byte arrived;   /* while it is frozen: the entries that may have cleared on arrival */
	byte watermark;
	byte promised;  /* a ballot, or 0. While there is one, the outpost is frozen */
	byte accepted;  /* a ballot, or 0 */
	byte retiring;  /* the outpost that it has been told to retire, as a set */
	bool advised;   /* it may spend the credits of the advice */
	bool relied;    /* it has spent one that was not final */
	bool replaced   /* for the properties only: it was restored or retired while it ran */
}
Process at[PROCESSES];

typedef Entry {
	byte stream;
	byte life;
	byte lineage; /* its home's, when it was stamped */
	byte stamp;
	byte earlier; /* the entries before it in its stream */
	byte before;  /* the entries that sort before it in the final order */
	byte spends;  /* the credit that it spends, as a set */
	byte covers   /* the lost credits that it stands in for, if a closing made it */
}
#define ENTRIES 4 /* a scenario has at most three payments, which leaves room for a cover */
Entry entry[ENTRIES];
byte entries, payments;
byte ofStream[N];

typedef Advice {
	byte author;
	byte lineage;
	byte through; /* a stamp, or 0 before it is written */
	byte credits
}
Advice advice;

typedef Ballot {
	byte slot;     /* the lineage that it would extend */
	byte rank;     /* the round, then the random part */
	byte closer;   /* a process, or NEVER once that has proposed, died or moved on */
	byte names[N]; /* the life of each recovering outpost that it closes */
	byte retires;
	byte held;     /* what its closer held when it bid. It is kept only where a copy that is cut can still run */
	byte value;    /* the closing that it proposes, or 0 */
	byte excused;  /* the outposts that were outside the quorum of any ballot that proposed it */
	byte accepts
}
Ballot ballot[8];
byte ballots;

/* Answers is what the promises have told one ballot's closer. */
typedef Answers {
	byte from;
	byte survivors;
	byte lives[N];
	byte values[N]; /* the closing that each had accepted */
	byte held;
	byte needs;
	byte final;   /* the survivors' final entries */
	byte barred;  /* see tellArrivals */
	bool relied;  /* a survivor has spent on the advice */
	byte shown;   /* the survivors' lowest watermark */
	byte accepted /* the highest ballot that any had accepted */
}
Answers answers[8];

/* Closing is a proposed value, and the lineage that ends with it. Row 0 is the empty lineage. */
typedef Closing {
	byte parent;
	byte length;
	byte root;     /* the last closing that cut every stream */
	byte prefixes; /* the lineages that this one extends, and itself */
	byte cuts;     /* streams */
	byte retired;  /* streams, by this closing or an earlier one */
	byte quorum;   /* the outposts that decided it */
	byte needs;
	byte cover;    /* the entry that its host makes when it opens, as a set */
	byte target;
	byte valid;    /* the entries whose names this lineage has a place for */
	byte lives[N]; /* the open incarnation of each stream */
	byte floor[N];
	byte backup[N] /* the longest final history that each outpost has had with this lineage */
}
Closing closing[8];
byte closings;
byte decided = 1;

byte lives[N];    /* the latest life of each outpost */
byte finished[N]; /* its dead lives that had been opened, and so may have sent any watermark */
byte losses, retirements;
bool restarted;
byte sealed; /* see sweep */

/* For the properties only. */
byte lost;     /* the outposts that have been restored */
byte struck;   /* the outposts that have been restored or retired */
byte shown[N]; /* the entries that each outpost has shown as final */
byte owed;     /* the entries that a survivor held unbroken when it froze */
byte unowed;   /* the entries of replaced processes */

/* Scratch, which never outlasts a step. */
hidden byte i, j, n, set, stamp, other, missing, host;

#define LINEAGE(p) closing[at[p].lineage]
#define PROMISED(p) ballot[at[p].promised]
#define STREAM_IF(s, set) (HAS(set, s) * ofStream[s])
#define STREAMS(set) OUTPOSTS(|, STREAM_IF, set)
#define QUORUM(b) (ALL & ~closing[ballot[b].slot].retired & ~ballot[b].retires)
#define COVERED(e, set) (HAS(set, e) * entry[e].covers)
#define FUNDS(set) ((set) | UP_TO_4(|, COVERED, set))
#define DIVERGED(x, y) (!HAS(closing[x].prefixes, y) && !HAS(closing[y].prefixes, x))
#define SERVING(p) (at[p].up && !at[p].recovering && WITHIN(at[p].target & LINEAGE(p).valid, at[p].final) && WITHIN(at[p].awaits, at[p].held))

/* Promela has no quantifiers, so these write the cases out. */
#define ANY_ENTRY(F, p) (F(p, 0) || F(p, 1) || F(p, 2) || F(p, 3))
#define ANY_ROW(F, p) (F(p, 1) || F(p, 2) || F(p, 3) || F(p, 4) || F(p, 5) || F(p, 6) || F(p, 7))
#define UP_TO_2(op, F, x) F(0, x) op F(1, x)
#define UP_TO_3(op, F, x) UP_TO_2(op, F, x) op F(2, x)
#define UP_TO_4(op, F, x) UP_TO_3(op, F, x) op F(3, x)
#define UP_TO_5(op, F, x) UP_TO_4(op, F, x) op F(4, x)
#define UP_TO(count) UP_TO_##count
#define UP_TO_VALUE(count) UP_TO(count)
#define OUTPOSTS(op, F, x) (UP_TO_VALUE(N)(op, F, x))
#if COPIES
#define ANY_PROCESS(F, x) (OUTPOSTS(||, F, x) || F(N, x))
#else
#define ANY_PROCESS(F, x) OUTPOSTS(||, F, x)
#endif

/* The properties, besides CAN_FINISH. */
#define UNIQUE_NAMES 1     /* no name, and no number at one outpost, stands for two entries */
#define ONE_HISTORY 2      /* final histories are prefixes of one sequence, and a survivor's never shrinks */
#define ONE_LINEAGE 4      /* so are the lineages of those not recovering, and a slot is decided again only if its whole quorum was lost */
#define NO_LOST_CREDIT 8   /* no kept entry spends a lost credit that has no cover, and no kept credit has one */
#define KEEPS_HELD 16      /* all that the closer has gathered is kept, and when one outpost is lost, that has what a survivor held unbroken at its freeze */
#define NO_STALE_READ 32   /* an outpost serves all that it ever showed and that was kept, and nothing new sorts before that */
#define NO_FALSE_HALT 64   /* only a replaced process halts */

/* The rules that can be left out. */
#define FREEZE 1
#define LABEL_PIECES 2
#define LABEL_WATERMARKS 3
#define NEW_LIFE 4
#define NAME_LIVES 5
#define ADOPT 6
#define REFUTER_REMEMBERS 7
#define REFUTER_NOT_CUT 8
#define GATHER 9
#define COVER 10
#define FLOOR_ABOVE_FINAL 11
#define BID_AGAIN 12
#define REWIND_TO_FLOOR 13
#define CATCH_UP 14
#define SHOWN_WITHOUT_SURVIVORS 15
#define CHOOSE_A_SIDE 16
#define HALT_WHEN_CUT 17
#define MAJORITY 18
#define EXCUSE_RETIRED 19
#define RECUT_RETIRED 20
#define OPEN_ONLY_IF_READY 21
#define HOLD_NEEDS 22
#define COUNT_ACCEPTED 23
#define SAME_ROOT 24
#define EVERY_WATERMARK 25
#define USABLE_ONLY 26
#define SECOND_HOLDER 27
#define ADVICE_LINEAGE 28
#define FROZEN_CLEARS_NOTHING 29
#define OWN_WATERMARK 30
#define WITHDRAW 31
#define KEEP_UNFUNDED 32
#define NEEDS_COVER_FINAL 33 /* and BID_AGAIN with it, which is a second guard against the same fault */
#define NO_GAP 34
#define TELL_ARRIVED 35
#define TELL_UNSPENT 36
#define NOT_AN_ADVICE 37
#define COUNT_FOR_LOST 38
#define COUNT_FOR_SURVIVORS 39
#define AWAIT_COVERS 40
