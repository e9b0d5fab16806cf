package account

import (
	"net"
	"runtime"
	"testing"
)

func TestIsOwn(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "[::1]"} {
		t.Run(host, func(t *testing.T) {
			l, err := net.Listen("tcp", host+":0")
			if err != nil {
				t.Skip(err)
			}
			defer l.Close()
			c, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			client, server := c.LocalAddr().(*net.TCPAddr).AddrPort(), l.Addr().(*net.TCPAddr).AddrPort()
			for _, open := range []bool{true, false} {
				if own, err := IsOwn(t.Context(), client, server); own != open || err != nil {
					t.Errorf("open is %v, and own is %v, %v", open, own, err)
				}
				if own, err := ownProcessHas(t.Context(), plain(client), plain(server)); own != open || err != nil {
					t.Errorf("open is %v, and the search of processes gives %v, %v", open, own, err)
				}
				if _, found := socketOwner(plain(client), plain(server)); runtime.GOOS == "linux" && found && !open {
					t.Error("a closed socket has an owner")
				}
				c.Close()
			}
		})
	}
}
