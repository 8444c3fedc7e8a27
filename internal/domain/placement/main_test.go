package placement

import (
	"flag"
	"os"
	"testing"
)

// TestMain fixes the seed of the property tests. RAPID_SEED or -rapid.seed selects another.
func TestMain(m *testing.M) {
	if os.Getenv("RAPID_SEED") == "" {
		if err := flag.Set("rapid.seed", "1"); err != nil {
			panic(err)
		}
	}
	m.Run()
}
