package anchor

import (
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// Identity holds the properties of an open file that a reboot or a restore changes.
type Identity struct {
	BootHash, Inode uint64
	ChangeTime      time.Time
}

// Identifier returns the Identity of file, or the zero value if it is unknown.
type Identifier func(file vfs.File) Identity

// ReadSystemIdentity is the Identifier for the files of vfs.Default.
func ReadSystemIdentity(file vfs.File) Identity {
	var status unix.Stat_t
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil || unix.Fstat(int(file.Fd()), &status) != nil {
		return Identity{}
	}
	return Identity{BootHash: xxh3.Hash(bootID), Inode: status.Ino, ChangeTime: time.Unix(status.Ctim.Unix())}
}
