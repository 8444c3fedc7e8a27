package envelope

import "slices"

// Omission is what State needs of the text that the outline of a step lacks.
type Omission struct {
	// RequestBytes is the difference between the sizes of the request and of its outline.
	RequestBytes int
	// EmailTerm is that of a reassignment.
	EmailTerm Term
}

// BuildOutline returns an action's step in a size that does not depend on its text. It shares memory with s.
func (s *Step) BuildOutline() (*Step, Omission) {
	request := s.Request.StripText()
	request.PartyId, request.RequestId, request.Fingerprint = s.Request.PartyId, s.Request.RequestId, s.Request.Fingerprint
	outline := &Step{Request: request, Version: s.Version, TimeUnixMicro: s.TimeUnixMicro, Site: s.Site, PreviousHash: s.PreviousHash, Hash: s.Hash, Status: s.Status}
	return outline, Omission{s.Request.SizeVT() - request.SizeVT(), getEmailTerm(s.Request.Email)}
}

// ApplyOmission follows ApplyStep of outline. The two together have the effect of the complete step.
func (s *State) ApplyOmission(outline *Step, omission Omission) {
	s.requestBytes += omission.RequestBytes
	if request := outline.Request; request.Type == StepType_STEP_TYPE_REASSIGN {
		s.routing.parties = slices.Clone(s.routing.parties)
		s.routing.parties[s.FindParty(request.PartyId)].emailTerm = omission.EmailTerm
	}
}
