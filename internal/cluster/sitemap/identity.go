package sitemap

import "github.com/cockroachdb/pebble/v2"

// CheckStoredIdentity returns an error only if db is readable and names another identity than expected.
func CheckStoredIdentity(db *pebble.DB, expected *Identity) error {
	stored := new(CacheRecord)
	if isFound, err := readMessage(db, cacheKey, stored); isFound && err == nil {
		return checkIdentity(stored.Identity, expected)
	}
	return nil
}
