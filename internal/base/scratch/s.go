// Package scratch selects the variants of journal/bytes-per-file.md.
package scratch

import (
	"os"
	"strings"
)

func isSet(name string) bool { return strings.Contains(os.Getenv("SERAFIN_VARIANT"), name) }

// The variants.
var (
	NoRecycle, NoIterators, NoExtension, NoWorkers, Direct = isSet("norecycle"), isSet("noiterators"), isSet("noextension"), isSet("noworkers"), isSet("direct")
	SmallRing                                              = isSet("smallring")
)
