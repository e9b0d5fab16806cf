package directory

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
)

// Stations copy the notes of idle roots from each other, as they do used tokens. There may be too many to hold
// in memory, so a station keeps only a sum for each first byte of their roots, and asks for the parts that differ.
var listIdleMethod = link.Method{Name: "directory.idle.list", MaxConcurrent: 4, MaxBytes: 8 << 10}

const (
	idleParts = 256
	idlePage  = 4096 // notes, after which an answer takes no further part
	// maxIdleInReserve is how many notes a full station still copies until it is restarted, so that it can agree with the others and retire.
	maxIdleInReserve = 10_000
)

type idleNote struct {
	Root chunk.Hash
	By   member.ID
}

func (n idleNote) key() string { return idlePrefix + n.Root.String() + "/" + n.By.Hex() }

func (n idleNote) fingerprint() uint64 {
	sum := chunk.Sum(slices.Concat(n.Root[:], n.By[:]))
	return binary.BigEndian.Uint64(sum[:])
}

// idleCopies is what a station holds in memory of its notes.
type idleCopies struct {
	mu        sync.Mutex
	sums      []uint64 // by part; nil until they are read
	inReserve int

	short sync.Map // the stations with notes for which it had no room
}

type idleListQuestion struct {
	Sums []uint64 // the caller's
	From int      // the first part to look at
}

// An idleList has the notes of the next parts that differ.
type idleList struct {
	Notes []idleNote `cbor:",omitempty"`
	Next  int        // the first part that was not looked at
}

func (d *Directory) idlePart(part int) (notes []idleNote, err error) {
	err = history.ScanNotes(d.x.Store, fmt.Sprintf("%s%02x", idlePrefix, part), func(key string, by member.ID) error {
		if root, err := chunk.ParseHash(key[len(idlePrefix):][:2*len(chunk.Hash{})]); err == nil {
			notes = append(notes, idleNote{root, by})
		}
		return nil
	})
	return notes, history.SkipUnreadable(err) // the sum then differs from the other stations', which have it
}

func (d *Directory) idleSums() ([]uint64, error) {
	d.idle.mu.Lock()
	defer d.idle.mu.Unlock()
	if d.idle.sums == nil {
		sums := make([]uint64, idleParts)
		for part := range sums {
			notes, err := d.idlePart(part)
			if err != nil {
				return nil, err
			}
			for _, n := range notes {
				sums[part] += n.fingerprint()
			}
		}
		d.idle.sums = sums
	}
	return slices.Clone(d.idle.sums), nil
}

// IdleDigest is the same for two stations that have the same notes of idle roots.
func (d *Directory) IdleDigest() (digest uint64) {
	sums, err := d.idleSums()
	if err != nil {
		return idleNote{By: d.x.Self.ID()}.fingerprint() // which is no other station's
	}
	for _, sum := range sums {
		digest += sum
	}
	return digest
}

// saveIdle saves some notes durably. It waits for the disk without the lock, which every ping takes.
func (d *Directory) saveIdle(notes []idleNote, copied bool) error {
	if len(notes) == 0 {
		return nil
	}
	if err := d.applyIdle(notes, copied); err != nil {
		return err
	}
	err := d.x.Store.Sync()
	if err != nil {
		d.idle.mu.Lock()
		defer d.idle.mu.Unlock()
		d.idle.sums = nil // the store may have dropped them
	}
	return err
}

// applyIdle stores the notes that are new. Any boat may tell of any roots, and notes may use the
// reserve that a collection needs. So a full disk takes none, but for a few that are copied.
func (d *Directory) applyIdle(notes []idleNote, copied bool) error {
	d.idle.mu.Lock()
	defer d.idle.mu.Unlock()
	var b chunk.Batch
	news := map[idleNote]bool{}
	for _, n := range notes {
		if _, held, err := history.ReadNote[member.ID](d.x.Store, n.key()); !held || err != nil {
			news[n] = true
			b.Set(n.key(), history.Marshal(n.By))
		}
	}
	if len(news) == 0 {
		return nil
	} else if err := d.x.Store.Room(); err != nil {
		if !copied || d.idle.inReserve+len(news) > maxIdleInReserve {
			return err
		}
		d.idle.inReserve += len(news)
	}
	if err := d.x.Store.Apply(&b); err != nil || d.idle.sums == nil {
		return err
	}
	for n := range news {
		d.idle.sums[n.Root[0]] += n.fingerprint()
	}
	return nil
}

func (d *Directory) listIdle(_ context.Context, _ member.Member, q idleListQuestion) (list idleList, err error) {
	sums, err := d.idleSums()
	for list.Next = max(q.From, 0); list.Next < idleParts && err == nil && len(list.Notes) < idlePage; list.Next++ {
		if part := list.Next; part >= len(q.Sums) || sums[part] != q.Sums[part] {
			var notes []idleNote
			notes, err = d.idlePart(part)
			list.Notes = append(list.Notes, notes...)
		}
	}
	return list, err
}

// PullIdle takes in, durably, all of another station's notes of idle roots. A station that has
// no room for them may catch up all the same, but no longer says of any root that nobody has told of it.
func (d *Directory) PullIdle(ctx context.Context, from member.ID) error {
	sums, err := d.idleSums()
	for q := (idleListQuestion{Sums: sums}); err == nil && q.From < idleParts; {
		var list idleList
		if list, err = link.Call[idleListQuestion, idleList](ctx, d.x.Node, link.Target{ID: from}, listIdleMethod, q); err != nil {
			return err
		}
		if q.From, err = max(list.Next, q.From+1), d.saveIdle(list.Notes, true); err != nil && d.x.Store.Room() != nil {
			d.idle.short.Store(from, true)
			return nil
		}
	}
	if err == nil {
		d.idle.short.Delete(from)
	}
	return err
}

// hasAllIdle reports whether this station has had room for all that it has pulled from those that are still stations.
func (d *Directory) hasAllIdle() bool {
	return !slices.ContainsFunc(d.stations(), func(id member.ID) bool { _, short := d.idle.short.Load(id); return short })
}
