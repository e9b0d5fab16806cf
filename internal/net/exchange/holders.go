package exchange

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// A used token can certify any key, and at sea there is no station to ask which was the first.
// So boats and readers take along a short list of the members that tokens have made.

// HoldersMethod takes a HolderRequest, and returns a HolderPage.
var HoldersMethod = link.Method{Name: "holders", Least: member.Reader, MaxConcurrent: 2, MaxBytes: 1 << 10}

const (
	holdersKey = "holders"
	// holdersWholeKey notes that the list has once been fetched to its end. Whoever it lacks has joined since, and has a proof.
	holdersWholeKey = "holders-whole"
	// The list is fetched in parts, so that a new member costs a boat only its part.
	listParts = 32
	// holderPageBytes ends the first page, and all on a slow link. A call then waits behind little, and keeps what has come.
	holderPageBytes = 2 << 10
	// maxPartBytes is enough for half a million members.
	maxPartBytes = 256 << 10
)

// Holders has, for each used token, the start of its invite key and of its member's id. Only the latter can be chosen by a thief.
type Holders []byte

const invitePart, holderPart = 6, 10

func holderRow(m member.Member) []byte {
	return slices.Concat(m.Invite[:invitePart], m.ID[:holderPart])
}

// A HolderList is Holders, divided by their first byte.
type HolderList [listParts]Holders

// HolderSums has the start of the hash of each part of a HolderList.
type HolderSums []byte

const sumBytes = 4

// A HolderRequest sums up the caller's list, and says after how many bytes a page is to end.
type HolderRequest struct {
	Sums  HolderSums
	Bytes int
}

// A HolderPage has parts that differ from the caller's, by their numbers. More with none says that the station is catching up.
type HolderPage struct {
	Parts map[uint8]Holders `cbor:",omitempty"`
	More  bool              `cbor:",omitempty"`
}

// ListHolders lists members in the order given.
func ListHolders(members []member.Member) *HolderList {
	l := new(HolderList)
	for _, m := range members {
		l.add(holderRow(m))
	}
	return l
}

func (l *HolderList) add(rows Holders) {
	for row := range slices.Chunk(rows, invitePart+holderPart) {
		i := int(row[0]) * listParts / 256
		l[i] = append(l[i], row...)
	}
}

// Sums sums up each part.
func (l *HolderList) Sums() (sums HolderSums) {
	for _, part := range l {
		sum := chunk.Sum(part)
		sums = append(sums, sum[:sumBytes]...)
	}
	return sums
}

// Page returns the first parts in which the caller's list differs from this one, whose sums are ours.
func (l *HolderList) Page(ours HolderSums, q HolderRequest) HolderPage {
	page, size, theirs := HolderPage{Parts: map[uint8]Holders{}}, 0, q.Sums
	for i, part := range l {
		if at := i * sumBytes; len(theirs) == len(ours) && bytes.Equal(ours[at:at+sumBytes], theirs[at:at+sumBytes]) {
			continue
		}
		if page.More = size >= q.Bytes; page.More {
			break
		}
		page.Parts[uint8(i)], size = part, size+len(part)
	}
	return page
}

// RefreshHolders fetches what has changed in the nearest station's list.
func (x *Exchange) RefreshHolders(ctx context.Context) error {
	id, err := x.Nearest(ctx)
	if err != nil {
		return err
	}
	var list HolderList
	ours, _, _ := x.Store.Meta(holdersKey) // if it can't be read, it is fetched again
	list.add(ours)
	size := holderPageBytes
	for range listParts {
		began := time.Now()
		page, err := link.Call[HolderRequest, HolderPage](ctx, x.Node, link.Target{ID: id}, HoldersMethod, HolderRequest{list.Sums(), size})
		if err != nil {
			return err
		} else if len(page.Parts) == 0 {
			return x.noteHoldersWhole(page)
		}
		if time.Since(began) < time.Second {
			size = min(4*size, maxPartBytes)
		}
		for i, part := range page.Parts {
			list[i%listParts] = part[:min(len(part), maxPartBytes)]
		}
		var b chunk.Batch
		b.Set(holdersKey, slices.Concat(list[:]...))
		if err := x.Store.Apply(&b); err != nil {
			return err
		} else if !page.More {
			return x.noteHoldersWhole(page)
		}
	}
	return nil
}

func (x *Exchange) noteHoldersWhole(last HolderPage) error {
	if last.More || x.holdersAreWhole() {
		return nil
	}
	var b chunk.Batch
	b.Set(holdersWholeKey, nil)
	return x.Store.Apply(&b)
}

func (x *Exchange) holdersAreWhole() bool {
	_, whole, err := x.Store.Meta(holdersWholeKey)
	return whole || err != nil
}

// CheckHolder refuses a boat or reader whose token, as this peer last heard ashore, has made another member.
// One whose token had not been used by then must show the proof of its join.
func (x *Exchange) CheckHolder(m member.Member, proof []byte) error {
	listed, err := x.ListsHolder(m)
	if err != nil || listed || !x.holdersAreWhole() || x.provesJoinAtSea(proof, m) {
		return err
	}
	return fmt.Errorf("%w: %s shows no proof that it has joined, and %s has not heard of it; either must sync with a station first",
		link.ErrDenied, m.ID, x.Self.ID())
}

// ListsHolder reports whether m needs no proof of its join, and fails if none would help.
func (x *Exchange) ListsHolder(m member.Member) (listed bool, err error) {
	if m.Role == member.Station || m.ID == x.Self.ID() {
		return true, nil
	}
	if !x.isStation() && x.Rosters.Roster().Listed() == 0 {
		return false, op.Unreachable("member %s has lost its roster, and can't tell who is revoked until it has synced with a station", x.Self.ID())
	}
	list, _, err := x.Store.Meta(holdersKey)
	own := holderRow(m)
	for row := range slices.Chunk(list, len(own)) {
		if bytes.Equal(row, own) {
			return true, nil
		} else if bytes.HasPrefix(row, own[:invitePart]) {
			err = fmt.Errorf("%w: the token of %s has been used by another member; join with a new one", link.ErrDenied, m.ID)
		}
	}
	return false, err
}
