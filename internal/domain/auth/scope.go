package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Scopes is a set of permissions of a tenant's token.
type Scopes uint8

// The scopes, in the order of scopeNames.
const (
	ScopeRead Scopes = 1 << iota
	ScopeWrite
	ScopePurge
	ScopeHold
	ScopeImport

	// DefaultScopes are those of an application that sends and signs envelopes.
	DefaultScopes = ScopeRead | ScopeWrite
	// AllScopes has every scope.
	AllScopes = ScopeRead | ScopeWrite | ScopePurge | ScopeHold | ScopeImport
	// implicitScopes are those of a token without a scope claim. A program of cluster version 4 grants them to every token that it accepts.
	implicitScopes = ScopeRead | ScopeWrite | ScopePurge
)

var scopeNames = []string{"read", "write", "purge", "hold", "import"}

// ParseScopes parses a comma-separated list of at least one name.
func ParseScopes(list string) (scopes Scopes, err error) {
	for name := range strings.SplitSeq(list, ",") {
		scope := findScope(strings.TrimSpace(name))
		if scope == 0 {
			return 0, fmt.Errorf("scope %.40q is unknown; expected a comma-separated subset of %s", name, AllScopes)
		}
		scopes |= scope
	}
	return scopes, nil
}

// findScope returns 0 for an unknown name.
func findScope(name string) Scopes {
	if index := slices.Index(scopeNames, name); index >= 0 {
		return 1 << index
	}
	return 0
}

// HasAny reports whether the sets intersect.
func (s Scopes) HasAny(other Scopes) bool { return s&other != 0 }

// ListNames never returns nil.
func (s Scopes) ListNames() []string {
	return slices.DeleteFunc(slices.Clone(scopeNames), func(name string) bool { return !s.HasAny(findScope(name)) })
}

// String returns the format of ParseScopes.
func (s Scopes) String() string { return strings.Join(s.ListNames(), ",") }
