/*
 * The takeover, and the vault's chain of records.
 *
 * A record is put under the next serial number, by a write that fails if that is taken. So reading the chain and adding
 * to it is one step. The step may come late, when its writer has moved on, unless another record has taken the number.
 */
#define ATTEMPTS 3

typedef Attempt {
	byte reported; /* the survivors that have left for it, and shown their disks */
	byte best, source, known, term, count; /* what they have shown */
	byte stored;   /* the new membership, once the source has it. It is on the path of the new group's entries, but is in no log before those */
	bool fits;     /* they meet every majority that they must */
	bool outdated; /* the vault has a later placement of a survivor */
	bool permitted, onWord;
	bool voiding, voided
}
Attempt try[ATTEMPTS + 1]; /* from 1 */
byte claims, holder; /* how many claims stand, and whose the last is */
bool moveRecorded;   /* the vault has the placement that replaced the stale one */
byte aborts, losses; /* how many more survivors may abort unprompted, and answers of the vault be lost */
hidden byte survivors[ATTEMPTS + 1], word, from;

#define WORD_TRUE 1
#define WORD_FALSE 2

#define TRUSTED(p) (proc[p].trust == DISK_CURRENT || !RULE(CURRENT_DISKS) && proc[p].trust == DISK_UNSURE || !RULE(INTACT_DISKS) && proc[p].trust == DISK_EMPTY)
#define MEETS(some, voters) (!MAJORITY(ALL & ~(some), voters))

#define CAN_LEAVE(p, a) (begun && IN(survivors[a] & ~try[a].reported, p) && TRUSTED(p) && disk[p].phase == TAKING_PART && !try[a].voided && (!try[a].reported || try[a].count == disk[p].count))

/* A survivor shows its disk as soon as it has itself left. It need not wait for the other. */
inline leave(p, a) {
	SAY(p)("leaves for attempt %d with log %d, committed up to %d\n", a, disk[p].log, disk[p].commit);
	disk[p].attempt = a;
	if
	:: RULE(LEAVE_FIRST) -> disk[p].phase = LEFT; follow(p)
	:: else
	fi;
	if
	:: !try[a].reported || BEHIND(try[a].best, disk[p].log) -> try[a].best = disk[p].log; try[a].source = p
	:: else
	fi;
	try[a].known = MAX(try[a].known, disk[p].commit);
	try[a].term = MAX(try[a].term, disk[p].term);
	try[a].count = disk[p].count;
	try[a].outdated = try[a].outdated || IN(stale, p) && moveRecorded;
	try[a].reported = try[a].reported | 1 << p;
	if
	:: try[a].reported == survivors[a] -> judge(a)
	:: else
	fi
}

inline judge(a) {
	try[a].fits = true;
	from = entry[try[a].known].change;
	from = (RULE(MEMBERS_BEFORE) -> entry[from].before : from);
	for (e : from .. (RULE(MEMBERS_SINCE) -> try[a].best : try[a].known)) {
		try[a].fits = try[a].fits && (!HAS(try[a].best, e) || MEETS(survivors[a], entry[e].voters))
	}
	try[a].known = 0
}

#define KEY_IS_FREE(a) (claims == try[a].count || !RULE(ONLY_IF_ABSENT) || !RULE(KEYED_BY_COUNT) && entry[try[holder].best].change != entry[try[a].best].change)
#define CLAIMABLE(a) (ANSWERS && KEY_IS_FREE(a) && !try[a].voided && !try[a].outdated && (HAS(try[a].best, shipped) || !RULE(CHECK_THE_MARKS)))
#define CAN_CLAIM(a) (try[a].fits && !try[a].permitted && holder != a && CLAIMABLE(a))

inline claim(a) {
	claims = try[a].count + 1;
	holder = a;
	printf("V takes the claim of attempt %d\n", a)
}

#define OTHERS_TOOK_OVER(a) (a != 1 && try[1].stored || a != 2 && try[2].stored || a != 3 && try[3].stored)
#define CAN_GIVE_WORD(a) (word && a == 1 && try[a].fits && !try[a].permitted && (word == WORD_FALSE || !OTHERS_TOOK_OVER(a) || !RULE(WORD_COVERS_THE_PAST)))

inline stop(set) {
	for (e : 0 .. N - 1) {
		if
		:: IN(set, e) -> proc[e].trust = GONE; follow(e); SAY(e)("stops for good\n")
		:: else
		fi
	}
}

inline giveWord(a) {
	printf("V is silent, and attempt %d goes on without it\n", a);
	try[a].permitted = true;
	try[a].onWord = true;
	from = (word == WORD_TRUE && RULE(ONLY_ON_WORD) -> ALL & ~survivors[a] : 0);
	stop(from)
}

inline claimLate(a) {
	printf("V answers attempt %d at last\n", a);
	try[a].onWord = false;
	if
	:: holder == a || !RULE(CLAIM_LATER) -> standing = try[a].stored
	:: holder != a && RULE(CLAIM_LATER) && CLAIMABLE(a) -> claim(a); standing = try[a].stored
	:: else ->
		if
		:: RULE(HALT_IF_LOST) -> stop(survivors[a])
		:: else -> standing = try[a].stored
		fi
	fi
}

/* The source stores the new membership first. The other survivor follows, and only for the attempt that it left for. Neither log changes. */
#define AWAITS(p, a) (disk[p].attempt == a && disk[p].phase != ABORTED && disk[p].count == try[a].count && TRUSTED(p))
#define CAN_FOLLOW(p, a) (TALK(p, try[a].source) && disk[try[a].source].members == try[a].stored)
#define CAN_STORE(p, a) (try[a].permitted && AWAITS(p, a) && (try[a].stored -> CAN_FOLLOW(p, a) : try[a].source == p))

inline store(p, a) {
	if
	:: !try[a].stored ->
		extend(try[a].best, try[a].term + 1);
		entry[entries].change = entries;
		entry[entries].before = entries;
		entry[entries].voters = survivors[a];
		try[a].stored = entries
	:: else
	fi;
	follow(p);
	proc[p].trust = DISK_CURRENT;
	disk[p].term = try[a].term + 1;
	disk[p].voted = true;
	disk[p].log = (RULE(WHOLE_TAIL) -> disk[p].log : disk[p].commit);
	disk[p].members = try[a].stored;
	disk[p].count++;
	disk[p].phase = TAKING_PART;
	SAY(p)("stores the new membership %d\n", try[a].stored)
}

/* A pair can commit nothing without both votes, so a survivor that has cast none may abort alone. */
#define HAS_STORED(p, a) (disk[p].count > try[a].count)
#define MAY_ABORT(p, a) (!HAS_STORED(p, a) || disk[p].term == try[a].term + 1 || !RULE(ABORT_BEFORE_VOTING))
#define ALL_CAN_ABORT(a) (!try[a].stored && !(survivors[a] & gone))
#define GIVEN_UP(a) (try[a].voided || try[a].voiding) /* the other survivor learns of it from a hello, and follows even if its disk may be old */
#define CAN_ABORT(p, a) (disk[p].attempt == a && disk[p].phase != ABORTED && proc[p].trust < DISK_EMPTY && \
	(GIVEN_UP(a) || TRUSTED(p) && aborts && MAY_ABORT(p, a) && (RULE(ABORT_ALONE) || ALL_CAN_ABORT(a))))

inline abort(p, a) {
	SAY(p)("aborts attempt %d\n", a);
	aborts = aborts - !GIVEN_UP(a);
	try[a].voiding = !try[a].voided;
	follow(p);
	if
	:: !RULE(ABORT_DURABLY) && !try[a].voided /* it is killed with the void on its way, and forgets */
	:: else ->
		if
		:: HAS_STORED(p, a) ->
			disk[p].count--;
			disk[p].members = entry[disk[p].commit].change
		:: else
		fi;
		disk[p].phase = ABORTED
	fi
}

/* The void is written even if no claim is there, so that one which is still on its way fails. */
inline voidClaim(a) {
	printf("V takes the void of attempt %d\n", a);
	try[a].voiding = false;
	try[a].voided = true;
	if
	:: holder == a && RULE(VOID_THE_CLAIM) -> claims--; holder = 0
	:: else
	fi
}

#define SURVIVOR(p, a) \
	STEP(CAN_LEAVE(p, a) -> leave(p, a)) \
	STEP(CAN_STORE(p, a) -> store(p, a)) \
	STEP(CAN_ABORT(p, a) -> abort(p, a)) \
	STEP(disk[p].attempt == a && disk[p].phase == ABORTED && (try[a].voided || hasty) && proc[p].trust != GONE -> \
		disk[p].attempt = 0; disk[p].phase = TAKING_PART; SAY(p)("returns\n"))

#define VAULT(a) \
	STEP(CAN_CLAIM(a) -> claim(a); try[a].permitted = true) \
	STEP(losses && CAN_CLAIM(a) -> losses--; claim(a)) \
	STEP(holder == a && !try[a].permitted && RULE(REPEAT_THE_CLAIM) -> try[a].permitted = true) \
	STEP(!RULE(VOID_EVEN_IF_ABSENT) && try[a].fits && try[a].voided && !try[a].permitted && claims == try[a].count -> claim(a); try[a].permitted = true) \
	STEP(!RULE(NEVER_PRUNED) && holder == a && HAS(acked, try[a].stored) && try[a].stored -> claims--; holder = 0; printf("V is pruned\n")) \
	STEP(try[a].voiding -> voidClaim(a)) \
	STEP(CAN_GIVE_WORD(a) -> giveWord(a)) \
	STEP(try[a].onWord && try[a].stored -> claimLate(a))
