package envelope

// formerAddress is an element of an immutable list of the addresses that reassignments have replaced.
type formerAddress struct {
	emailTerm Term
	previous  *formerAddress
}

// GetPartyTerm takes the result of NewEmailTerm. Its own result matches envelopes in which the address belongs to a
// party that is not pending, or was replaced. The two terms together match every envelope that has had the address.
func GetPartyTerm(emailTerm Term) Term {
	// The rows of both terms are then adjacent in the index.
	emailTerm[len(emailTerm)-1] ^= 1
	return emailTerm
}

// AppendPartyTerms appends the results of GetPartyTerm that the envelope matches now, possibly with repetitions.
func (s *State) AppendPartyTerms(terms []Term) []Term {
	for index, party := range s.routing.parties {
		if party.emailTerm != (Term{}) && !s.routing.isPending(index, s.status) {
			terms = append(terms, GetPartyTerm(party.emailTerm))
		}
	}
	for former := s.routing.formerAddresses; former != nil; former = former.previous {
		if former.emailTerm != (Term{}) {
			terms = append(terms, GetPartyTerm(former.emailTerm))
		}
	}
	return terms
}
