//go:build race

package datadir

// The race detector makes the check of an image about 20 times slower.
func init() { crashInterval *= 10 }
