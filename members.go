package tidewater

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/directory"
	"tidewater/internal/exchange"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// Member returns this peer's id and role. Unlike Status, it needs none of the peer's data.
func (p *Peer) Member() (id, role string) { return p.self.ID().String(), p.self.Role().String() }

// Invite implements DB.
func (p *Peer) Invite(_ context.Context, role string) (string, error) {
	r, err := member.ParseRole(role)
	if err != nil {
		return "", err
	}
	return p.self.Invite(r)
}

// Revoke implements DB.
func (p *Peer) Revoke(ctx context.Context, peer string) error {
	id, err := member.ParseID(peer)
	if err != nil {
		id, err = p.inviteOf(ctx, peer)
	}
	if err != nil {
		return err
	}
	known, _ := p.directory.Known() // a note that can't be read must not stand in the way of revoking
	err = p.amendRoster(func(r *member.Roster) (*member.Roster, error) {
		r, err := r.WithRevoked(p.self, id)
		// Stations bar the tokens that they have noted. A member who never joined may be known only from its calls.
		if i := slices.IndexFunc(known, func(c directory.Call) bool { return c.Member.ID.String() == id.String() }); i >= 0 && err == nil {
			return r.WithRevoked(p.self, known[i].Member.Invite)
		}
		return r, err
	})
	if err != nil {
		return err
	}
	return p.spreadRoster(ctx)
}

// Retire implements DB. It may be called again, to go on waiting.
func (p *Peer) Retire(ctx context.Context, peer string) (err error) {
	id := p.self.ID()
	if peer != "" {
		if id, err = member.ParseID(peer); err != nil {
			return err
		}
	}
	// PEER may be the short form of an id, which is what String gives.
	if left := p.book.Roster().Stations(); len(left) == 1 && left[0].ID.String() == id.String() {
		return op.BadInput("%s is the last station, and has nobody to hand its data to; add another first", id)
	}
	if id.String() == p.self.ID().String() && p.isStation() {
		return p.retireSelf(ctx)
	}
	return p.retire(ctx, id)
}

func (p *Peer) retire(ctx context.Context, id member.ID) error {
	if err := p.amendRoster(func(r *member.Roster) (*member.Roster, error) { return r.WithRetired(p.self, id) }); err != nil {
		return err
	}
	return p.spreadRoster(ctx)
}

func (p *Peer) retireSelf(ctx context.Context) error {
	s := p.workingStation()
	if s == nil || !p.isServing() {
		return op.BadInput("the other stations fetch this one's data from it, so start serve before you retire it")
	}
	if _, err := p.Sync(ctx, SyncOptions{}); err != nil {
		return fmt.Errorf("settle this station's own commits: %w", err)
	}
	if err := p.retire(ctx, p.self.ID()); err != nil {
		return err
	}
	return s.Custody().HandOn(ctx)
}

// spreadRoster tells every station that it can reach of a change, and fails if that is none.
func (p *Peer) spreadRoster(ctx context.Context) error {
	if p.isOnlyStation() {
		return nil
	}
	return exchange.Retry(ctx, "tell a station of the change, which is saved here", func(ctx context.Context, _ func()) (bool, error) {
		var wg sync.WaitGroup
		var mu sync.Mutex
		err := op.Unreachable("none answers")
		for _, s := range p.book.Roster().Stations() {
			wg.Go(func() {
				if s.ID != p.self.ID() && p.x.ShareRoster(ctx, link.Target{ID: s.ID}) == nil {
					mu.Lock()
					err = nil
					mu.Unlock()
				}
			})
		}
		wg.Wait()
		return err == nil, err
	})
}
