/* The closing protocol: one Paxos instance for each closing, whose quorum is every outpost. */

inline forgetAnswers(b) {
	answers[b].from = 0;
	answers[b].survivors = 0;
	answers[b].held = 0;
	answers[b].needs = 0;
	answers[b].final = 0;
	answers[b].barred = 0;
	answers[b].relied = false;
	answers[b].shown = 0;
	answers[b].accepted = 0;
	for (i : 0 .. N - 1) {
		answers[b].lives[i] = 0;
		answers[b].values[i] = 0
	}
}

/* leave takes a process off the ballot that it promised. If it is the closer, that ballot is abandoned. */
inline leave(p) {
	if
	:: at[p].promised && PROMISED(p).closer == p ->
		PROMISED(p).closer = NEVER;
		PROMISED(p).held = 0;
		forgetAnswers(at[p].promised)
	:: else
	fi;
	at[p].promised = 0
}

/* stop ends a process, whether it halts or loses its disks. */
inline stop(p) {
	leave(p);
	finished[HOME(p)] = finished[HOME(p)] | ((at[p].up && !at[p].recovering) * BIT(at[p].life));
	at[p].up = false;
	at[p].recovering = false;
	at[p].replaced = false;
	at[p].life = 0;
	at[p].lineage = 0;
	at[p].held = 0;
	at[p].final = 0;
	at[p].target = 0;
	at[p].awaits = 0;
	at[p].arrived = 0;
	at[p].watermark = 0;
	at[p].accepted = 0;
	at[p].retiring = 0;
	at[p].advised = false;
	at[p].relied = false
}

inline halt(p) {
	printf("%c halts\n", 'A' + HOME(p));
	check(NO_FALSE_HALT, at[p].replaced || HAS(struck, HOME(p)) && (COPIES || retirements));
	stop(p)
}

/* restore begins a new life. The backup's entries that weren't final arrive later, like replayed messages. */
inline restore(p, from, history) {
	stop(p);
	lives[HOME(p)] = lives[HOME(p)] + (RULE(NEW_LIFE) || lives[HOME(p)] == 1);
	at[p].up = true;
	at[p].recovering = true;
	at[p].life = lives[HOME(p)];
	printf("%c is restored as life %d, with lineage %d and the final set %d\n", 'A' + HOME(p), at[p].life, from, history);
	at[p].lineage = from;
	at[p].held = history;
	at[p].final = history
}

/* promise freezes a process and sends its answer. */
inline promise(p, b) {
	if
	:: !at[p].promised && !at[p].recovering && !at[p].replaced ->
		for (i : 0 .. entries - 1) {
			owed = owed | (WITHIN(entry[i].earlier | BIT(i), at[p].held) * BIT(i))
		}
		owed = (SIZE(struck) == 1 -> owed & STREAMS(struck) & ~unowed : 0)
	:: else
	fi;
	at[p].arrived = (at[p].promised || at[p].recovering -> at[p].arrived : ARRIVED(p));
	leave(p);
	at[p].promised = b;
	at[p].advised = at[p].advised && !RULE(WITHDRAW);
	printf("%c promises ballot %d of rank %d, which retires the set %d\n", 'A' + HOME(p), b, ballot[b].rank, ballot[b].retires);
	if
	:: ballot[b].closer != NEVER && !ballot[b].value && HAS(QUORUM(b) & ~answers[b].from, HOME(p)) ->
		answers[b].from = answers[b].from | BIT(HOME(p));
		answers[b].held = answers[b].held | at[p].held;
		answers[b].values[HOME(p)] = ballot[at[p].accepted].value;
		if
		:: ballot[at[p].accepted].rank > ballot[answers[b].accepted].rank -> answers[b].accepted = at[p].accepted
		:: else
		fi;
		if
		:: at[p].recovering -> answers[b].lives[HOME(p)] = at[p].life
		:: else ->
			answers[b].shown = (!answers[b].survivors || at[p].watermark < answers[b].shown -> at[p].watermark : answers[b].shown);
			answers[b].survivors = answers[b].survivors | BIT(HOME(p));
			answers[b].final = answers[b].final | at[p].final;
			answers[b].relied = answers[b].relied || at[p].relied;
			answers[b].needs = answers[b].needs | (at[p].held & ofStream[HOME(p)]);
			tellArrivals(p, b)
		fi
	:: else
	fi
}

/*
 * bid opens a ballot one round above the ballot `over`, with its names. Of two
 * ballots of one round, `wins` stands for the random part. An `informed` closer
 * has heard of the other lives that are waiting, and names them too.
 */
#define ROUND(b) (ballot[b].rank / 16)
#define TIES(over, b) (b <= ballots && ballot[b].slot == at[_pid].lineage && ROUND(b) == ROUND(over) + 1)
#define WAITING(s, p) (at[s].recovering && at[s].lineage == at[p].lineage)
#define UNKNOWN(s, over) (s != HOME(_pid) && WAITING(s, _pid) && !ballot[over].names[s])
inline bid(p, over, wins, informed) {
	ballots++;
	n = ballots;
	ballot[n].slot = at[p].lineage;
	ballot[n].rank = 16 * (ROUND(over) + 1) + (wins -> 8 + n : 8 - n);
	ballot[n].closer = p;
	ballot[n].retires = at[p].retiring;
	ballot[n].held = (COPIES || retirable[0] -> at[p].held : 0);
	for (i : 0 .. N - 1) {
		ballot[n].names[i] = (informed && UNKNOWN(i, over) -> at[i].life : ballot[over].names[i]);
		ballot[n].names[i] = ballot[n].names[i] * !HAS(at[p].retiring, i)
	}
	ballot[n].names[HOME(p)] = at[p].recovering * at[p].life;
	promise(p, n)
}

#define NAMED(s, b) ((ballot[b].names[s] != 0) << s)
#define SEES(p, b) (at[p].up && b <= ballots && ballot[b].slot == at[p].lineage)
#define HIGHER(p, b) (SEES(p, b) && ballot[b].rank > PROMISED(p).rank)
#define UNNAMED(p, b) (at[p].recovering && ballot[b].names[HOME(p)] != at[p].life && (RULE(NAME_LIVES) || ballot[b].names[HOME(p)]))
#define MUST_HALT(p, b) (SEES(p, b) && !at[p].recovering && ballot[b].names[HOME(p)])
#define MUST_OPEN(p) (at[p].up && (at[p].recovering && !at[p].promised || at[p].retiring & ~PROMISED(p).retires))
#define MUST_OUTBID(p, b) (HIGHER(p, b) && UNNAMED(p, b))
#define CAN_PROMISE(p, b) (HIGHER(p, b) && !UNNAMED(p, b) && !MUST_HALT(p, b))

/* follow promises another's ballot. A successor gives up if its outpost is back, or is retiring the successor. */
inline follow(p, b) {
	at[p].retiring = ((OUTPOSTS(|, NAMED, b) & at[p].retiring) || HAS(ballot[b].retires, HOME(p)) -> 0 : at[p].retiring);
	promise(p, b)
}

#define HEARD(p) answers[at[p].promised]

/*
 * The highest accepted closing is adopted unless a refuter proves that it was never decided. A
 * refuter is a life that the closing leaves running or opens. It was in the quorum of every
 * ballot for the closing, and yet has not accepted it.
 */
#define LATEST(p) ballot[HEARD(p).accepted]
#define SURVIVES(p, s) (HAS(HEARD(p).survivors, s) && !(RULE(REFUTER_NOT_CUT) && HAS(closing[LATEST(p).value].cuts, s)))
#define REMEMBERS(p, s) (SURVIVES(p, s) || HEARD(p).lives[s] == closing[LATEST(p).value].lives[s] || !RULE(REFUTER_REMEMBERS))
#define REFUTES(s, p) (HAS(HEARD(p).from & ~LATEST(p).excused, s) && REMEMBERS(p, s) && HEARD(p).values[s] != LATEST(p).value)
#define ADOPTS(p) (RULE(ADOPT) && HEARD(p).accepted && !OUTPOSTS(||, REFUTES, p))

#define CUTS(p) ((ALL & ~HEARD(p).survivors) & ~(!RULE(RECUT_RETIRED) * LINEAGE(p).retired))
#define NEEDS(p) (HEARD(p).needs | RULE(NEEDS_COVER_FINAL) * HEARD(p).final)
#define OFFERED(p, e) (RULE(GATHER) && HAS(HEARD(p).held & STREAMS(CUTS(p)) & ~at[p].held, e) && WITHIN(entry[e].earlier, at[p].held))
#define ENOUGH(p) (!PROMISED(p).retires || !RULE(MAJORITY) || 2 * SIZE(HEARD(p).survivors) > N - SIZE(LINEAGE(p).retired))
#define ANSWERED(p) (at[p].promised && PROMISED(p).closer == p && !PROMISED(p).value && HEARD(p).from == QUORUM(at[p].promised))
#define OPENING(p, c) (at[p].recovering && closing[c].lives[HOME(p)] == at[p].life && HAS(closing[c].cuts, HOME(p)))
#define WAITS_FOR_NEEDS(p, b) (RULE(HOLD_NEEDS) && OPENING(p, ballot[b].value) && !HAS(ballot[b].excused, HOME(p)))
#define HOLDS_ENOUGH(p, b) WITHIN(closing[ballot[b].value].needs & (WAITS_FOR_NEEDS(p, b) -> 255 : STREAMS(closing[ballot[b].value].cuts)), at[p].held)
#define GATHERED(p) (WITHIN(NEEDS(p), at[p].held) && !ANY_ENTRY(OFFERED, p))

/*
 * An old copy that still runs may spend a credit that is newer than the promises, and so only seems lost. The
 * closer therefore covers only for entries that it held when it bid, and otherwise bids again. The code always
 * does so. Here that is left out where no such copy exists, which checks more proposals with fewer ballots.
 */
#define AT_HAND(p) ((NEEDS(p) & ~STREAMS(CUTS(p))) | (at[p].held & STREAMS(CUTS(p))))
#define NEWLY_SHORT(p, e) (HAS(at[p].held & ~PROMISED(p).held, e) && HAS(CUTS(p), entry[e].stream) && !WITHIN(entry[e].spends, AT_HAND(p)))
#define TOO_NEW(p) (RULE(BID_AGAIN) && RULE(NEEDS_COVER_FINAL) && (COPIES || retirable[0]) && ANY_ENTRY(NEWLY_SHORT, p))
#define MUST_BID_AGAIN(p) (ANSWERED(p) && ENOUGH(p) && !ADOPTS(p) && GATHERED(p) && TOO_NEW(p))
#define CAN_PROPOSE(p) (ANSWERED(p) && ENOUGH(p) && (ADOPTS(p) -> HOLDS_ENOUGH(p, HEARD(p).accepted) : GATHERED(p) && !TOO_NEW(p)))

/*
 * rehearse leaves in `set` all that is kept, and in `missing` the lost credits that it spends.
 * An entry can only depend on older ones, so one pass does it.
 */
inline rehearse(p) {
	set = (NEEDS(p) & ~STREAMS(CUTS(p))) | (LINEAGE(p).valid & STREAMS(LINEAGE(p).retired & ~CUTS(p)));
	for (i : 0 .. entries - 1) {
		if
		:: HAS(at[p].held & STREAMS(CUTS(p)) & ~HEARD(p).barred, i) && WITHIN(entry[i].earlier | !RULE(KEEP_UNFUNDED) * entry[i].spends, set) -> set = set | BIT(i)
		:: else
		fi
	}
	missing = 0;
	for (i : 0 .. entries - 1) {
		check(KEEPS_HELD, !HAS(at[p].held & STREAMS(CUTS(p)) & ~set, i) || !WITHIN(entry[i].earlier, at[p].held));
		missing = missing | (RULE(COVER) * HAS(set, i) * (entry[i].spends & (~FUNDS(set) | UNCOUNTED(p, entry[i].stream))))
	}
}

/*
 * addCover adds to closing n an entry that stands in for the missing credits, given in `stamp` what the
 * lost outposts can have shown. It is stamped as late as it can be, which is at or after each of them.
 * Any lost stream whose kept entries all lie before that can host it. Its new life makes it on opening,
 * and no outpost can use that stream's floor without holding it.
 */
inline addCover(p) {
	stamp = (arriving -> NEVER : stamp);
	for (i : 0 .. entries - 1) {
		if
		:: HAS(set, i) && entry[i].spends & missing ->
			stamp = (!arriving && HAS(HEARD(p).survivors, entry[i].stream) || entry[i].stamp <= stamp -> entry[i].stamp - 1 : stamp);
			stamp = (!arriving && HEARD(p).relied && HAS(HEARD(p).survivors, entry[i].stream) && advice.through < stamp -> advice.through : stamp)
		:: else
		fi
	}
	other = CUTS(p) & ~closing[n].retired;
	for (i : 0 .. entries - 1) {
		other = other & ~((HAS(set, i) && entry[i].stamp >= stamp) * BIT(entry[i].stream))
	}
	check(CAN_FINISH, other);
	host = 0;
	for (i : 0 .. N - 1) {
		host = (HAS(other, i) -> i : host)
	}
	printf("%c covers the set %d with entry %d\n", 'A' + host, missing, entries);
	entry[entries].stream = host;
	entry[entries].life = closing[n].lives[host];
	entry[entries].lineage = n;
	entry[entries].stamp = stamp;
	entry[entries].earlier = set & ofStream[host];
	entry[entries].covers = FUNDS(missing);
	for (i : 0 .. entries - 1) {
		if
		:: entry[i].stamp < stamp || entry[i].stamp == stamp && entry[i].stream <= host -> entry[entries].before = entry[entries].before | BIT(i)
		:: else -> entry[i].before = entry[i].before | BIT(entries)
		fi
	}
	ofStream[host] = ofStream[host] | BIT(entries);
	closing[n].cover = BIT(entries);
	closing[n].valid = closing[n].valid | BIT(entries);
	closing[n].target = closing[n].target | !arriving * BIT(entries); /* with credit on arrival it may be far from final */
	closing[n].floor[host] = (stamp > closing[n].floor[host] -> stamp : closing[n].floor[host]);
	entries++
}

inline invent(p) {
	rehearse(p);
	closings++;
	n = closings;
	closing[n].parent = at[p].lineage;
	closing[n].length = LINEAGE(p).length + 1;
	closing[n].root = (CUTS(p) == ALL -> n : LINEAGE(p).root);
	closing[n].prefixes = LINEAGE(p).prefixes | BIT(n);
	closing[n].cuts = CUTS(p);
	closing[n].retired = LINEAGE(p).retired | PROMISED(p).retires;
	closing[n].needs = set;
	closing[n].valid = LINEAGE(p).valid & (set | ~STREAMS(CUTS(p)));

	/* If a lost outpost's frontier was above `stamp`, then no kept entry lies between the two. */
	stamp = HEARD(p).shown;
	for (i : 0 .. entries - 1) {
		stamp = (RULE(SHOWN_WITHOUT_SURVIVORS) && !HEARD(p).survivors && HAS(set, i) && entry[i].stamp > stamp -> entry[i].stamp : stamp)
	}
	for (i : 0 .. entries - 1) {
		closing[n].target = closing[n].target | ((RULE(CATCH_UP) && HAS(set, i) && entry[i].stamp <= stamp) * BIT(i))
	}
	for (j : 0 .. N - 1) {
		if
		:: HAS(CUTS(p), j) ->
			closing[n].lives[j] = HEARD(p).lives[j];
			closing[n].floor[j] = stamp;
			for (i : 0 .. entries - 1) {
				if
				:: HAS((set & ofStream[j]) | RULE(FLOOR_ABOVE_FINAL) * HEARD(p).final, i) && entry[i].stamp > closing[n].floor[j] -> closing[n].floor[j] = entry[i].stamp
				:: else
				fi
			}
		:: else ->
			closing[n].lives[j] = LINEAGE(p).lives[j];
			closing[n].floor[j] = LINEAGE(p).floor[j]
		fi
	}
	if
	:: missing ->
		check(KEEPS_HELD, SIZE(struck) > 1); /* one loss costs no credit that was spent */
		check(NO_LOST_CREDIT, !(missing & closing[n].valid));
		addCover(p)
	:: else
	fi
}

/* A closing is decided once the quorum has accepted one ballot for it. Anyone may learn it from then on. */
inline accept(p) {
	printf("%c accepts closing %d, which cuts the set %d and needs the set %d\n", 'A' + HOME(p), PROMISED(p).value, closing[PROMISED(p).value].cuts, closing[PROMISED(p).value].needs);
	at[p].accepted = at[p].promised;
	PROMISED(p).accepts = PROMISED(p).accepts | BIT(HOME(p));
	if
	:: PROMISED(p).accepts == QUORUM(at[p].promised) && !HAS(decided, PROMISED(p).value) ->
		for (i : 1 .. closings) {
			check(ONE_LINEAGE, !HAS(decided, i) || closing[i].parent != at[p].lineage || WITHIN(closing[i].quorum, lost) || WITHIN(PROMISED(p).accepts, lost))
		}
		decided = decided | BIT(PROMISED(p).value);
		closing[PROMISED(p).value].quorum = PROMISED(p).accepts
	:: else
	fi
}

/* The closer proposes by accepting. */
inline propose(p) {
	if
	:: ADOPTS(p) ->
		PROMISED(p).value = LATEST(p).value;
		PROMISED(p).excused = LATEST(p).excused
	:: else ->
		invent(p);
		PROMISED(p).value = closings
	fi;
	PROMISED(p).excused = PROMISED(p).excused | RULE(EXCUSE_RETIRED) * PROMISED(p).retires;
	PROMISED(p).closer = NEVER;
	PROMISED(p).held = 0;
	forgetAnswers(at[p].promised);
	accept(p)
}

#define CAN_ACCEPT(p) (PROMISED(p).value && at[p].accepted != at[p].promised && HAS(QUORUM(at[p].promised), HOME(p)) && HOLDS_ENOUGH(p, at[p].promised))

#define CAN_LEARN(p, c) (at[p].up && HAS(decided, c) && closing[c].parent == at[p].lineage)

/* Only a life that a retirement has left out of a quorum can fail this. */
#define READY(p, c) (!RULE(OPEN_ONLY_IF_READY) || !RULE(HOLD_NEEDS) || ballot[at[p].accepted].value == c && WITHIN(closing[c].needs, at[p].held))

/* rewind takes a recovering outpost's final history back to before the first entry that is dropped or above a floor. */
inline rewind(p, c) {
	set = 0;
	for (i : 0 .. entries - 1) {
		set = set | ((!HAS(closing[c].valid, i)) * BIT(i));
		for (j : 0 .. N - 1) {
			set = set | ((RULE(REWIND_TO_FLOOR) && HAS(closing[c].cuts & ~closing[c].retired, j) && entry[i].stamp > closing[c].floor[j]) * BIT(i))
		}
	}
	set = set & at[p].final;
	for (i : 0 .. entries - 1) {
		at[p].final = at[p].final & ~((((entry[i].before | BIT(i)) & set) != 0) * BIT(i))
	}
}

inline learn(p, c) {
	printf("%c learns closing %d\n", 'A' + HOME(p), c);
	check(KEEPS_HELD, SIZE(struck) > 1 || WITHIN(owed & LINEAGE(p).valid, closing[c].valid));
	if
	:: HAS(closing[c].retired, HOME(p)) || RULE(HALT_WHEN_CUT) && !at[p].recovering && HAS(closing[c].cuts, HOME(p)) -> halt(p)
	:: else ->
		if
		:: at[p].recovering -> rewind(p, c)
		:: else -> check(ONE_HISTORY, WITHIN(at[p].final, closing[c].valid))
		fi;
		at[p].awaits = (arriving && RULE(AWAIT_COVERS) && !SERVING(p) -> (at[p].awaits | closing[c].cover) & closing[c].valid : 0);
		if
		:: OPENING(p, c) && READY(p, c) ->
			at[p].recovering = false;
			at[p].watermark = closing[c].floor[HOME(p)];
			at[p].target = closing[c].target;
			at[p].held = at[p].held | (closing[c].cover & ofStream[HOME(p)])
		:: OPENING(p, c) && !READY(p, c) ->
			assert(retirements || weakened);
			lives[HOME(p)]++;
			at[p].life = lives[HOME(p)]
		:: else
		fi;
		leave(p);
		at[p].accepted = 0;
		at[p].arrived = 0;
		at[p].lineage = c;
		at[p].held = at[p].held & closing[c].valid;
		at[p].retiring = at[p].retiring & ~closing[c].retired
	fi
}

/* An outpost halts on hearing of a lineage with its own root that was decided without it. It may hear of any lineage. */
#define KNOWN(p) (LINEAGE(p).length + (RULE(COUNT_ACCEPTED) && at[p].accepted))
#define MISSED(p, c) (at[p].up && !at[p].recovering && HAS(decided, c) && closing[c].length > KNOWN(p) && (closing[c].root == LINEAGE(p).root || !RULE(SAME_ROOT)))

/*
 * Lineages diverge only after a whole quorum has lost a decision. The protocol then stops,
 * and the operator restores a recovering outpost of either side again, from its peers.
 */
#define CONTRADICTS(q, p) (at[q].up && DIVERGED(at[p].lineage, at[q].lineage))
#define STOPPED(p) (RULE(CHOOSE_A_SIDE) && at[p].recovering && ANY_PROCESS(CONTRADICTS, p))
