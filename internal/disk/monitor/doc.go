// Package monitor detects stalled disks, and files that are lost while a process has them open.
package monitor
