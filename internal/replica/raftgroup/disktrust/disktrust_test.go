package disktrust_test

import (
	"testing"

	"meridian.example/meridian/internal/replica/raftgroup/disktrust"
	"meridian.example/meridian/internal/replica/raftgroup/witness"
)

func TestAReplicaWithNoPeersWaitsForNobody(t *testing.T) {
	restarted(t, 1).then("joins")
	rebooted(t, 1).then("spends its vote in term 0", "joins", "has caught up")
}

func TestARestartNeedsAMajority(t *testing.T) {
	r := restarted(t, 5)
	r.hears(1)
	r.waits()
	r.hears(2)
	r.then("joins")
	r.must(r.Current() && r.Own() == oldPlacement, "be current under its old placement")
}

func TestAPeerThatMayBeOldBacksNoWitness(t *testing.T) {
	r := restarted(t, 5)
	r.hears(1, alsoRebooted)
	r.hears(2, knows(3, 7))
	r.hears(3, knows(3, 6)) // it has since been started elsewhere
	r.waits()
	r.hears(4, alsoRebooted) // but that is every peer
	r.then("joins")
}

func TestARebootWaitsUntilEveryPeerHasShownItsDiskAndKeptThePlacement(t *testing.T) {
	r := rebooted(t, 3)
	r.hears(1, term(3))
	r.hears(2, late)
	r.waits()
	r.must(r.Own() == 0 && r.Unheard(r.group.Awaited) == 1<<2, "still wait to hear slot 2")
	r.hears(2, knows(0, 5000))
	r.must(r.Own() > 5000, "draw a placement above all that its peers know")
	r.isKeptBy(1)
	r.waits()
	r.must(!r.Informed(), "not yet back a peer's witness")
	r.isKeptBy(2)
	r.then("spends its vote in term 3", "joins", "has caught up")
	r.must(r.Informed() && r.Standing() == disktrust.Current, "be current")
}

func TestADiskThatIsBehindVotesOnlyForALogThatIsNot(t *testing.T) {
	r := rebooted(t, 3)
	r.hears(1, ends(20))
	r.hears(2)
	r.isKeptBy(1, 2)
	r.then("spends its vote in term 2", "joins")
	r.must(r.Standing() == disktrust.Unsure, "be unsure")
	r.must(!r.votesFor(at(2, 19)) && !r.votesFor(at(1, 30)) && r.votesFor(at(2, 20)) && r.votesFor(at(3, 11)), "vote only for a log that has reached its peers'")
	r.hears(1, ends(30)) // this is no reason to wait longer
	r.stores(at(2, 19))
	r.waits()
	r.stores(at(2, 20))
	r.then("has caught up")
	r.must(r.votesFor(at(1, 1)), "leave its votes to Raft")
}

func TestAPeerThatLosesItsTailLowersTheFloor(t *testing.T) {
	r := rebooted(t, 2)
	r.hears(1, ends(20))
	r.isKeptBy(1)
	r.then("spends its vote in term 2", "joins")
	r.hears(1, ends(10))
	r.then("has caught up")
}

// The silent peer may be a candidate that holds a vote which this disk has forgotten.
func TestThreeOfFourAreNotEnough(t *testing.T) {
	r := rebooted(t, 4)
	r.hears(1, leading)
	r.hears(2)
	r.hears(1, leading, ends(11))
	r.hears(2, ends(11))
	r.waits()
	r.must(r.Own() == 0, "draw no placement")
}

func TestOneOfFiveGoesOnWithoutAPeerOnceAMajorityHasANewEntry(t *testing.T) {
	r := rebooted(t, 5)
	r.hears(1, leading)
	r.hears(1, leading, ends(11))
	r.hears(2, ends(11))
	for _, third := range [][]quirk{{}, {ends(11), learner}, {ends(11), alsoRebooted}, {ends(11), term(1)}, {ends(11), late}} {
		r.hears(3, third...)
		r.must(r.Own() == 0, "draw no placement yet")
	}
	r.hears(3, ends(11))
	r.isKeptBy(1, 2)
	r.waits()
	r.isKeptBy(3)
	r.then("spends its vote in term 2", "joins")
}

func TestGoingOnWithoutAPeersDiskTakesALeap(t *testing.T) {
	besideAWipedPeer := func(restored bool, other ...quirk) *replica {
		r := rebooted(t, 3)
		r.log.JustRestored = func() bool { return restored }
		r.hears(1, wiped)
		r.hears(2, other...)
		r.isKeptBy(2)
		return r
	}
	besideAWipedPeer(false).then("leaps", "joins", "has caught up")
	besideAWipedPeer(false, leading).then("spends its vote in term 2", "joins", "has caught up")
	besideAWipedPeer(true).then("spends its vote in term 2", "joins", "has caught up")
}

func TestAReplicaThatLearnsOfANewPeerWaitsForItToo(t *testing.T) {
	r := rebooted(t, 2)
	r.hears(1)
	r.seats(disktrust.Seats{Staying: 0b011, Changing: 0b100})
	r.isKeptBy(1)
	r.waits()
	r.hears(2)
	r.then("spends its vote in term 2", "joins", "has caught up")
}

func TestAWitnessFromBeforeAMoveCountsForNothing(t *testing.T) {
	r := restarted(t, 3)
	r.hears(1, knows(0, oldPlacement+1))
	r.then("is displaced")
	r.must(!r.Witnessed() && !r.Current(), "wait as after a reboot")
	r.hears(2)
	r.isKeptBy(1, 2)
	r.then("spends its vote in term 2", "joins", "has caught up")
}

func TestAReplicaThatWasStartedElsewhereWhileItRanStartsOver(t *testing.T) {
	r := restarted(t, 3)
	r.hears(1)
	r.then("joins")
	run := r.Run()
	r.hears(2, knows(0, oldPlacement+1))
	r.then("is deposed")
	r.opens(witness.Record{Placements: witness.Placements{oldPlacement}, Placed: true}, true)
	r.waits()
	r.must(r.Run() != run && r.Unheard(r.group.Awaited) == r.group.Awaited, "have its peers show their disks afresh")
}

func TestOpeningTheFolderAgainKeepsTrustOnlyIfTheWitnessAgrees(t *testing.T) {
	r := restarted(t, 3)
	r.hears(1)
	r.then("joins")
	saw := witness.Record{Placements: r.Known(), Placed: true}
	r.opens(saw, true)
	r.then("joins")
	r.opens(saw, false)
	r.waits()
}

func TestAnOperatorsWordEndsTheWait(t *testing.T) {
	r := rebooted(t, 3)
	r.hears(1, ends(20))
	r.must(r.Vouch(), "take the word")
	r.advance()
	r.then("spends its vote in term 2", "joins")
	r.must(r.Current() && r.Own() > 1<<40, "be current, under a placement above any that the absent peer knows")
	r.must(!r.Vouch(), "need no second word")
}

func TestARebuiltReplicaInheritsPlacementsFromEnoughCurrentPeers(t *testing.T) {
	r := restarted(t, 5)
	r.GiveUp()
	inherits := func() bool { return r.Inherit(&r.group, r.group.Seats.All(), 4) }
	r.group.Peers[1] = disktrust.Report{Echo: r.Run(), Standing: disktrust.Current, Placements: witness.Placements{500, 7}}
	r.group.Peers[2] = disktrust.Report{Echo: r.Run(), Standing: disktrust.Unsure}
	r.group.Peers[3] = disktrust.Report{Standing: disktrust.Current}
	r.must(!inherits(), "wait for a second")
	r.group.Peers[4] = disktrust.Report{Echo: r.Run(), Standing: disktrust.Current, Placements: witness.Placements{4: 9}}
	r.must(inherits() && r.Own() > 500 && r.Known()[1] == 7 && r.Known()[4] == 9, "know all that either does")
	r.opens(witness.Record{Placements: r.Known()}, true)
	r.then("joins")
}

func TestSeatsOnlyMoveForward(t *testing.T) {
	r := restarted(t, 3)
	_, noted := disktrust.SeatsIn(r.Known())
	r.must(!noted, "know no seats")
	growing := disktrust.Seats{Staying: 0b0111, Changing: 0b1000}
	r.NoteSeats(growing, 20)
	r.NoteSeats(disktrust.Seats{Staying: 0b1111}, 19)
	s, _ := disktrust.SeatsIn(r.Known())
	r.must(s == growing, "keep the later seats")
	r.must(s.MayDecide(0b0011) && !s.Enough(0b0011, 1) && s.Enough(0b1011, 1), "count both with and without the new slot")
}
