package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"tidewater/internal/front/account"
)

// Every account of a machine can connect on loopback. So without a token, only the one that runs the peer is served.

// accountKey holds a function that says why a connection's account is refused, or "".
type accountKey struct{}

// ConnContext is for the [http.Server] of a Handler, so that it looks up the account of each connection only once.
func ConnContext(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, accountKey{}, sync.OnceValue(func() string {
		return accountRefusal(ctx, c.RemoteAddr().String(), c.LocalAddr().String())
	}))
}

// foreignAccount says why the account that has sent a request is refused, or "".
func (s *server) foreignAccount(r *http.Request) string {
	server, overNetwork := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if s.Token != "" || !overNetwork {
		return ""
	}
	if refusal, ok := r.Context().Value(accountKey{}).(func() string); ok {
		return refusal()
	}
	return accountRefusal(r.Context(), r.RemoteAddr, server.String())
}

func accountRefusal(ctx context.Context, client, server string) string {
	const rule = "without a token, only the account that runs this peer may use it; " +
		"start serve with --api-token-file FILE, and give that token"
	from, _ := netip.ParseAddrPort(client) // the zero address is nobody's
	to, _ := netip.ParseAddrPort(server)
	switch own, err := account.IsOwn(ctx, from, to); {
	case own:
		return ""
	case err != nil:
		return fmt.Sprintf("can't tell whose this connection is (%v): %s", err, rule)
	}
	return rule
}
