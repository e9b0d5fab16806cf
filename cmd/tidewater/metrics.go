package main

import (
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater"
	"tidewater/internal/front/account"
)

// metricsHandler serves what `serve --metrics` offers.
func metricsHandler(peer *tidewater.Peer) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(peer.Metrics(), promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", forOperator(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", forOperator(pprof.Profile))
	mux.HandleFunc("/debug/pprof/symbol", forOperator(pprof.Symbol))
	mux.HandleFunc("/debug/pprof/trace", forOperator(pprof.Trace))
	return mux
}

// forOperator keeps a profile from strangers. It shows stacks and paths, and takes the processor's time.
func forOperator(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !isFromOperator(r) {
			http.Error(w, "profiles are served only on loopback, to the account that runs this peer", http.StatusForbidden)
			return
		}
		h(w, r)
	}
}

// isFromOperator reports whether this account has sent a request over loopback. Its browser may do so for another site,
// which shows in the Host or in Sec-Fetch-Site.
func isFromOperator(r *http.Request) bool {
	server, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	client, _ := netip.ParseAddrPort(r.RemoteAddr)
	host, _, _ := net.SplitHostPort(r.Host)
	site := r.Header.Get("Sec-Fetch-Site")
	if !client.Addr().IsLoopback() || host != "localhost" && !net.ParseIP(host).IsLoopback() || site == "cross-site" || site == "same-site" {
		return false
	}
	own, _ := account.IsOwn(r.Context(), client, server.AddrPort())
	return own
}
