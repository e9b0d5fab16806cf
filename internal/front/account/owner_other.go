//go:build !linux

package account

import "net/netip"

func socketOwner(_, _ netip.AddrPort) (uid int, found bool) { return 0, false }
