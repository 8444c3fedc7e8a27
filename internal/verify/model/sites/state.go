package sites

const (
	maxLogLength = 31
	// reservedLogLength is the capacity kept for the Detach and Resync entries that convergence needs.
	reservedLogLength = 4
	maxEnvelopeCount  = 4
)

type entryKind uint8

const (
	entryGap          entryKind = iota // a position that Reseed passed over
	entryStep                          // argument: version; version 1 is Create, terminalVersion+1 is Purge
	entryDetach                        // argument: detach number
	entryResync                        // argument: detach number
	entryTakeover                      // argument: mirror position p
	entryTransferOwn                   // no argument
	entryTransferBack                  // no argument
)

type entryFlags uint8

const (
	flagFinal        entryFlags = 1 << iota // final at the site that appended the entry
	flagVoided                              // voided by the site that appended the entry
	flagSkipped                             // skipped by the peer
	flagKeyed                               // carries the idempotency key of the retried action
	flagWithdrawable                        // a Create that an attached site appended
	flagWithdrawn                           // voided by the tie-break
	flagChecked                             // a Detach that keeps its Creates because of an answer of the witness
)

type entry struct {
	kind     entryKind
	envelope uint8
	argument uint8
	flags    entryFlags
}

func (e entry) hasFlag(flags entryFlags) bool { return e.flags&flags != 0 }

type grantKind uint8

const (
	grantNone grantKind = iota
	grantSolo
	grantTakeover
)

// envelope is one site's copy. Envelope index i has origin i%2 and create key i/2.
type envelope struct {
	birth            uint8
	version          uint8 // includes tentative steps; 0 if the site does not know the envelope
	actionKeyVersion uint8 // version of the step that the action key maps to; 0 if none
	createKeyIndexed bool
}

// site is the state of one Raft group. Its mirror is the peer's log up to mirrorPosition.
type site struct {
	log               [maxLogLength + 1]entry // positions start at 1
	logLength         uint8
	confirmedPosition uint8
	detachNumber      uint8
	detachPosition    uint8 // position of the open Detach; 0 while attached
	privatePosition   uint8 // detachPosition, or less after a partial grant
	excludedEnvelopes uint8 // one bit for each envelope that the partial grant does not cover
	keptPosition      uint8 // position of the latest Detach; 0 if a Takeover forced it
	grant             grantKind
	oldestLeaseNumber uint8 // leases issued under a lower detach number have expired
	mirrorPosition    uint8
	closed            uint8
	mirrorOpen        bool
	skipping          bool
	watermark         [2]uint8
	envelopes         [maxEnvelopeCount]envelope
	expressPositions  [maxEnvelopeCount]uint8 // position in the peer's log of each express copy; 0 if none
	lost              bool
	// mayAbandonCreates is set from a Detach until the leader reveals whether it keeps its Creates.
	mayAbandonCreates   bool
	hasAbandonedCreates bool // applies to the open Detach
}

func (s *site) isDetached() bool { return s.detachPosition != 0 }

func (s *site) haveLeasesExpired() bool { return s.oldestLeaseNumber == s.detachNumber }

func (s *site) appendEntry(e entry) {
	s.logLength++
	s.log[s.logLength] = e
}

// findTakeoverPosition returns the position of the latest Takeover(p) with p < limit, or 0.
func (s *site) findTakeoverPosition(limit uint8) uint8 {
	for position := s.logLength; position > 0; position-- {
		if e := s.log[position]; e.kind == entryTakeover && e.argument < limit {
			return position
		}
	}
	return 0
}

// findDetachPosition returns the position of the first Detach after start, or 0.
func (s *site) findDetachPosition(start uint8) uint8 {
	for position := start + 1; position <= s.logLength; position++ {
		if s.log[position].kind == entryDetach {
			return position
		}
	}
	return 0
}

// witnessDisk is the disk of the witness's latest start. Bit i of the first four values drops the grants of site i.
type witnessDisk uint8

const (
	diskCurrent witnessDisk = 0
	diskEmpty   witnessDisk = 4
)

type witness struct {
	granted        [2]uint8
	takeover       [2]uint8
	barred         [2]uint8 // by the site that takes over: the highest detach number of its peer that gets no grant
	awaitingReport [2]bool
	// The remaining fields are zero once both sites have reported.
	reportedNumbers [2]uint8
	reportedBarred  [2]uint8 // 0 if the site has reported no Takeover
	disk            witnessDisk
	isDiskConfirmed bool
}

func (w *witness) isRecovering() bool { return w.awaitingReport[0] || w.awaitingReport[1] }

// roundTripRead is a read whose round trip the peer has answered.
type roundTripRead struct {
	active           bool
	site             uint8
	envelope         uint8
	minimumVersion   uint8 // the highest final version when the peer answered
	takeoverPosition uint8
}

// budget counts the bounded events.
type budget struct {
	creates, steps, detaches, takeovers, transfers, witnessRestarts, siteLosses uint8
}

type state struct {
	sites   [2]site
	witness witness
	// grantReplies holds the highest number that the witness has sent, by site and grantKind.
	// A reply stays deliverable forever, also after the witness loses its disk.
	grantReplies [2][3]uint8
	// staleEntryPosition is the position of an in-flight entry of a lost group (reseed-keeps-position only).
	staleEntryPosition [2]uint8
	read               roundTripRead
	remaining          budget
	versionMismatch    bool // a site ingested a step that does not follow its copy of the envelope
	duplicateCreate    bool // a site appended a Create while it held an envelope with the same key
	expressCopyDropped bool // Reseed dropped a step that an express copy made two_site
	finalEntryDropped  bool // Reseed dropped a final entry of a group that was not lost
}

// isAppliedAtPeer reports whether the peer of siteIndex has ingested position without skipping it.
func (st *state) isAppliedAtPeer(siteIndex, position uint8) bool {
	return position <= st.sites[1-siteIndex].mirrorPosition && !st.sites[siteIndex].log[position].hasFlag(flagSkipped)
}
