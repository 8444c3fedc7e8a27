package ids

// Check identifies the write for which the bytes of files are read. All attempts of one write have the same value.
type Check uint64

const (
	// AnonymousCheck belongs to no write. For a large file it may rely on any recent check.
	AnonymousCheck Check = iota
	// SpeculativeCheck precedes the check of a write. It relies on no earlier one, and skips the files of over 1 MiB.
	SpeculativeCheck
)
