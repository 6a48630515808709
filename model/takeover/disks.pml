/*
 * What can happen to a machine and its disk, and how a replica with no witness comes to trust its disk again (R10).
 */
Disk copy;        /* of one replica's disk */
byte copyOf;      /* that replica, from 1 */
byte old;         /* the replicas that have forgotten something, and don't yet count as current. None can see this */
byte heard[N], top[N]; /* the peers that have shown it their disks, and their highest term */
byte hollow[N];   /* those of them that showed none */
bool mated[N];    /* the other replicas of its building showed current disks */
byte kills, reboots, cuts, rollbacks, copies, wipes, moves; /* how many more may happen */
hidden byte faulty, burns, forgets, atOnce, three, vouches;

#define VOUCH_TRUE 1
#define VOUCH_BLIND 2

#define copyDisk(to, of) \
	to.term = of.term; to.log = of.log; to.commit = of.commit; to.members = of.members; to.admitted = of.admitted; \
	to.count = of.count; to.attempt = of.attempt; to.phase = of.phase; to.voted = of.voted
#define clearDisk(to) \
	to.term = 0; to.log = 0; to.commit = 0; to.members = 0; to.admitted = 0; to.count = 0; to.attempt = 0; to.phase = 0; to.voted = false

inline forget(p) {
	heard[p] = 0; hollow[p] = 0; top[p] = 0; mated[p] = false
}

inline restart(p, how) {
	follow(p);
	forget(p);
	floor[p] = 0;
	proc[p].trust = how
}

/* The disk goes back to the copy, or else to the outpost's first day. */
inline putBack(p) {
	if
	:: copyOf == p + 1 -> copyDisk(disk[p], copy)
	:: else -> clearDisk(disk[p])
	fi;
	old = old | 1 << p
}

inline catchUp(p) {
	if
	:: proc[p].trust == DISK_BEHIND && !BEHIND(disk[p].log, floor[p]) ->
		proc[p].trust = DISK_CURRENT;
		floor[p] = 0;
		old = old & ~(1 << p);
		SAY(p)("counts as current\n")
	:: else
	fi
}

#define PEERS(p) ((disk[p].count -> VOTERS(p) : ALL) & ~(1 << p))
#define SAME_BUILDING(p, q) (2 * p / N == 2 * q / N)
#define CAN_HEAR(p, q) (IN(PEERS(p) & ~heard[p], q) && TALK(p, q) && (disk[q].count == disk[p].count || proc[q].trust == DISK_EMPTY))

/* A peer stores the new placement as it shows its disk. */
inline hear(p, q) {
	SAY(p)("hears that %d has term %d and log %d\n", q + 1, disk[q].term, disk[q].log);
	heard[p] = heard[p] | 1 << q;
	hollow[p] = hollow[p] | (proc[q].trust == DISK_EMPTY && RULE(NOT_EMPTY)) << q;
	mated[p] = mated[p] || SAME_BUILDING(p, q) && proc[q].trust == DISK_CURRENT;
	top[p] = MAX(top[p], disk[q].term);
	floor[p] = (BEHIND(floor[p], disk[q].log) -> disk[q].log : floor[p]);
	keepers = keepers | (moved == p + 1) << q
}

/*
 * A start record puts the replica's new placement in the vault's chain. It is written only if the chain agrees with
 * the disk. It takes the serial number that a void from before this start may be on its way into.
 */
#define UNFINISHED(p) (disk[p].attempt && (!try[disk[p].attempt].stored || !HAS(disk[p].commit, try[disk[p].attempt].stored)))
#define CHAIN_AGREES(p) (ANSWERS && claims == disk[p].count)
#define NEEDS_VAULT(p) (!mated[p] && RULE(MATE_OR_VAULT))
#define HEARD_ALL(p) (proc[p].trust == DISK_UNSURE && heard[p] == PEERS(p) && (!UNFINISHED(p) || !RULE(RECHECK_THE_CLAIM)))

inline recordStart(p) {
	moveRecorded = moveRecorded || moved == p + 1;
	for (e : 1 .. ATTEMPTS) {
		try[e].outdated = try[e].outdated || IN(try[e].reported, p) && try[e].count == disk[p].count && (disk[p].attempt != e || moved == p + 1);
		holders = 0;
		for (i : 0 .. N - 1) {
			holders = holders || disk[i].attempt == e && disk[i].phase == ABORTED
		}
		try[e].voiding = try[e].voiding && holders
	}
}

inline takePart(p) {
	SAY(p)("takes part\n");
	enterTerm(p, top[p]);
	disk[p].voted = true;
	forget(p);
	proc[p].trust = DISK_BEHIND;
	catchUp(p)
}

#define ENOUGH(p) (2 * (ones[heard[p] & ~hollow[p]] + 1) > N)
#define UNCHANGED(log) (entry[log].voters == ALL || !RULE(ONLY_AMONG_FOUR))
#define FURTHEST(p) (BEHIND(disk[p].log, floor[p]) -> floor[p] : disk[p].log)
#define CAN_LEAP(p) (three && proc[p].trust == DISK_UNSURE && ENOUGH(p) && heard[p] != PEERS(p) && (PEERS(p) | 1 << p) == ALL && !UNFINISHED(p))
#define CAN_GO_ON(p) (proc[p].trust == DISK_FENCING && (RULE(KEPT_BY_TWO) -> ENOUGH(p) : heard[p] == PEERS(p)) && \
	UNCHANGED(floor[p]) && UNCHANGED(disk[p].log) && (CHAIN_AGREES(p) || !RULE(NO_LATER_CLAIM)) && \
	(HAS(FURTHEST(p), shipped) || !RULE(REACH_THE_MARKS)))

inline leap(p) {
	disk[p].term = MAX(top[p], disk[p].term) + (RULE(LEAP_THE_TERMS) -> LEAP : 1);
	SAY(p)("leaps to term %d\n", disk[p].term);
	disk[p].voted = true;
	if
	:: RULE(FENCE_THE_PEERS) -> forget(p); floor[p] = 0
	:: else
	fi;
	proc[p].trust = DISK_FENCING
}

inline fence(p, q) {
	if
	:: proc[q].trust != DISK_EMPTY -> enterTerm(q, disk[p].term)
	:: else
	fi;
	hear(p, q)
}

/* A replica with no disk is exchanged for an empty voter with a new id, as among an even number. */
inline admit(q, p) {
	SAY(p)("is admitted by entry %d\n", asked[p]);
	disk[p].admitted = asked[p];
	disk[p].count = disk[q].count;
	asked[p] = 0;
	proc[p].trust = DISK_CURRENT
}

inline wipe(p) {
	SAY(p)("is wiped\n");
	clearDisk(disk[p]);
	old = old & ~(1 << p);
	restart(p, DISK_EMPTY)
}

#define DISK_WITH(p, q) \
	STEP(proc[p].trust == DISK_UNSURE && CAN_HEAR(p, q) -> hear(p, q)) \
	STEP(proc[p].trust == DISK_FENCING && CAN_HEAR(p, q) -> fence(p, q)) \
	STEP(proc[p].trust == DISK_EMPTY && !asked[p] && CAN_CHANGE(q) -> proposeChange(q, VOTERS(q) | 1 << p); asked[p] = entries) \
	STEP(asked[p] && TALK(p, q) && HAS(disk[q].members, asked[p]) -> admit(q, p))

#define FAULTY(p) (IN(faulty & ~stale, p) && proc[p].trust < DISK_EMPTY)

#define DISK(p) \
	STEP(kills && FAULTY(p) && proc[p].trust == DISK_CURRENT -> kills--; follow(p); SAY(p)("is killed\n"); \
		disk[p].phase = (RULE(LEAVE_DURABLY) -> disk[p].phase : TAKING_PART)) \
	STEP(reboots && FAULTY(p) -> reboots--; restart(p, DISK_UNSURE); SAY(p)("reboots\n")) \
	STEP(copies && FAULTY(p) -> copies--; copyDisk(copy, disk[p]); copyOf = p + 1; SAY(p)("is copied\n")) \
	STEP(rollbacks && FAULTY(p) && ones[old | 1 << p] <= atOnce -> rollbacks--; putBack(p); restart(p, DISK_UNSURE); SAY(p)("reboots on an old disk\n")) \
	STEP(wipes && FAULTY(p) -> wipes--; wipe(p)) \
	STEP(moves && FAULTY(p) && proc[p].trust == DISK_CURRENT -> moves--; copyDisk(copy, disk[p]); copyOf = p + 1; moved = p + 1; \
		restart(p, DISK_UNSURE); SAY(p)("is cut off, and a copy starts elsewhere\n")) \
	STEP(moved == p + 1 && FAULTY(p) -> moved = 0; putBack(p); restart(p, DISK_CURRENT); stale = 1 << p; SAY(p)("is lost there, and the first process wakes\n")) \
	STEP(vouches && proc[p].trust >= DISK_BEHIND && proc[p].trust <= DISK_FENCING && (vouches == VOUCH_BLIND || !IN(old, p)) -> \
		restart(p, DISK_CURRENT); SAY(p)("is vouched for\n")) \
	STEP(HEARD_ALL(p) && !NEEDS_VAULT(p) -> takePart(p)) \
	STEP(HEARD_ALL(p) && NEEDS_VAULT(p) && CHAIN_AGREES(p) -> recordStart(p); takePart(p)) \
	STEP(CAN_LEAP(p) -> leap(p)) \
	STEP(CAN_GO_ON(p) -> ships = 0; if :: RULE(RECORD_THE_START) -> recordStart(p) :: else fi; takePart(p))

/* A power cut reboots every machine, and those in forgets come back on old disks. */
inline cutPower() {
	cuts--;
	printf("V sees a power cut\n");
	for (e : 0 .. N - 1) {
		if
		:: proc[e].trust < DISK_EMPTY -> restart(e, DISK_UNSURE)
		:: else
		fi;
		if
		:: IN(forgets, e) -> putBack(e); SAY(e)("has an old disk\n")
		:: else
		fi
	}
}
