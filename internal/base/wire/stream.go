package wire

import (
	"bytes"
	"io"
)

// Stream is an encoding that may be too long for memory. Its bytes are made as they are written.
type Stream struct {
	Len   int
	Write func(io.Writer) error
}

// StreamOf is a Stream of bytes that are at hand.
func StreamOf(data []byte) Stream {
	return Stream{len(data), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}}
}

// Measure makes a Stream of what write writes, which must be the same each time.
func Measure(write func(io.Writer) error) (Stream, error) {
	var length counter
	err := write(&length)
	return Stream{int(length), write}, err
}

type counter int

func (c *counter) Write(data []byte) (int, error) {
	*c += counter(len(data))
	return len(data), nil
}

// Concat joins streams.
func Concat(parts ...Stream) (all Stream) {
	for _, s := range parts {
		all.Len += s.Len
	}
	all.Write = func(w io.Writer) error {
		for _, s := range parts {
			if err := s.Write(w); err != nil {
				return err
			}
		}
		return nil
	}
	return all
}

// WithLength is what Bytes would append for the stream.
func (s Stream) WithLength() Stream { return Concat(StreamOf(Uint(nil, s.Len)), s) }

// Append appends all that write writes.
func Append(dst []byte, write func(io.Writer) error) ([]byte, error) {
	buf := bytes.NewBuffer(dst)
	err := write(buf)
	return buf.Bytes(), err
}
