package watch

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAChangeWakesJustTheWatchesOfItsTopicOnce(t *testing.T) {
	random, index := rand.New(rand.NewPCG(1, 2)), new(Index)
	watches, waiting := make([]Watch, 50), map[int]Topic{}
	var woken map[int]int
	for i := range watches {
		watches[i].Wake = func() { woken[i]++ }
	}
	for step := range 20_000 {
		i, topic, want := random.IntN(len(watches)), Topic(random.IntN(8)), map[int]int{}
		woken = map[int]int{}
		switch action := random.IntN(100); {
		case action < 70:
			index.Add(&watches[i], topic)
			waiting[i] = topic
		case action < 85:
			index.Remove(&watches[i])
			delete(waiting, i)
		default:
			if index.Changed(topic); action == 99 {
				index.WakeAll()
			}
			for i, awaited := range waiting {
				if awaited == topic || action == 99 {
					want[i] = 1
					delete(waiting, i)
				}
			}
		}
		if !maps.Equal(woken, want) || int(index.count.Load()) != len(waiting) {
			t.Fatalf("step %d woke %v, want %v; %d are left, want %d", step, woken, want, index.count.Load(), len(waiting))
		}
	}
}
