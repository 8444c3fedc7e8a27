package transport

import (
	"sync"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/tcpsocket"
)

// blockingDriver moves the bytes of a connection with a goroutine for each direction.
type blockingDriver struct {
	session      *session
	notification chan struct{}
	// mutex guards the writer's fields of session, and ciphertext.
	mutex sync.Mutex
	// ciphertext is what the socket did not accept from writeDirectly.
	ciphertext []byte
}

// runBlocking serves a session until its connection fails.
func runBlocking(s *session) error {
	d := &blockingDriver{session: s, notification: make(chan struct{}, 1)}
	s.connection.attachWriter(d)
	go func() { s.connection.fail(s.handleFrames()) }()
	go func() {
		for {
			select {
			case <-d.notification:
			case <-s.connection.failed:
				return
			}
			if err := d.writeQueued(); err != nil {
				s.connection.fail(err)
			}
		}
	}()
	return s.connection.waitForFailure()
}

func (d *blockingDriver) scheduleWrite() { syncutil.Notify(d.notification) }

func (d *blockingDriver) writeDirectly() {
	tcp, isNonBlocking := d.session.socket.Conn.(tcpsocket.NonBlockingWriter)
	if !isNonBlocking || !d.mutex.TryLock() {
		d.scheduleWrite()
		return
	}
	defer d.mutex.Unlock()
	if len(d.ciphertext) == 0 {
		records, err := d.session.encryptNext()
		if err != nil {
			go d.session.connection.fail(err)
		} else if len(records) > 0 {
			if d.ciphertext = records[tcp.WritePrefix(records):]; len(d.ciphertext) == 0 {
				d.releaseCiphertext()
			}
		}
	}
	if len(d.ciphertext)+d.session.batch.length > 0 {
		d.scheduleWrite()
	}
}

// writeQueued blocks until the queue is empty.
func (d *blockingDriver) writeQueued() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for {
		if len(d.ciphertext) == 0 {
			if d.ciphertext, err = d.session.encryptNext(); err != nil || len(d.ciphertext) == 0 {
				return err
			}
		}
		if _, err := d.session.socket.Conn.Write(d.ciphertext); err != nil {
			return err
		}
		d.releaseCiphertext()
	}
}

func (d *blockingDriver) releaseCiphertext() {
	d.ciphertext = nil
	d.session.socket.releaseMerged()
}
