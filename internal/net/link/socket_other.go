//go:build !linux

package link

import (
	"errors"
	"net"
	"time"
)

// Only Linux lets a program choose these; elsewhere the system's defaults apply.

func useBBR(*net.TCPConn) error { return errors.New("only Linux offers it per socket") }

func setUnsentLimit(*net.TCPConn, int) {}

func delayAcks(*net.TCPConn) {}

func bytesArrived(*net.TCPConn) uint64 { return 0 }

func betterSendBuffer() int { return 0 }

func cruising(*net.TCPConn) (now cruise, ok bool) { return cruise{}, false }

func restartBBR(*net.TCPConn) {}

func restartIfDrained(*net.TCPConn) bool { return true }

func bytesAcked(*net.TCPConn) (acked int64, known bool) { return 0, false }

func bytesSent(*net.TCPConn) (sent, resent int64) { return 0, 0 }

func socketLoad(*net.TCPConn) (payload, packets load) { return load{}, load{} }

func leastRTT(*net.TCPConn) time.Duration { return 0 }
