package keyring

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// end is an outpost of one replica.
type end struct {
	*Ring
	admin *Admin
	far   *end
	card  Card
	grant *Grant
}

// found makes two outposts whose folders name no admin key, as those from before format 5 don't.
func found() (earth, mars *end) {
	earth = &end{admin: &Admin{Network: "n", Outpost: "earth", Key: Secret{1}, First: Secret{2}}}
	mars = &end{admin: &Admin{Network: "n", Outpost: "mars", Key: Secret{3}, First: Secret{4}}, far: earth}
	earth.far = mars
	for _, e := range []*end{earth, mars} {
		e.admin.Meet(e.far.admin)
		e.Ring = e.newFolder()
	}
	return earth, mars
}

func (e *end) newFolder() *Ring {
	name, far := e.admin.Outpost, e.far.admin.Outpost
	links := map[string]LinkSecrets{far: {To: Secret{name[0]}, From: Secret{far[0]}}}
	return must(New(Secrets{Network: "n", Outpost: name, First: e.admin.First, Links: links, Grant: e.grant}))
}

func (e *end) rotate(now bool) {
	if e.card.Generation++; now {
		e.card.Oldest = e.card.Generation
	}
	e.card = e.admin.Card(e.card.Generation, e.card.Oldest)
	e.grant = e.admin.Grant(e.card, e.card)
	must(0, e.Take(e.grant))
}

// stolen is a copy of the end's disk.
func (e *end) stolen() *end {
	thief := *e
	thief.Ring = e.newFolder()
	thief.Merge(e.View().Known)
	return &thief
}

func (e *end) link() *LinkKeys { return e.View().Link(e.far.admin.Outpost) }

func (e *end) notice() []byte {
	e.Settle(e.View().Known)
	n, _ := e.Notice(e.far.admin.Outpost)
	return n
}

func (e *end) hear(notice []byte) { e.Hear(e.far.admin.Outpost, notice) }

func (e *end) reaches(far *end) bool {
	return len(e.link().Sealing) == 1 && slices.Contains(far.link().Opening, e.link().Sealing[0])
}

func converse(a, b *end) {
	for range 8 {
		for _, e := range []*end{a, b} {
			e.far.hear(e.notice())
			e.Tick(time.Hour, 0)
		}
	}
}

func requireOneKey(t *testing.T, ends ...*end) {
	t.Helper()
	for _, e := range ends {
		if _, urgent := e.Notice(e.far.admin.Outpost); !e.reaches(e.far) || len(e.link().Opening) != 1 || urgent {
			t.Fatalf("%s has not come to one key: it knows %+v, and the far end %+v", e.admin.Outpost, e.View().Known, e.far.View().Known)
		}
	}
}

// Both ends rotate at random, over a link that delays, reorders and loses, and is often dark.
func TestNoDatagramIsRefusedInAnyOrderOfRotations(t *testing.T) {
	const delay, jitter = 7, 3
	for seed := range uint64(10) {
		random, dark := rand.New(rand.NewPCG(seed, 0)), false
		earth, mars := found()
		arrivals := map[int][]func(){}
		for now := range 300 {
			dark = dark != (random.IntN(40) == 0)
			for _, e := range []*end{earth, mars} {
				if random.IntN(50) == 0 {
					e.rotate(false)
				}
				e.Tick(time.Duration(now), jitter+1)
				notice, key := e.notice(), e.link().Sealing[0]
				for _, arrive := range []func(){func() { e.far.hear(notice) }, func() {
					if !slices.Contains(e.far.link().Opening, key) {
						t.Fatalf("seed %d: what %s sent at %d is refused", seed, e.admin.Outpost, now)
					}
				}} {
					if at := now + delay + random.IntN(jitter+1); !dark && random.IntN(4) > 0 {
						arrivals[at] = append(arrivals[at], arrive)
					}
				}
			}
			for _, arrive := range arrivals[now] {
				arrive()
			}
		}
		converse(earth, mars)
		requireOneKey(t, earth, mars)
	}
}

func TestEndsThatHaveEndedAllTheySharedFindAKey(t *testing.T) {
	earth, mars := found()
	for range 2 {
		earth.rotate(true)
		mars.rotate(true)
	}
	fromEarth, fromMars := earth.notice(), mars.notice()
	mars.hear(fromEarth)
	earth.hear(fromMars)
	met := earth.reaches(mars) && mars.reaches(earth)
	if converse(earth, mars); !met {
		t.Error("one notice each way was not enough")
	}
	requireOneKey(t, earth, mars)
}

func TestAnOldDiskOpensNothingAndAnnouncesNothing(t *testing.T) {
	for _, now := range []bool{false, true} {
		earth, mars := found()
		for range 3 { // the first time, earth knows no admin key of mars
			thief, before := mars.stolen(), earth.View()
			forger := *thief
			forger.admin = &Admin{Network: "n", Outpost: "mars", Key: Secret{9}, First: mars.admin.First, Founders: mars.admin.Founders}
			forger.grant = nil
			forger.Ring = forger.newFolder()
			forger.rotate(true)
			earth.hear(forger.notice())
			forger.card.Admin = mars.admin.Card(0, 0).Admin
			earth.hear(encode(nil, notice{Card: forger.card, Proof: mars.admin.Founders["earth"].Proof}))
			if earth.View() != before {
				t.Fatal("earth took a card that the admin key of mars has not signed")
			}
			mars.rotate(now)
			converse(earth, mars)
			for range 3 {
				thief.hear(earth.notice())
				earth.hear(thief.notice())
			}
			if requireOneKey(t, earth, mars); thief.reaches(earth) || earth.reaches(thief) || slices.Contains(thief.link().Opening, mars.link().Opening[0]) {
				t.Fatalf("with now=%t, the old disk still opens the link", now)
			}
			earth.rotate(false)
			converse(earth, mars)
		}
	}
}

func TestANewFolderLearnsWhatHasEnded(t *testing.T) {
	earth, mars := found()
	thief := earth.stolen()
	earth.rotate(false)
	mars.rotate(false)
	converse(earth, mars)
	mars.Ring = mars.newFolder()
	converse(earth, mars)
	if requireOneKey(t, earth, mars); thief.reaches(mars) {
		t.Error("an ended key has come back")
	}

	// This folder is written from an admin folder that missed the last rotation.
	stale := mars.grant
	mars.rotate(true)
	converse(earth, mars)
	mars.grant = stale
	mars.Ring = mars.newFolder()
	mars.hear(earth.notice())
	if v := mars.View(); v.InUse != 2 || v.Oldest != 2 || len(mars.link().Sealing)+len(mars.link().Opening) > 0 {
		t.Errorf("it goes on with ended keys: %+v", v.Known)
	}
	mars.rotate(false)
	converse(earth, mars)
	requireOneKey(t, earth, mars)
}

func TestANewcomerNeedsOnlyCards(t *testing.T) {
	earth, mars := found()
	earth.rotate(true)
	converse(earth, mars)
	vesta := &end{admin: &Admin{Network: "n", Outpost: "vesta", Key: Secret{7}, First: Secret{8}, Founders: map[string]Founder{"earth": {Card: earth.card}}}, far: earth}
	vesta.Ring = must(New(Secrets{Network: "n", Outpost: "vesta", First: vesta.admin.First}))
	vesta.rotate(true)
	earth.far = vesta
	if earth.hear(vesta.notice()); vesta.reaches(earth) {
		t.Fatal("a stranger is believed")
	}
	if earth.Introduce("vesta", vesta.card); !vesta.reaches(earth) || !earth.reaches(vesta) {
		t.Fatal("the link has no key")
	}
	converse(earth, vesta)
	requireOneKey(t, earth, vesta)
}

func TestNoChangeToANoticeCounts(t *testing.T) {
	earth, mars := found()
	mars.rotate(false)
	earth.hear(mars.notice())
	before, notice := mars.View(), earth.notice()
	for i := range notice {
		changed := slices.Clone(notice)
		changed[i] ^= 1
		mars.hear(changed)
		mars.hear(notice[:i])
	}
	if mars.View() != before || !mars.Hear("earth", notice) {
		t.Errorf("only the true notice should count: %+v", mars.View().Known)
	}
}
