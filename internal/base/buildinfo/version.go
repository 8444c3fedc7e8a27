// Package buildinfo identifies the build of the program.
package buildinfo

import (
	"fmt"
	"runtime/debug"
)

// releaseNumber is the first section of CHANGELOG.md. scripts/release reads this line.
const releaseNumber = "0.4"

// release is set by scripts/release through the linker.
var release string

// GetVersion returns the version of a release archive, such as 0.4. Any other build adds its commit, as in 0.4+0123abcd.
func GetVersion() string {
	if release != "" {
		return release
	}
	var settings []debug.BuildSetting
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		settings = info.Settings
	}
	return formatSourceVersion(settings)
}

func formatSourceVersion(settings []debug.BuildSetting) string {
	revision, suffix := "source", ""
	for _, setting := range settings {
		switch {
		case setting.Key == "vcs.revision":
			revision = setting.Value
		case setting.Key == "vcs.modified" && setting.Value == "true":
			suffix = ".dirty"
		}
	}
	return fmt.Sprintf("%s+%.8s%s", releaseNumber, revision, suffix)
}
