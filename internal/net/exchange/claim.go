package exchange

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// ClaimMethod tells the shore of the caller's tags.
var ClaimMethod = link.Method{Name: "claim", Least: member.Reader, MaxConcurrent: 1, MaxBytes: 2 << 20}

// A Claim adds to what the shore knows of one member's tags, which are known by their ids.
type Claim struct {
	Tags      map[string][]chunk.Hash // the settled roots under each
	Withdrawn []string
	Linger    time.Duration            `cbor:",omitempty"` // how long to wait for the stations beyond a majority
	Aliases   map[string]history.Alias `cbor:",omitempty"` // of those tags whose roots need one
	Merges    []history.Alias          `cbor:",omitempty"` // of the roots that the member has merged, which retain nothing
	Unions    []history.Alias          `cbor:",omitempty"` // of the heads that it has named, likewise
	// Ask, unless it is empty, makes the claim only a question: which of these settled roots does the station retain?
	Ask []chunk.Hash `cbor:",omitempty"`
}

// MaxAliasBytes bounds the aliases that stations keep for one member's tags, and those for its latest merges.
// That is room for over a thousand.
const MaxAliasBytes = 256 << 10

// AddAliases adds as many aliases to c as the stations will keep.
func (c *Claim) AddAliases(aliases map[string]history.Alias) {
	c.Aliases = map[string]history.Alias{}
	room := MaxAliasBytes - 16 // for the head of the map
	for _, id := range slices.Sorted(maps.Keys(aliases)) {
		if size := len(history.Marshal(id)) + len(history.Marshal(aliases[id])); size <= room {
			c.Aliases[id], room = aliases[id], room-size
		}
	}
}

// A ClaimAnswer says what the shore can't do for a claim.
type ClaimAnswer struct {
	Late      []chunk.Hash // roots that some station has collected already
	Withdrawn []string     // tags that another copy of the member has withdrawn
	Unknown   []chunk.Hash `cbor:",omitempty"` // roots that no station that answered has heard of, as after a restore of all
	Everyone  bool         `cbor:",omitempty"` // there are such, and every station has answered
	Retained  []chunk.Hash `cbor:",omitempty"` // of those that were asked after
}

// ClaimTimeout bounds a claim, so that tagging at sea doesn't hang.
const ClaimTimeout = 4 * time.Second

// Claim asks the stations to retain roots. With local, it asks through this peer's own station.
func (x *Exchange) Claim(ctx context.Context, claim Claim, local bool) (answer ClaimAnswer, err error) {
	ctx, cancel := context.WithTimeout(ctx, op.AtMost(ctx, ClaimTimeout+answerLags*x.Node.Lag()))
	defer cancel()
	to := x.Self.ID()
	if !local {
		if to, err = x.Nearest(ctx); err != nil {
			return answer, err
		}
	}
	return x.ClaimAt(ctx, to, claim)
}

// ClaimAt is Claim through one station, without a limit of its own.
func (x *Exchange) ClaimAt(ctx context.Context, station member.ID, claim Claim) (ClaimAnswer, error) {
	answer, err := link.Call[Claim, ClaimAnswer](ctx, x.Node, link.Target{ID: station}, ClaimMethod, claim)
	if remote, ok := errors.AsType[*link.RemoteError](err); ok && station != x.Self.ID() && remote.Unwrap() == nil {
		x.Health.Failed(station) // its own failure, such as a full disk, so another may do
		err = op.Unreachable("%w", err)
	}
	return answer, err
}
