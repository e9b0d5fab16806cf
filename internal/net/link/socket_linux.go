package link

import (
	"fmt"
	"net"
	"os"
	"time"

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

// delayAcks has the kernel acknowledge every second packet. It lasts until an acknowledgement has waited in vain for data to go with.
func delayAcks(c *net.TCPConn) {
	withFD(c, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// bytesArrived counts what the kernel has received, read or not. It is 0 if unknown.
func bytesArrived(c *net.TCPConn) uint64 { return tcpInfo(c).Bytes_received }

// bytesAcked counts what the other end's kernel has received.
func bytesAcked(c *net.TCPConn) (acked int64, known bool) {
	acked = int64(tcpInfo(c).Bytes_acked)
	return acked, acked > 0
}

// bytesSent counts what the kernel has sent, and how much of that it had sent before. Both are 0 if unknown.
func bytesSent(c *net.TCPConn) (sent, resent int64) {
	info := tcpInfo(c)
	return int64(info.Bytes_sent), int64(info.Bytes_retrans)
}

// leastRTT is 0 if unknown.
func leastRTT(c *net.TCPConn) time.Duration {
	return time.Duration(tcpInfo(c).Min_rtt) * time.Microsecond
}

// socketLoad counts a socket's data, repeats included, and its packets. All are 0 if unknown.
func socketLoad(c *net.TCPConn) (payload, packets load) {
	info := tcpInfo(c)
	return load{int64(info.Bytes_sent), int64(info.Bytes_received)}, load{int64(info.Segs_out), int64(info.Segs_in)}
}

// tcpInfo is all zeros if the system doesn't say.
func tcpInfo(c *net.TCPConn) (info unix.TCPInfo) {
	withFD(c, func(fd int) error {
		got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *got
		}
		return err
	})
	return info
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
	if ask := min(onRequest, StreamWindow); 2*ask > automatic {
		return ask
	}
	return 0
}

// cruising describes a socket that has data waiting and whose BBR has ended its
// start-up. For any other, ok is false.
func cruising(c *net.TCPConn) (now cruise, ok bool) {
	const cruisingGain = 2 << 8 // BBR's window gain in PROBE_BW, in its fixed point
	withFD(c, func(fd int) error {
		bbr, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		if err != nil || bbr.Cwnd_gain != cruisingGain {
			return err
		}
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if ok = err == nil && info.Notsent_bytes > 0; ok {
			now = cruise{
				rate: uint64(bbr.Bw_hi)<<32 | uint64(bbr.Bw_lo), sent: info.Bytes_sent, resent: info.Bytes_retrans,
				rtt: time.Duration(info.Rtt) * time.Microsecond, leastRTT: time.Duration(info.Min_rtt) * time.Microsecond,
			}
		}
		return err
	})
	return now, ok
}

// restartBBR begins a new start-up from the present window, by leaving BBR for an instant.
func restartBBR(c *net.TCPConn) {
	withFD(c, func(fd int) error { return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
	useBBR(c)
}

// restartIfDrained restarts BBR unless data is waiting or under way, or the window is shut to measure the round trip.
// It reports whether there is no reason to try again.
func restartIfDrained(c *net.TCPConn) (drained bool) {
	const probingGain = 1 << 8 // BBR's window gain in PROBE_RTT
	usesBBR := false
	drained = true
	withFD(c, func(fd int) error {
		bbr, err := unix.GetsockoptTCPCCBBRInfo(fd, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		if usesBBR = err == nil && bbr.Cwnd_gain != 0; !usesBBR {
			return err
		}
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		drained = err != nil || info.Notsent_bytes == 0 && info.Unacked <= 2 && bbr.Cwnd_gain != probingGain
		return err
	})
	if usesBBR && drained {
		restartBBR(c)
	}
	return drained
}
