// Package buildinfo identifies the build of the program.
package buildinfo

import "runtime/debug"

// release is set by scripts/release through the linker.
var release string

// GetVersion returns the release, or else the version that the go command derived from the repository.
func GetVersion() string {
	if release != "" {
		return release
	}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
