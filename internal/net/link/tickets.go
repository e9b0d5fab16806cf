package link

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"slices"
	"sync"
)

const (
	// A member keeps a few tickets, as a link may drop before the newest has reached it.
	ticketsEach = 3
	// mostTicketHolders is twice a large fleet. Their tickets take 16 MiB.
	mostTicketHolders = 8192
)

// tickets has the TLS sessions that others can resume here. A ticket only names one, as the usual kind would carry the
// member's certificate both ways. They are in memory, so that no session outlasts an upgrade with the versions that it showed.
type tickets struct {
	mu sync.Mutex
	of map[ticketHolder][]issued // newest last
}

// A ticket is the start of the hash of its holder's key, and random bytes. Its session's secret is what proves anything.
type (
	ticketHolder [8]byte
	ticket       [12]byte
)

type issued struct {
	ticket ticket
	state  []byte
}

func (ts *tickets) issue(conn tls.ConnectionState, state *tls.SessionState) ([]byte, error) {
	encoded, err := state.Bytes()
	if err != nil {
		return nil, err
	}
	var t ticket
	rand.Read(t[:])
	if len(conn.PeerCertificates) == 0 { // it would never be let in
		return t[:], nil
	}
	sum := sha256.Sum256(conn.PeerCertificates[0].RawSubjectPublicKeyInfo)
	holder := ticketHolder(sum[:])
	copy(t[:], holder[:])
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.of == nil {
		ts.of = map[ticketHolder][]issued{}
	}
	had := ts.of[holder]
	for other := range ts.of {
		if had != nil || len(ts.of) < mostTicketHolders {
			break
		}
		delete(ts.of, other)
	}
	ts.of[holder] = append(slices.Clone(had[max(len(had)-ticketsEach+1, 0):]), issued{t, encoded})
	return t[:], nil
}

// redeem returns nil for a ticket that it doesn't know, and the handshake is then a full one.
func (ts *tickets) redeem(shown []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
	if len(shown) != len(ticket{}) {
		return nil, nil
	}
	ts.mu.Lock()
	all := ts.of[ticketHolder(shown)]
	ts.mu.Unlock()
	if i := slices.IndexFunc(all, func(s issued) bool { return s.ticket == ticket(shown) }); i >= 0 {
		return tls.ParseSessionState(all[i].state)
	}
	return nil, nil
}
