// Package syncutil has small synchronization helpers.
package syncutil

// Notify does not block. Notifications that the receiver has not taken yet count as one.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
