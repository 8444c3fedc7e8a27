// Package variant selects experimental designs by the environment variable VARIANT.
package variant

import (
	"os"
	"slices"
	"strings"
)

// IsSelected reports whether the comma-separated VARIANT contains name.
func IsSelected(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("VARIANT"), ","), name)
}
