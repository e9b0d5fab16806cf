package link

import (
	"context"
	"net"
	"net/http"
	"sync"
)

const (
	// StreamWindow fills 200 Mbit/s at 300 ms. It is also the most that a
	// stream which nobody reads can hold in its receiver's memory.
	StreamWindow = 8 << 20
	// Connection windows are many stream windows, so that blocked streams
	// don't starve the rest.
	stationConnWindow = 1 << 30
	otherConnWindow   = 16 * StreamWindow

	// frameSize is the least that HTTP/2 allows. Every connection keeps buffers
	// of this size, and a small request waits for one frame of each busy stream.
	frameSize  = 16 << 10
	maxStreams = 4096
	maxHeaders = 8 << 10
)

func http2Config(connWindow int) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:          maxStreams,
		StrictMaxConcurrentRequests:   true,
		MaxReadFrameSize:              frameSize,
		MaxReceiveBufferPerConnection: connWindow,
		MaxReceiveBufferPerStream:     StreamWindow,
	}
}

// onlyHTTP2 is "unencrypted" because net/http is handed connections that are
// already authenticated, and never sees their TLS.
func onlyHTTP2() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	return &p
}

// connKey is the context key under which a *conn passes through net/http.
type connKey struct{}

func newTransport() *http.Transport {
	return &http.Transport{
		Protocols:              onlyHTTP2(),
		HTTP2:                  http2Config(stationConnWindow),
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxHeaders,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return ctx.Value(connKey{}).(*conn), nil
		},
	}
}

// startClient makes this node the caller on c. It waits for no round trip.
func (n *Node) startClient(c *conn) (err error) {
	c.out.limit, c.out.position.skip = clientWriteBehind, prefaceSize
	c.client, err = n.transport.NewClientConn(context.WithValue(n.ctx, connKey{}, c), "http", "peer:0")
	if err != nil {
		c.fail(err)
		return lost(c.peer, context.Cause(c.ctx))
	}
	return nil
}

// A server is an HTTP/2 server that is handed its connections. It is its own net.Listener.
type server struct {
	http  http.Server
	start sync.Once
	conns chan *conn
	done  <-chan struct{}
}

func (n *Node) newServer(connWindow int) *server {
	return &server{conns: make(chan *conn), done: n.ctx.Done(), http: http.Server{
		Handler:        http.HandlerFunc(n.serveRequest),
		Protocols:      onlyHTTP2(),
		HTTP2:          http2Config(connWindow),
		MaxHeaderBytes: maxHeaders,
		ErrorLog:       n.debugLog(),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
	}}
}

func (s *server) serve(c *conn) {
	s.start.Do(func() { go s.http.Serve(s) })
	select {
	case s.conns <- c:
	case <-s.done:
	}
}

func (s *server) Accept() (net.Conn, error) {
	select {
	case c := <-s.conns:
		return c, nil
	case <-s.done:
		return nil, net.ErrClosed
	}
}

func (s *server) Close() error   { return nil }
func (s *server) Addr() net.Addr { return innerAddr{} }

// innerAddr is the address of what has none on the network.
type innerAddr struct{}

func (innerAddr) Network() string { return "link" }
func (innerAddr) String() string  { return "link" }
