package front

import (
	"encoding/binary"
	"io"
	"strconv"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	// MaxFrame must be the server's MaxReadFrameSize.
	MaxFrame = 16 << 10
	// streamField is added to each HTTP/2 request, since net/http doesn't tell a handler which stream it serves.
	streamField, streamHeader = "meridian-stream", "Meridian-Stream"
)

func parseFrameHeader(b []byte) http2.FrameHeader {
	return http2.FrameHeader{
		Length: binary.BigEndian.Uint32(b) >> 8, Type: http2.FrameType(b[3]), Flags: http2.Flags(b[4]),
		StreamID: binary.BigEndian.Uint32(b[5:]) &^ (1 << 31),
	}
}

// inbound is the frame that net/http is reading. It gets start, then payload bytes from the connection, then tag, and then padding bytes.
type inbound struct {
	start, tag       []byte
	payload, padding int
	startSpace       [frameHeaderBytes + 1]byte
	tagSpace         [32]byte
	// opening is the stream whose request headers are arriving.
	opening uint32
}

func (s *streams) read(p []byte) (n int, err error) {
	in := &s.in
	if len(in.start)+in.payload+len(in.tag)+in.padding == 0 {
		if err := s.nextFrame(); err != nil {
			return 0, err
		}
	}
	switch {
	case len(in.start) > 0:
		n = copy(p, in.start)
		in.start = in.start[n:]
	case in.payload > 0:
		n, err = s.conn.Read(p[:min(len(p), in.payload)])
		in.payload -= n
	case len(in.tag) > 0:
		n = copy(p, in.tag)
		in.tag = in.tag[n:]
	default:
		n, err = s.conn.Read(p[:min(len(p), in.padding)])
		in.padding -= n
	}
	return n, err
}

// nextFrame reads a frame's header, and waits until net/http may have the frame. Malformed frames are left for net/http to refuse.
func (s *streams) nextFrame() error {
	in := &s.in
	start := in.startSpace[:frameHeaderBytes]
	if _, err := io.ReadFull(s.conn, start); err != nil {
		return err
	}
	frame := parseFrameHeader(start)
	opens, err := s.admit(frame)
	if err != nil {
		return err
	}
	if in.start, in.payload = start, int(frame.Length); opens {
		in.opening = frame.StreamID
	}
	headers := frame.Type == http2.FrameHeaders
	if in.opening == 0 || !headers && frame.Type != http2.FrameContinuation || !frame.Flags.Has(http2.FlagHeadersEndHeaders) {
		return nil
	}
	tag := appendTag(in.tagSpace[:0], in.opening)
	if in.opening = 0; in.payload+len(tag) > MaxFrame { // such headers are at their limit, and the call is refused
		return nil
	}
	if headers && frame.Flags.Has(http2.FlagHeadersPadded) && in.payload > 0 {
		in.start = in.startSpace[:]
		if _, err := io.ReadFull(s.conn, in.start[frameHeaderBytes:]); err != nil {
			return err
		}
		in.padding = min(int(in.start[frameHeaderBytes]), in.payload-1)
		in.payload -= 1 + in.padding
	}
	in.tag = tag
	binary.BigEndian.PutUint32(start, (frame.Length+uint32(len(tag)))<<8|uint32(frame.Type))
	return nil
}

// appendTag encodes streamField as a literal that is not indexed, which leaves HPACK's table as the caller believes it to be (RFC 7541, 6.2.2).
func appendTag(dst []byte, id uint32) []byte {
	dst = append(append(append(dst, 0, byte(len(streamField))), streamField...), 0)
	value := len(dst)
	dst = strconv.AppendUint(dst, uint64(id), 10)
	dst[value-1] = byte(len(dst) - value)
	return dst
}

// outbound is the frame that net/http is writing: so much of its header as has come, or the payload that is left.
type outbound struct {
	header        [frameHeaderBytes]byte
	have, payload int
}

func (s *streams) write(p []byte) (int, error) {
	out := &s.out
	for rest := p; len(rest) > 0; {
		skipped := min(out.payload, len(rest))
		n := copy(out.header[out.have:], rest[skipped:])
		out.payload, out.have, rest = out.payload-skipped, out.have+n, rest[skipped+n:]
		if out.have == frameHeaderBytes {
			frame := parseFrameHeader(out.header[:])
			out.have, out.payload = 0, int(frame.Length)
			s.sent(frame)
		}
	}
	s.setWriting(true)
	defer s.setWriting(false)
	return s.conn.Write(p)
}
