package storeapi

import "serafin.example/store/internal/domain/envelope"

// BulkVoid asks for one part of a pass that voids the open envelopes of a bulk send.
type BulkVoid struct {
	BulkSendID []byte
	// Request has type void. Every envelope gets it as its step.
	Request *envelope.Request
	// Cursor is empty, or a BulkVoidReport.NextCursor of either site.
	Cursor string
	// CheckClient, unless nil, fails if the client no longer waits for the answer.
	CheckClient func() error
}

// BulkVoidReport is the body of POST /v1/bulk-sends/{id}/void. It counts the envelopes since the start of the pass.
type BulkVoidReport struct {
	// VoidedCount includes earlier voids, so a repeat gives the same counts.
	VoidedCount int `json:"voided"`
	// AlreadyTerminalCount counts the envelopes that are completed, declined or expired.
	AlreadyTerminalCount int `json:"already_terminal"`
	// UnavailableCount counts the envelopes that the site lists, but could not void.
	UnavailableCount int `json:"unavailable"`
	// IsComplete means that the pass has ended, its counts omit no envelope, and neither site has an open one.
	IsComplete bool `json:"complete"`
	// NextCursor is URL-safe, and empty at the end of the pass.
	NextCursor string `json:"next_cursor,omitempty"`
}

// GetMaxSharedSize returns the limit for what each of rowCount rows stores of one request: of the shared members of a
// bulk send, or the metadata of its void. What those have above 4 KiB may add up to 64 MiB. rowCount must be positive.
func GetMaxSharedSize(rowCount int) int { return 4<<10 + 64<<20/rowCount }
