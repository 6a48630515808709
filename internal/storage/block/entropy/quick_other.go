//go:build !amd64 || purego

package entropy

func (*ColumnDecoder) roundsQuickly(*Reader, []byte, *[maxWays]transition) int { return 0 }

func (*Reader) numbersQuickly(*[MaxColumn]uint64, []byte, *SpanTable) int { return 0 }
