package link

import (
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

func withFD(c *net.TCPConn, f func(fd int) error) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return nil // nothing left to tune
	}
	return err
}

func useBBR(c *net.TCPConn) error {
	return withFD(c, func(fd int) error {
		if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
			return fmt.Errorf("%w: load tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control", err)
		}
		return nil
	})
}

func setUnsentLimit(c *net.TCPConn, bytes int) {
	withFD(c, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// bytesArrived counts what the kernel has received, read or not. It is 0 if unknown.
func bytesArrived(c *net.TCPConn) (arrived uint64) {
	withFD(c, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			arrived = info.Bytes_received
		}
		return err
	})
	return arrived
}

// betterSendBuffer returns a size to ask for if the system allows more on
// request than it would reach by itself, else 0. The usual automatic limit,
// 4 MiB, is half of what 200 Mbit/s needs at 300 ms.
func betterSendBuffer() int {
	var onRequest, least, initial, automatic int
	core, _ := os.ReadFile("/proc/sys/net/core/wmem_max")
	tcp, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_wmem")
	if _, err := fmt.Sscan(string(core)+" "+string(tcp), &onRequest, &least, &initial, &automatic); err != nil {
		return 0
	}
	// The kernel doubles what is asked for.
	if ask := min(onRequest, streamWindow); 2*ask > automatic {
		return ask
	}
	return 0
}
