// Package tcpsocket dials, reads and writes TCP connections, and limits the number of accepted ones.
package tcpsocket
