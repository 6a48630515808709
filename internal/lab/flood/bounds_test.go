package flood

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/base/knowntest"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/base/network"
	"meridian.example/meridian/internal/lab/rig"
	"meridian.example/meridian/internal/ledger/intake"
	"meridian.example/meridian/internal/ledger/tokens"
	"meridian.example/meridian/internal/link/frame"
	"meridian.example/meridian/internal/link/group"
	"meridian.example/meridian/internal/link/kept"
	"meridian.example/meridian/internal/replica/vault"
	"meridian.example/meridian/internal/storage/block"
)

// sumOfBounds is what a replica takes when every part wants all that it can get. It is one of three, with four links.
func sumOfBounds(accounts int) int64 {
	const links, peers = 4, 2
	return memory.Needed(links, peers, accounts) + memory.ForRuntime + memory.ForGarbage + memory.ForOvershoot + memory.ForProgram
}

func TestTheBoundsAddUp(t *testing.T) {
	for accounts, setting := range map[int]int64{60_000: network.LeastMemory, 600_000: 700 << 20, 20_000_000: 2100 << 20} {
		if sum := sumOfBounds(accounts); sum > setting {
			t.Errorf("with %d accounts they come to %d MiB of %d", accounts, sum>>20, setting>>20)
		}
	}
	if all := memory.ForParts + memory.ForRuntime + memory.ForGarbage + memory.ForOvershoot + memory.ForProgram; all > network.LeastMemory {
		t.Errorf("a budget that is all lent makes %d MiB", all>>20)
	}
}

func TestKnownIssueALargerNetworksBoundsAddUpToMoreThanTheDefaultMemory(t *testing.T) {
	sum := sumOfBounds(600_000)
	knowntest.ExpectFailure(t, sum <= network.LeastMemory, "they come to %d MiB", sum>>20)
}

// These parts never ask for memory, so the sum is true only while their own limits fit it.
func TestFixedBoundsAreWithinTheirShares(t *testing.T) {
	for part, bound := range map[*memory.Part]int64{
		memory.Tokens:     tokens.MemoryBytes,
		memory.Vault:      vault.MemoryBound,
		memory.Trainer:    block.TrainerBytes,
		memory.Deliveries: intake.MaxDeliveries,
		memory.Rebuilding: kept.BufferBytes(group.MaxShards, frame.MaxShard),
		memory.Surveying:  group.MaxShards * frame.MaxShard,
	} {
		if bound > part.Least {
			t.Errorf("%s may take %d bytes, and counts as %d", part.Name, bound, part.Least)
		}
	}
}

func TestEveryPartHasCodeThatTakesItsShare(t *testing.T) {
	root := os.DirFS("../..")
	var code strings.Builder
	if err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			code.Write(rig.Must(fs.ReadFile(root, path))(t))
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	declared := regexp.MustCompile(`(\w+) += declare\(`).FindAllSubmatch(rig.Must(fs.ReadFile(root, "base/memory/parts.go"))(t), -1)
	if len(declared) != len(memory.Parts) {
		t.Errorf("%d of %d parts were found", len(declared), len(memory.Parts))
	}
	for _, match := range declared {
		if use := "(memory." + string(match[1]); !strings.Contains(code.String(), "Share"+use+")") && !strings.Contains(code.String(), "lane"+use+",") {
			t.Errorf("%s is only a line in the table", match[1])
		}
	}
}
