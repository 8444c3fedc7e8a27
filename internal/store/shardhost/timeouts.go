package shardhost

import "time"

const (
	// OperationTimeout leaves time to answer within the API's limit of 4 s.
	OperationTimeout = 3400 * time.Millisecond
	// ReplyMargin lets the leader's own, more specific timeout answer come first.
	ReplyMargin = 300 * time.Millisecond
)
