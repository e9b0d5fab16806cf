package peer

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/peer/tags"
)

// A duty is something that a sync owes beyond its call. It waits for as long as it gets somewhere, and keeps what it has got.
type duty struct {
	what string // is left, if it fails
	do   func(context.Context) error
}

// An unfinished sync has made its call, and left some of its duties.
type unfinished struct {
	done  string
	left  []string
	cause error // of the first
}

func (u *unfinished) Error() string {
	return fmt.Sprintf("%s, but the sync has yet to %s: %v", u.done, strings.Join(u.left, ", and "), u.cause)
}

// Unwrap hides a refusal of bad input, which would say that nothing has changed.
func (u *unfinished) Unwrap() error {
	if errors.Is(u.cause, op.ErrBadInput) {
		return nil
	}
	return u.cause
}

// fulfil does each duty, also after one has failed, and notes in u those that are left.
func (p *Peer) fulfil(ctx context.Context, u *unfinished, duties ...duty) {
	for _, d := range duties {
		if u.cause != nil && !p.Online() { // the link has had its whole timeout
			ctx = op.Within(ctx, MaxAside)
		}
		if err := d.do(ctx); err != nil {
			if u.left = append(u.left, d.what); u.cause == nil {
				u.cause = err
			}
		}
	}
}

// A shoreLeave is what one sync has to do at a station, after its call.
type shoreLeave struct {
	*Peer
	automatic bool
	// owed says that a user waits to hear that all is done. Any other sync makes one brief try of each duty, and leaves
	// the rest to the next. So does that of a working station, which goes on trying by itself.
	owed      bool
	directory *refresh
}

// telling is what the stations must hear. It comes first, as a root that is not claimed is collected.
func (s shoreLeave) telling() []duty {
	if s.owed {
		return []duty{
			{"tell the stations of this peer's tags, whose roots they may collect until then", s.Tags.Tell},
			{"tell the stations of the roots that this peer has merged", s.insistOnAliases},
		}
	}
	return []duty{{do: func(ctx context.Context) error {
		if s.automatic {
			s.Tags.RenewClaim(ctx, tags.AutomaticRenewal)
		} else {
			s.Tags.RenewClaim(ctx, 0)
		}
		s.tellAliases(ctx, s.automatic)
		return nil
	}}}
}

// fetching is what the boat needs at sea.
func (s shoreLeave) fetching() []duty {
	return []duty{
		{"fetch the shared tags and members' names", s.unlessOwed(s.finishDirectory)},
		{"fetch the rules", s.unlessOwed(s.noteRules)},
		{"fetch the credits of what is kept, without which it can't be exported at sea", s.unlessOwed(s.fetchKeptCredits)},
		{"fetch the names of the kept records' authors", s.unlessOwed(s.finishAuthors)},
	}
}

// unlessOwed makes a duty brief and optional, if it isn't owed.
func (s shoreLeave) unlessOwed(do func(context.Context) error) func(context.Context) error {
	if s.owed {
		return do
	}
	return func(ctx context.Context) error {
		_ = do(op.Within(ctx, briefTry))
		return nil
	}
}
