package httpserver

import (
	"errors"
	"net"
	"os"
	"slices"
	"time"
)

const (
	// toleranceDivisor makes a timeout of 3.8 s up to 30 ms longer, and one of a minute 0.5 s.
	toleranceDivisor = 128
	// maxWriteSize is the amount to which Options.WriteTimeout applies.
	maxWriteSize = 512 << 10
)

// lazyDeadline spares a busy connection the update of a runtime timer for each read and write.
type lazyDeadline struct{ current time.Time }

// updateDeadline reports whether current had to change to lie at earliest or slightly after it.
func (d *lazyDeadline) updateDeadline(earliest time.Time, timeout time.Duration) bool {
	tolerance := timeout / toleranceDivisor
	if excess := d.current.Sub(earliest); excess >= 0 && excess <= tolerance {
		return false
	}
	d.current = earliest.Add(tolerance)
	return true
}

// timedSocket sets a deadline only when it really reads or writes, so buffered input costs none.
type timedSocket struct {
	net.Conn
	readTimeout, writeTimeout time.Duration
	// With isTotal, readTimeout covers all reads from the next one, whose time is readStart.
	isTotal   bool
	readStart time.Time

	readDeadline, writeDeadline lazyDeadline
	arrivals                    arrivalObserver
}

// limitEachRead applies timeout to each of the following reads.
func (s *timedSocket) limitEachRead(timeout time.Duration) { s.readTimeout, s.isTotal = timeout, false }

// limitAllReads applies timeout to the following reads together.
func (s *timedSocket) limitAllReads(timeout time.Duration) {
	s.readTimeout, s.isTotal, s.readStart = timeout, true, time.Time{}
}

func (s *timedSocket) Read(buffer []byte) (int, error) {
	s.applyReadDeadline()
	for {
		byteCount, err := s.Conn.Read(buffer)
		if byteCount > 0 || s.isTotal || !errors.Is(err, os.ErrDeadlineExceeded) {
			return byteCount, err
		}
		extension := s.arrivals.computeExtension(s.readStart, s.readTimeout)
		if extension <= 0 {
			return 0, err
		}
		s.readDeadline.current = time.Now().Add(extension)
		_ = s.SetReadDeadline(s.readDeadline.current) // Read reports a closed connection.
	}
}

func (s *timedSocket) applyReadDeadline() {
	if !s.isTotal || s.readStart.IsZero() {
		s.readStart = time.Now()
	}
	if s.readDeadline.updateDeadline(s.readStart.Add(s.readTimeout), s.readTimeout) {
		_ = s.SetReadDeadline(s.readDeadline.current) // Read reports a closed connection.
	}
}

func (s *timedSocket) writeAll(data []byte) error {
	for chunk := range slices.Chunk(data, maxWriteSize) {
		if s.writeDeadline.updateDeadline(time.Now().Add(s.writeTimeout), s.writeTimeout) {
			_ = s.SetWriteDeadline(s.writeDeadline.current) // Write reports a closed connection.
		}
		if _, err := s.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
