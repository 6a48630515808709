//go:build !purego

package erasure

import "golang.org/x/sys/cpu"

// The library's kernel needs four calls for each shard, and the addition is a fifth pass. This one does all in one pass over
// any number of shards, which is what makes parity cheap enough for a blind sender (journal/catch-up-floors.md).

// quick is a variable so that tests can turn it off.
var quick = cpu.X86.HasAVX2

// vectorBytes is the least that the assembly takes as half of a shard.
const vectorBytes = 32

// nibbleProducts has the products of one factor with each low nibble, and then with each high one.
type nibbleProducts [32]byte

var nibbleTables = func() (all [256]nibbleProducts) {
	for c := range all {
		for n := range byte(16) {
			all[c][n], all[c][16+n] = times(byte(c), n), times(byte(c), n<<4)
		}
	}
	return all
}()

// mixQuickly is mix, and reports false if it has left the work to its caller.
func (c factor) mixQuickly(how mixing, dst, src []byte, size int) bool {
	if !quick || size < 2*vectorBytes {
		return false
	}
	if len(dst) > 0 {
		mixShards(how, dst, src[:len(dst)], size/2, &nibbleTables[c.u], &nibbleTables[c.towerV], &nibbleTables[c.v], &nibbleTables[c.u^c.v])
	}
	return true
}

// mixShards takes whole shards, and the matrix of a factor row by row.
//
//go:noescape
func mixShards(how mixing, dst, src []byte, half int, a, b, c, d *nibbleProducts)
