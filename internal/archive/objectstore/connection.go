package objectstore

import (
	"context"
	"net"
	"time"
)

// progressTimeout ends a request on whose connection no byte has moved. The library limits only the wait for the headers.
const progressTimeout = time.Minute

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func addProgressTimeout(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return timedConnection{connection}, nil
	}
}

// timedConnection extends both deadlines with each call, because the transport awaits the response during an upload.
type timedConnection struct{ net.Conn }

func (c timedConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(progressTimeout)) // It fails only on a closed connection, as the read then does.
	return c.Conn.Read(buffer)
}

func (c timedConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(progressTimeout)) // It fails only on a closed connection, as the write then does.
	return c.Conn.Write(data)
}
