//go:build linux

package netem

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// A frame is what a device reads or writes: a virtio_net_hdr, then an IP packet. With
// segmentation offload the packet may be a burst: one TCP header before the payload of
// many packets. Checksums are offloaded too, and the kernel doesn't check those that a
// frame marks as still to be made, so only the IP header's is ever computed here.
type frame []byte

const (
	// Offsets in a virtio_net_hdr, and its size.
	gsoType    = 1
	gsoSize    = 4
	offloadLen = 10

	maxFrame = offloadLen + 1<<16
	minIP    = 20
	minTCP   = 20

	tcpFlags = 13 // offset in the TCP header
	tcpFIN   = 0x01
	tcpSYN   = 0x02
	tcpPSH   = 0x08
	tcpACK   = 0x10
)

func (f frame) ip() []byte              { return f[offloadLen:] }
func (f frame) ipLen() int              { return int(f.ip()[0]&15) * 4 }
func (f frame) tcp() []byte             { return f.ip()[f.ipLen():] }
func (f frame) isIPv4() bool            { return len(f) >= offloadLen+minIP && f.ip()[0]>>4 == 4 }
func (f frame) destination() netip.Addr { return netip.AddrFrom4([4]byte(f.ip()[16:])) }
func (f frame) clone() frame            { return slices.Clone(f) }
func (f frame) size() int               { return len(f) - offloadLen }

func (f frame) opensConnection() bool {
	return f.ip()[9] == unix.IPPROTO_TCP && f.size() >= f.ipLen()+minTCP && f.tcp()[tcpFlags]&(tcpSYN|tcpACK) == tcpSYN
}

// split calls send with a new frame for each packet that a network card would make of f.
func (f frame) split(send func(frame)) {
	if f[gsoType] == unix.VIRTIO_NET_HDR_GSO_NONE {
		send(f.clone())
		return
	}
	headers := offloadLen + f.ipLen() + int(f.tcp()[12]>>4)*4
	seq := binary.BigEndian.Uint32(f.tcp()[4:])
	left := len(f) - headers
	for payload := range slices.Chunk(f[headers:], int(binary.NativeEndian.Uint16(f[gsoSize:]))) {
		p := slices.Concat(f[:headers], payload)
		p[gsoType] = unix.VIRTIO_NET_HDR_GSO_NONE
		binary.BigEndian.PutUint32(p.tcp()[4:], seq)
		seq += uint32(len(payload))
		if left -= len(payload); left > 0 {
			p.tcp()[tcpFlags] &^= tcpFIN | tcpPSH
		}
		p.sealIP()
		send(p)
	}
}

// sealIP sets the length and the checksum in the IP header.
func (f frame) sealIP() {
	header := f.ip()[:f.ipLen()]
	binary.BigEndian.PutUint16(header[2:], uint16(f.size()))
	header[10], header[11] = 0, 0
	var sum uint32
	for i := 0; i < len(header); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[i:]))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum+sum>>16))
}
