// Package wakeup signals a goroutine that waits on a channel of capacity 1.
package wakeup

// Notify does not block. Notifications that the receiver has not taken yet count as one.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
