//go:build !amd64 || purego

package block

func (*columnDecoder) roundsQuickly(*bitReader, []byte, *[maxWays]transition) int { return 0 }

func (*bitReader) numbersQuickly(*[Size]uint64, []byte, *spanTable) int { return 0 }
