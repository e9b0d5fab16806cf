// Package account finds out whether a connection on loopback comes from the account that runs this process.
package account

import (
	"context"
	"net/netip"
	"os"
	"slices"

	"github.com/shirou/gopsutil/v4/net"
	"github.com/shirou/gopsutil/v4/process"
)

// IsOwn reports whether the client of a TCP connection within this machine runs under this process's account. Root
// counts too, where the system names a socket's owner, as it can read the folder anyway. A client that has gone doesn't.
func IsOwn(ctx context.Context, client, server netip.AddrPort) (bool, error) {
	client, server = plain(client), plain(server)
	if uid, found := socketOwner(client, server); found {
		return uid == os.Geteuid() || uid == 0, nil
	}
	return ownProcessHas(ctx, client, server)
}

// plain gives an IPv4 address one form, whichever kind of socket has it.
func plain(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

// ownProcessHas searches the processes for the client's socket. That works on every system, but is slow.
func ownProcessHas(ctx context.Context, client, server netip.AddrPort) (bool, error) {
	sockets, err := net.ConnectionsWithContext(ctx, "tcp")
	i := slices.IndexFunc(sockets, func(s net.ConnectionStat) bool {
		return s.Pid != 0 && addrPort(s.Laddr) == client && addrPort(s.Raddr) == server
	})
	if i < 0 {
		return false, err
	}
	theirs := &process.Process{Pid: sockets[i].Pid}
	if uid := os.Geteuid(); uid >= 0 {
		uids, err := theirs.UidsWithContext(ctx)
		return len(uids) > 0 && int(uids[0]) == uid, err
	}
	name, err := theirs.UsernameWithContext(ctx) // Windows has no numbers
	if err != nil {
		return false, err
	}
	own, err := (&process.Process{Pid: int32(os.Getpid())}).UsernameWithContext(ctx)
	return err == nil && name == own, err
}

func addrPort(a net.Addr) netip.AddrPort {
	ip, _ := netip.ParseAddr(a.IP) // the zero address matches no client
	return plain(netip.AddrPortFrom(ip, uint16(a.Port)))
}
