package exchange

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"tidewater/internal/chunk"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

// A used token can certify any key, and at sea there is no station to ask which was the first.
// So boats and readers take along a short list of the members that tokens have made.

// HoldersMethod takes the hash of the caller's Holders, and returns the station's if they differ.
var HoldersMethod = link.Method{Name: "holders", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 1 << 10}

const holdersKey = "holders"

// Holders has, for each used token, the start of its invite key and of its member's id. Only the latter can be chosen by a thief.
type Holders []byte

const invitePart, holderPart = 6, 10

func holderRow(m member.Member) []byte {
	return slices.Concat(m.Invite[:invitePart], m.ID[:holderPart])
}

// ListHolders lists members in the order given.
func ListHolders(members []member.Member) (h Holders) {
	for _, m := range members {
		h = append(h, holderRow(m)...)
	}
	return h
}

// RefreshHolders fetches the nearest station's list, if that has changed.
func (x *Exchange) RefreshHolders(ctx context.Context) error {
	id, err := x.Nearest(ctx)
	if err != nil || x.Node.Versions()[id].Protocol < 4 {
		return err
	}
	ours, _, _ := x.Store.Meta(holdersKey) // if it can't be read, it is fetched again
	theirs, err := link.Call[chunk.Hash, Holders](ctx, x.Node, link.Target{ID: id}, HoldersMethod, chunk.Sum(ours))
	if err != nil || len(theirs) == 0 {
		return err
	}
	var b chunk.Batch
	b.Set(holdersKey, theirs)
	return x.Store.Apply(&b)
}

// CheckHolder refuses a boat or reader whose token, as this peer last heard ashore, has made another member.
func (x *Exchange) CheckHolder(m member.Member) (err error) {
	if m.Role == member.Station || m.ID == x.Self.ID() {
		return nil
	}
	list, _, _ := x.Store.Meta(holdersKey)
	own := holderRow(m)
	for row := range slices.Chunk(list, len(own)) {
		if bytes.Equal(row, own) {
			return nil
		} else if bytes.HasPrefix(row, own[:invitePart]) {
			err = fmt.Errorf("%w: the token of %s has been used by another member; join with a new one", link.ErrDenied, m.ID)
		}
	}
	return err
}
