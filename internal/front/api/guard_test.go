package api

import (
	"encoding/base64"
	"errors"
	"net/http"
	"testing"

	"tidewater"
)

const (
	testToken = "0123456789abcdef"
	putBody   = `{"edits":[{"op":"put","doc":{"occurrenceID":"planted"}}]}`
)

func TestOtherSitesCannotWrite(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 0), Options{})
	s.do(403, "POST", "/api/commit", putBody, "Origin", "https://evil.example")
	s.do(403, "POST", "/api/commit", putBody, "Origin", "null")
	s.do(403, "POST", "/api/commit", putBody, "Sec-Fetch-Site", "same-site") // another port of localhost
	s.do(403, "POST", "/api/commit", putBody, "Sec-Fetch-Site", "cross-site", "Sec-Fetch-User", "?1")
	s.do(415, "POST", "/api/commit", putBody, "Content-Type", "text/plain") // a form, from a browser too old to say whose
	s.do(403, "GET", "/api/query", "", "Sec-Fetch-Site", "cross-site")
	if _, r := s.do(405, "OPTIONS", "/api/commit", "", "Origin", "https://evil.example"); r.Header.Get("Access-Control-Allow-Origin") != "" {
		t.Error("a preflight was allowed")
	}
	for _, rebound := range []string{"evil.example", "127.0.0.1.evil.example:80", "localhost.evil.example"} {
		s.do(403, "POST", "/api/commit", putBody, "Host", rebound, "Origin", "http://"+rebound, "Sec-Fetch-Site", "same-origin")
		s.do(403, "GET", "/api/query", "", "Host", rebound)
	}
	s.do(404, "GET", "/api/record?id=planted", "")

	s.do(200, "POST", "/api/commit", putBody, "Origin", s.URL, "Sec-Fetch-Site", "same-origin")
	s.do(200, "GET", "/api/record?id=planted", "", "Host", "[::1]:80")
}

func TestToken(t *testing.T) {
	t.Parallel()
	s := newSite(t, newStation(t, 0), Options{Token: testToken})
	for _, wrong := range []string{"", "Bearer", "Bearer " + testToken[1:], testToken, "Basic " + testToken} {
		s.do(401, "POST", "/api/commit", putBody, "Authorization", wrong)
		s.do(401, "GET", collectionPath+"/items", "", "Authorization", wrong)
	}
	s.do(404, "GET", "/api/record?id=planted", "", "Authorization", "Bearer "+testToken, "Host", "bridge.boat")
	s.do(200, "GET", "/ogc", "", "Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("anyone:"+testToken)))
	s.do(200, "GET", "/", "") // the page holds no data, and asks for the token
}

func TestListeningBeyondLoopbackNeedsAToken(t *testing.T) {
	for addr, open := range map[string]bool{"127.0.0.1:0": false, "localhost:80": false, "[::1]:0": false, ":0": true, "0.0.0.0:80": true, "[::]:0": true, "192.0.2.1:80": true} {
		if err := (Options{}).CheckAddress(addr); errors.Is(err, tidewater.ErrBadInput) != open {
			t.Errorf("%s without a token: %v", addr, err)
		}
		must(t, Options{Token: testToken}.CheckAddress(addr))
	}
	if (Options{Token: "short"}).CheckAddress(":0") == nil {
		t.Error("a short token was accepted")
	}
}

func TestAnotherAtlasIsRefused(t *testing.T) {
	t.Parallel()
	station := newStation(t, 0)
	s := newSite(t, station, Options{Atlas: station.Atlas()})
	const edits = `{"edits":[{"op":"put","doc":{"occurrenceID":"a"}}]}`
	s.do(http.StatusPreconditionFailed, "POST", "/api/commit", edits, atlasHeader, "another")
	s.do(http.StatusPreconditionFailed, "GET", "/api/query", "", atlasHeader, "another")
	answer, response := s.do(http.StatusOK, "GET", "/api/query", "")
	want(t, answer, "count", "0")
	if got := response.Header.Get(atlasHeader); got != station.Atlas() {
		t.Errorf("the answer names the atlas %q", got)
	}
	s.do(http.StatusOK, "POST", "/api/commit", edits, atlasHeader, station.Atlas())
}

func TestCheckAddress_AFailedLookupIsNoBadInput(t *testing.T) {
	for addr, bad := range map[string]bool{"no..name:1": false, "127.0.0.1:noport": true} { // neither asks a resolver
		if err := (Options{}).CheckAddress(addr); err == nil || errors.Is(err, tidewater.ErrBadInput) != bad {
			t.Errorf("%s gives %v", addr, err)
		}
	}
}
