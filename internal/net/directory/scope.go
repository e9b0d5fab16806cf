package directory

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/base/zstdpool"
	"tidewater/internal/model/history"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Once names are many, a boat or reader keeps only those that it has had reason to show, and follows their changes.
const (
	// fewNames is how many every member keeps: 35 kB.
	fewNames = 128
	// A name's slot is the first three hex digits of its invite key. Of 4,000 names, each that is wanted brings one more.
	slotDigits = 3
	slots      = 1 << (4 * slotDigits)

	// interestKey holds the interest.
	interestKey = "names-wanted"
)

// A scope has a bit for each slot whose names a peer keeps. A nil one has them all.
type scope [slots / 8]byte

// slotOf returns the slot of a name's key, and false for any other key.
func slotOf(key string) (uint64, bool) {
	digits, isName := strings.CutPrefix(key, namePrefix)
	if !isName || len(digits) < slotDigits {
		return 0, false
	}
	slot, err := strconv.ParseUint(digits[:slotDigits], 16, 16)
	return slot, err == nil
}

func (s *scope) has(key string) bool {
	slot, isName := slotOf(key)
	return s == nil || !isName || s[slot/8]>>(slot%8)&1 == 1
}

func (s *scope) add(key string) {
	if slot, isName := slotOf(key); isName {
		s[slot/8] |= 1 << (slot % 8)
	}
}

var scopeEncoders, scopeDecoders = zstdpool.NewEncoders(), zstdpool.NewDecoders(1 << 10)

func (s *scope) pack() []byte {
	if s == nil {
		return nil
	}
	return scopeEncoders.Append(nil, s[:])
}

func unpackScope(packed []byte) (*scope, error) {
	if packed == nil {
		return nil, nil
	}
	bits, err := scopeDecoders.Append(nil, packed)
	if err != nil || len(bits) != len(scope{}) {
		return nil, op.BadInput("the list of wanted names is malformed")
	}
	return (*scope)(bits), nil
}

// An interest says which names a boat or reader wants.
type interest struct {
	Many   bool // a station has said that there are more than fewNames
	All    bool
	Wanted scope
}

// changeInterest saves a change. If that fails, it holds until the folder is closed.
func (d *Directory) changeInterest(change func(*interest)) {
	_ = d.load()
	d.mu.Lock()
	defer d.mu.Unlock()
	was := d.interest
	if change(&d.interest); d.interest != was && !d.keepsAll() {
		var b chunk.Batch
		b.Set(interestKey, history.Marshal(d.interest))
		_ = d.x.Store.Apply(&b)
		d.unfetched = d.unfetched || d.interest.Wanted != was.Wanted
	}
}

// keepsAll is true of stations, and of a folder that can give names, as it must know which are taken.
func (d *Directory) keepsAll() bool {
	return d.x.Self.Role() == member.Station || d.x.Self.HoldsAtlasKey()
}

// scope returns the names that this peer keeps. If ifFew is true, it wants them all only while they are few.
func (d *Directory) scope() (s *scope, ifFew bool) {
	_ = d.load()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.keepsAll() || d.interest.All || !d.interest.Many {
		return nil, !d.keepsAll() && !d.interest.All
	}
	s = new(d.interest.Wanted)
	for key := range d.entries {
		s.add(key)
	}
	s.add(namePrefix + d.x.Self.Member().Invite.Hex())
	for _, station := range d.x.Rosters.Roster().Stations() {
		s.add(namePrefix + station.Invite.Hex())
	}
	return s, false
}

// Want has every later exchange bring the name of the member that an invite key admits.
func (d *Directory) Want(invite member.ID) {
	isStations := func(s member.Entry) bool { return s.Invite == invite }
	inAnyScope := invite == d.x.Self.Member().Invite || slices.ContainsFunc(d.x.Rosters.Roster().Stations(), isStations)
	if key := namePrefix + invite.Hex(); !invite.IsZero() && !inAnyScope && d.get(key).Key == "" {
		d.changeInterest(func(i *interest) { i.Wanted.add(key) })
	}
}

// wantAll is for a peer that lists or searches the names.
func (d *Directory) wantAll() { d.changeInterest(func(i *interest) { i.All = true }) }

// FetchWanted makes an exchange, if names have been wanted since it was last called. It does without them if that fails.
func (d *Directory) FetchWanted(ctx context.Context) {
	d.fetching.Lock()
	defer d.fetching.Unlock()
	d.mu.Lock()
	due := d.interest.Many && !d.interest.All && d.unfetched
	d.unfetched = false
	d.mu.Unlock()
	if due {
		_ = d.Refresh(ctx, op.AtMost(ctx, stationTimeout+2*reachLags*d.x.Node.Lag()))
	}
}

// NamesFor returns the entries of some members' names, for a boat that may not keep them.
func (d *Directory) NamesFor(invites ...member.ID) (names []Entry) {
	if !d.hasManyNames() {
		return nil
	}
	for _, invite := range invites {
		if e := d.get(namePrefix + invite.Hex()); e.Key != "" {
			names = append(names, e)
		}
	}
	return names
}

// TakeNames takes in what another boat's NamesFor has returned.
func (d *Directory) TakeNames(names []Entry) error {
	for _, e := range names {
		if !strings.HasPrefix(e.Key, namePrefix) {
			return op.BadInput("the directory entry %.80q is no name", e.Key)
		}
	}
	_, err := d.mergeFrom(member.Boat, names)
	return err
}

func (d *Directory) hasManyNames() bool {
	held := len(d.list(namePrefix))
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.interest.Many || held > fewNames
}
