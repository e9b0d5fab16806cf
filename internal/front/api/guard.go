package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"io"
	"mime"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// A user's browser can reach loopback, and runs other sites' scripts. Those
// have three ways in, each closed here:
//
//   - Send a request without reading the answer. Browsers label it (Origin,
//     Sec-Fetch-Site), and won't give it a JSON content type without asking
//     first. We check the labels, demand the type, and never say yes.
//   - Point their own DNS name at 127.0.0.1, and so become our origin. The Host
//     header still carries their name.
//   - Frame our page and steer the user's clicks. The page forbids framing.

// checkHost stops DNS rebinding. With a token there is no need, as the browser
// keeps that under the real name, and the server may go by any name.
func (s *server) checkHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'")
		h.Set("Cache-Control", "no-cache")
		if s.Token == "" && !isLoopback(r.Host) {
			refuse(w, http.StatusForbidden, "forbidden", "without a token this server answers only as localhost or 127.0.0.1")
			return
		}
		next.ServeHTTP(w, r)
	})
}

func isLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}

// atlasHeader binds a client to one atlas, as another may come to be served at the same address.
const atlasHeader = "Tidewater-Atlas"

// guard admits requests for data.
func (s *server) guard(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch kind, stranger := contentType(r), s.foreignAccount(r); {
		case origins.Check(r) != nil || foreignRead(r):
			refuse(w, http.StatusForbidden, "forbidden", "requests from other web sites are refused")
		case stranger != "":
			w.Header().Set("Connection", "close")
			refuse(w, http.StatusForbidden, "forbidden", stranger)
		case !s.authorized(r):
			// A Basic challenge suits GIS programs, but would make a browser
			// put its own dialog in front of the page's.
			if strings.HasPrefix(r.URL.Path, "/ogc") {
				w.Header().Set("WWW-Authenticate", `Basic realm="Tidewater"`)
			} else {
				w.Header().Set("WWW-Authenticate", "Bearer")
			}
			refuse(w, http.StatusUnauthorized, "unauthorized", "send the API token as 'Authorization: Bearer TOKEN', or as the password of any user")
		case r.Method == http.MethodPost && kind != "application/json" && kind != ndjsonType && (kind != fileType || !strings.HasSuffix(r.URL.Path, "/import") && r.URL.Path != syncFilePath):
			refuse(w, http.StatusUnsupportedMediaType, "bad_input", "send 'Content-Type: application/json'")
		case r.Header.Get(atlasHeader) != "" && r.Header.Get(atlasHeader) != s.Atlas:
			refuse(w, http.StatusPreconditionFailed, "other_atlas",
				"another atlas is served at this address, so nothing was read or saved; serve the first one here again to go on")
		case s.Reader && r.Method == http.MethodPost && slices.Contains([]string{"/api/commit", "/api/resolve", "/api/revert"}, r.URL.Path):
			_, _ = io.CopyN(io.Discard, r.Body, maxBody) // or a client that is still sending gets a reset, and no answer
			refuse(w, http.StatusBadRequest, "bad_input", "this peer is a reader, and can't write")
		default:
			w.Header().Set(atlasHeader, s.Atlas)
			next.ServeHTTP(w, r)
		}
	})
}

// foreignRead spots another site's GET. It couldn't see the answer, but a query
// can spend a boat's satellite link. A link that the user clicked is let through.
func foreignRead(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return (site == "cross-site" || site == "same-site") && r.Header.Get("Sec-Fetch-User") != "?1"
}

func (s *server) authorized(r *http.Request) bool {
	if s.Token == "" {
		return true
	}
	_, given, ok := r.BasicAuth()
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); !ok && strings.EqualFold(scheme, "Bearer") {
		given = token
	}
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(s.Token)) // hides the length too
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

func contentType(r *http.Request) string {
	kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	return kind
}
