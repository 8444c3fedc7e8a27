package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/logqueue"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/disk/monitor"
	"serafin.example/store/internal/disk/space"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/net/tcpsocket"
)

// Environment is all that a node or the witness uses of its machine once its configuration is loaded. Every field is required.
type Environment struct {
	Network tcpsocket.Network
	// FS holds the data directory and the configuration directory.
	FS vfs.FS
	// IdentifyFile, IsWritable and NewDiskProbe are the operations on FS that vfs.FS lacks.
	IdentifyFile anchor.Identifier
	IsWritable   func(directory string) bool
	NewDiskProbe func(directory string) func() error
	ReadClocks   func() clock.Reading
	ReadCPUTimes func() pacing.CPUTimes
	// OpenObjectStore opens the location of an archive.
	OpenObjectStore func(location, credentialsFile string) (objectstore.Store, error)
	// ExitProcess ends the process with a failure and without cleanup. It does not return.
	ExitProcess func()
}

// NewSystemEnvironment returns the Environment of the operating system.
func NewSystemEnvironment() Environment {
	return Environment{
		Network:         tcpsocket.System,
		FS:              space.InodeAwareFS{FS: vfs.Default},
		IdentifyFile:    anchor.ReadSystemIdentity,
		IsWritable:      func(directory string) bool { return unix.Access(directory, unix.W_OK) == nil },
		NewDiskProbe:    monitor.NewDiskProbe,
		ReadClocks:      clock.ReadClocks,
		ReadCPUTimes:    newCPUTimesReader(countUsableCores()),
		OpenObjectStore: objectstore.Open,
		ExitProcess:     logqueue.ExitProcess,
	}
}
