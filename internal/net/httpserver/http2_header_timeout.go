package httpserver

import (
	"crypto/tls"
	"net"
	"time"
)

// The framing of RFC 9113.
const (
	prefaceLength, frameHeaderLength        = 24, 9
	headersFrameType, continuationFrameType = 0x1, 0x9
	endHeadersFlag                          = 0x4
)

// http2Connection closes itself if a header block stays incomplete. net/http applies ReadHeaderTimeout only to HTTP/1, and
// its pings would also end idle clients and slow readers.
type http2Connection struct {
	net.Conn
	secured       *tls.Conn
	headerTimeout time.Duration
	// timer runs until the first frame is complete, and during a header block. Otherwise it is nil.
	timer *time.Timer
	// frameHeader is the received part of the current frame's header, and skipLength the rest of the preface or of a payload.
	frameHeader []byte
	skipLength  int
}

func newHTTP2Connection(secured *tls.Conn, headerTimeout time.Duration) *http2Connection {
	c := &http2Connection{Conn: secured, secured: secured, headerTimeout: headerTimeout, skipLength: prefaceLength}
	c.startTimer()
	return c
}

func (c *http2Connection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.observeFrames(buffer[:length])
	return length, err
}

func (c *http2Connection) observeFrames(data []byte) {
	for len(data) > 0 {
		if c.skipLength > 0 {
			length := min(c.skipLength, len(data))
			c.skipLength, data = c.skipLength-length, data[length:]
		} else {
			length := min(frameHeaderLength-len(c.frameHeader), len(data))
			if c.frameHeader, data = append(c.frameHeader, data[:length]...), data[length:]; len(c.frameHeader) == frameHeaderLength {
				c.skipLength = int(c.frameHeader[0])<<16 | int(c.frameHeader[1])<<8 | int(c.frameHeader[2])
			}
		}
		if len(c.frameHeader) == frameHeaderLength && c.skipLength == 0 {
			c.finishFrame()
		}
	}
	if len(c.frameHeader) > 3 && c.frameHeader[3] == headersFrameType {
		c.startTimer()
	}
}

func (c *http2Connection) finishFrame() {
	frameType, flags := c.frameHeader[3], c.frameHeader[4]
	switch c.frameHeader = c.frameHeader[:0]; {
	case (frameType == headersFrameType || frameType == continuationFrameType) && flags&endHeadersFlag == 0:
		c.startTimer()
	case c.timer != nil:
		c.timer.Stop()
		c.timer = nil
	}
}

func (c *http2Connection) startTimer() {
	if c.timer == nil {
		c.timer = time.AfterFunc(c.headerTimeout, func() { c.Close() })
	}
}
