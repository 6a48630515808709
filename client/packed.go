package client

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"meridian.example/meridian/api"
	"meridian.example/meridian/internal/base/entry"
)

var decompressor = sync.OnceValue(func() *zstd.Decoder {
	const largestPage = api.MaxPackedPage * (entry.CanonicalHeader + entry.MaxExtraBytes + entry.MaxMemoBytes)
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(largestPage)) // the options are valid
	return decoder
})

// Decompress gives the packed entries of a page of history that was asked for with Zstd.
func Decompress(page *api.HistoryPage) ([]byte, error) {
	packed, err := decompressor().DecodeAll(page.Packed, nil)
	if err != nil {
		return nil, fmt.Errorf("client: decompress the history up to position %d: %w", page.LastPosition, err)
	}
	return packed, nil
}
