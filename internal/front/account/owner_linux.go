package account

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// These are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7), the last two behind their header.
type (
	socketID struct {
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		Interface             uint32
		Cookie                uint64
	}
	diagRequest struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		ID                              socketID
	}
	diagAnswer struct {
		Header                                  unix.NlMsghdr
		Family, State, Timer, Retransmissions   uint8
		ID                                      socketID
		Expires, Received, Unsent, Owner, Inode uint32
	}
)

// socketOwner asks the kernel who made the TCP socket with these two ends.
func socketOwner(local, remote netip.AddrPort) (uid int, found bool) {
	const anyCookie, anyState = ^uint64(0), ^uint32(0)
	q := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: anyState, ID: socketID{Cookie: anyCookie}}
	q.Header = unix.NlMsghdr{Len: uint32(binary.Size(q)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Is4() {
		q.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(q.ID.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(q.ID.RemotePort[:], remote.Port())
	copy(q.ID.Local[:], local.Addr().AsSlice())
	copy(q.ID.Remote[:], remote.Addr().AsSlice())
	a, err := askKernel(q)
	// A socket that has been closed has no inode, and is said to be root's. For want of any, a listener is described.
	isIt := a.Header.Type == unix.SOCK_DIAG_BY_FAMILY && a.Inode != 0 && a.ID.RemotePort == q.ID.RemotePort
	return int(a.Owner), err == nil && isIt
}

func askKernel(q diagRequest) (a diagAnswer, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return a, err
	}
	defer unix.Close(fd)
	request, err := binary.Append(nil, binary.NativeEndian, q)
	if err != nil {
		return a, err
	}
	if err := unix.Sendto(fd, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return a, err
	}
	answer := make([]byte, 1<<10)
	n, _, err := unix.Recvfrom(fd, answer, unix.MSG_DONTWAIT) // the kernel answers before Sendto returns
	if err == nil {
		_, err = binary.Decode(answer[:n], binary.NativeEndian, &a)
	}
	return a, err
}
