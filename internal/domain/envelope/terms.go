package envelope

import "crypto/sha256"

// Term is the digest of a value by which envelopes are listed. The zero Term matches every envelope.
// Stored index keys depend on the digests, so their computation must never change.
type Term [16]byte

// The first byte of a digest's input.
const (
	termKindEmail      = 'm'
	termKindBulkSend   = 'b'
	termKindExternalID = 'x'

	// termBufferSize holds a typical value on the stack.
	termBufferSize = 128
)

func computeTerm(input []byte) Term {
	digest := sha256.Sum256(input)
	return Term(digest[:])
}

// NewEmailTerm matches envelopes in which a pending party has the address. It folds ASCII letters only,
// because Unicode's case tables change between releases of Go, and replicas must agree.
func NewEmailTerm(email string) Term {
	input := append(append(make([]byte, 0, termBufferSize), termKindEmail), email...)
	for index, character := range input {
		if character >= 'A' && character <= 'Z' {
			input[index] += 'a' - 'A'
		}
	}
	return computeTerm(input)
}

// NewBulkSendTerm matches the envelopes of the bulk send with the given id, which is its request id.
func NewBulkSendTerm(id []byte) Term {
	return computeTerm(append(append(make([]byte, 0, termBufferSize), termKindBulkSend), id...))
}

// NewExternalIDTerm matches the envelopes that have the external id.
func NewExternalIDTerm(id string) Term {
	return computeTerm(append(append(make([]byte, 0, termBufferSize), termKindExternalID), id...))
}

// AppendTerms appends the terms that the envelope matches now, possibly with repetitions.
func (s *State) AppendTerms(terms []Term) []Term {
	if s.version == 0 {
		return terms
	}
	terms = append(append(terms, Term{}), s.fixedTerms...)
	for index, party := range s.routing.parties {
		if party.emailTerm != (Term{}) && s.routing.isPending(index, s.status) {
			terms = append(terms, party.emailTerm)
		}
	}
	return terms
}

// MayHaveMatched returns false only if no version of the envelope has matched term.
func (s *State) MayHaveMatched(term Term) bool {
	isFound := term == Term{} || s.routing.formerAddresses != nil
	for _, fixed := range s.fixedTerms {
		isFound = isFound || fixed == term
	}
	for _, party := range s.routing.parties {
		isFound = isFound || party.emailTerm == term
	}
	return isFound
}

// listFixedTerms returns the terms of a create request that no later step changes.
func listFixedTerms(create *Request) (terms []Term) {
	if create.ExternalId != "" {
		terms = append(terms, NewExternalIDTerm(create.ExternalId))
	}
	if create.IsBulk {
		terms = append(terms, NewBulkSendTerm(create.RequestId))
	}
	return terms
}

// getEmailTerm returns the zero Term for a party without an address.
func getEmailTerm(email string) Term {
	if email == "" {
		return Term{}
	}
	return NewEmailTerm(email)
}
