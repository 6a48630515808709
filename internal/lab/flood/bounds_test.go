package flood

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/link/stripes"
	"meridian.example/meridian/internal/replica"
	"meridian.example/meridian/internal/replica/raftgroup"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/service"
)

// declared reads a bound that its package doesn't export, so that the sum follows the code.
func declared(t *testing.T, file, name string) int64 {
	source, err := os.ReadFile("../../" + file)
	match := regexp.MustCompile(name + `\s*= .*?(\d+) << 20\s*(?://.*)?\n`).FindSubmatch(source)
	if match == nil {
		t.Fatalf("%s has no %s in MiB: %v", file, name, err)
	}
	mib, _ := strconv.ParseInt(string(match[1]), 10, 64) // it is digits
	return mib << 20
}

// sumOfBounds is all that a replica with a memory setting can take at once. It is one of three, with four links and 600,000 accounts.
func sumOfBounds(t *testing.T, setting int64) (sum int64) {
	const links, peers = 4, 2
	for _, bytes := range []int64{
		service.CallersBound((&replica.Memory{Limit: setting}).ExtraRoom()),
		tokens.MemoryBytes,
		(&replica.Memory{Limit: setting}).FilterBytes(),
		vault.MemoryBound,

		declared(t, "storage/streamstore/model.go", "storedModelBytes"),
		declared(t, "storage/streamstore/model.go", "newModelBytes"),
		declared(t, "ledger/upkeep.go", "maxUnsealed"),
		declared(t, "ledger/intake/delivery.go", "maxDeliveries"),

		links * stripes.MaxBytes,
		declared(t, "link/keeper.go", "maxArrivalBytes"),
		declared(t, "link/kept/kept.go", "maxUnwritten"),
		links * declared(t, "link/live.go", "maxLiveBytes"),

		2 * raftgroup.MaxProposal, // as proposed, and in the log
		declared(t, "replica/raftgroup/group.go", "maxInbound"),
		peers * declared(t, "replica/raftgroup/tcp/send.go", "maxQueued"),

		// No one constant gives the rest. They are the largest figures of journal/byte-bounds.md.
		229 << 20, // the accounts, the rows that sum a step, and their part of a snapshot
		35 << 20,  // the keys' memtables
		45 << 20,  // a trainer
		96 << 20,  // the cache of blocks, and the blocks of an Offer
		32 << 20,  // the links' inbox
		86 << 20,  // their other shards
		66 << 20,  // Go's runtime, and the program's file
	} {
		sum += bytes
	}
	return sum
}

func TestTheBoundsAddUpFromThreeGiB(t *testing.T) {
	for _, setting := range []int64{3 << 30, 4 << 30, 64 << 30} {
		if sum := sumOfBounds(t, setting); sum > setting {
			t.Errorf("with %d MiB they come to %d", setting>>20, sum>>20)
		}
	}
}

func TestKnownIssueTheBoundsAddUpToMoreThanTheDefaultMemory(t *testing.T) {
	sum := sumOfBounds(t, 0)
	knowntest.ExpectFailure(t, sum <= network.LeastMemory, "they come to %d MiB, of which callers have %d", sum>>20, service.CallersBound(0)>>20)
}
