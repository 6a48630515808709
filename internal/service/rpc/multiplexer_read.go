package rpc

import (
	"errors"
	"net/http"
	"strconv"

	"golang.org/x/net/http2"
)

var errFlooded = errors.New("the server sends more than was asked for")

// read hands out the answers, until the connection ends.
func (m *multiplexer) read(in *http2.Framer) {
	for received := uint32(0); ; {
		frame, err := in.ReadFrame()
		if err != nil {
			m.fail(err)
			return
		}
		m.mu.Lock()
		if frame.Header().Type == http2.FrameData {
			if received += frame.Header().Length; received > connectionWindow/2 {
				_ = m.out.WriteWindowUpdate(0, received)
				received = 0
			}
		}
		m.heard++
		err = m.take(frame)
		unsent := m.unsent.Len()
		m.mu.Unlock()
		if unsent > mostCalls*2*maxFrame { // it asks for acknowledgements, and reads none
			err = errFlooded
		}
		if err != nil {
			m.fail(err)
			return
		}
		if unsent > 0 {
			m.queued.Signal()
		}
	}
}

// take handles a frame. The caller has the lock.
func (m *multiplexer) take(frame http2.Frame) error {
	id := frame.Header().StreamID
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		if s := m.streams[id]; s != nil && s.status < http.StatusOK { // or else these are trailers
			s.status, _ = strconv.Atoi(f.PseudoValue("status"))
			for _, field := range f.RegularFields() {
				s.readHeader([]byte(field.Name), []byte(field.Value))
			}
		}
		if f.StreamEnded() {
			m.finish(id, nil)
		}
	case *http2.DataFrame:
		if s := m.streams[id]; s != nil {
			if s.body = append(s.body, f.Data()...); len(s.body) > maxSharedAnswer {
				return errFlooded
			}
		}
		if f.StreamEnded() {
			m.finish(id, nil)
		}
	case *http2.RSTStreamFrame:
		if f.ErrCode == http2.ErrCodeRefusedStream { // which promises that nothing was done (RFC 9113, 8.7)
			m.finish(id, errNoSharing)
		} else {
			m.finish(id, http2.StreamError{StreamID: id, Code: f.ErrCode})
		}
	case *http2.GoAwayFrame:
		m.turnBack(f.LastStreamID)
	case *http2.WindowUpdateFrame:
		if id == 0 {
			m.window += int64(f.Increment)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			return m.out.WritePing(true, f.Data)
		}
	case *http2.SettingsFrame:
		return m.takeSettings(f)
	}
	return nil
}

func (m *multiplexer) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	if window, ok := f.Value(http2.SettingInitialWindowSize); ok {
		m.streamWindow = int64(window)
	}
	if most, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
		m.maxStreams = int64(most)
	}
	if _, ok := f.Value(http2.SettingHeaderTableSize); ok {
		m.resized = true
	}
	return m.out.WriteSettingsAck()
}
