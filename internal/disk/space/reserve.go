// Package space defines how much of a node's file system is kept free.
package space

// The reserve is the space that uploads leave free for the node's databases: a twentieth of the file system, up to MaxReserveBytes.
const (
	MaxReserveBytes = 1 << 30
	ReserveDivisor  = 20
)

// GetReserveBytes returns the reserve of a file system of totalBytes.
func GetReserveBytes(totalBytes uint64) uint64 {
	return min(MaxReserveBytes, totalBytes/ReserveDivisor)
}
