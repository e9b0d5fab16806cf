package directory

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// Stations copy the notes of idle roots from each other, as they do used tokens. There may be too many to hold
// in memory, so a station keeps only a sum for each first byte of their roots, and asks for the parts that differ.
var listIdleMethod = link.Method{Name: "directory.idle.list", MaxConcurrent: 4, MaxBytes: 32 << 10}

const (
	// shortPrefix lists the stations with notes that this one could not take.
	shortPrefix = "idle/short/"

	idleParts = 256
	idlePage  = 4096 // notes, after which an answer takes no further part
	// maxIdleInReserve is how many notes a full station still copies until it is restarted, so that it can agree with the others and retire.
	maxIdleInReserve = 10_000
	// maxIdleOfMember is the count of a member's notes in one part at which it can add no more. A part is copied whole, and a boat can make up roots.
	maxIdleOfMember = 1024
	// maxIdleAnswer is where a part is cut off, so that it fits in a message and in a batch. The next pull goes on from there.
	maxIdleAnswer = 1 << 18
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
	maxAnswer int // maxIdleAnswer, but in tests

	writing   sync.Mutex // held while notes are stored, or all are read
	inReserve int
	told      idleCounts

	mu   sync.Mutex // every ping takes it, so it is never held while the disk works
	sums []uint64   // by part; nil until they are read. It is set under both locks

	short sync.Map // as under shortPrefix, which the disk may have refused
	cuts  sync.Map // partOf → the idleNote after which the last pull was cut off
}

type partOf struct {
	station member.ID
	part    int
}

// idleCounts counts notes by member and part. It goes by the start of a member's id, which bounds it whatever ids a station makes up.
type idleCounts map[[2]byte]*[idleParts]uint16

func (c idleCounts) of(n idleNote) int {
	if parts := c[[2]byte(n.By[:])]; parts != nil {
		return int(parts[n.Root[0]])
	}
	return 0
}

func (c idleCounts) add(n idleNote) {
	by := [2]byte(n.By[:])
	if c[by] == nil {
		c[by] = new([idleParts]uint16)
	}
	c[by][n.Root[0]] = min(c[by][n.Root[0]]+1, maxIdleOfMember)
}

func (c *idleCopies) heldSums() []uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.sums)
}

func (c *idleCopies) setSums(sums []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sums = sums
}

type idleListQuestion struct {
	Sums  []uint64   // the caller's
	From  int        // the first part to look at
	After []idleNote `cbor:",omitempty"` // where to go on, in the parts that were cut off
}

// An idleList has the notes of the next parts that differ.
type idleList struct {
	Notes []idleNote  `cbor:",omitempty"`
	Next  int         // the first part that was not looked at
	Cut   bool        `cbor:",omitempty"` // the part of the last note has more
	Short []member.ID `cbor:",omitempty"` // the stations with notes that the callee could not take
}

func (d *Directory) idlePart(part int) (notes []idleNote, err error) {
	err = history.ScanMeta(d.x.Store, fmt.Sprintf("%s%02x", idlePrefix, part), func(key string, by member.ID) error {
		if root, err := chunk.ParseHash(key[len(idlePrefix):][:2*len(chunk.Hash{})]); err == nil {
			notes = append(notes, idleNote{root, by})
		}
		return nil
	})
	return notes, history.SkipUnreadable(err) // the sum then differs from the other stations', which have it
}

func (d *Directory) idleSums() ([]uint64, error) {
	if sums := d.idle.heldSums(); sums != nil {
		return sums, nil
	}
	d.idle.writing.Lock()
	defer d.idle.writing.Unlock()
	return d.loadIdle()
}

// loadIdle returns a copy of the sums, and reads all notes if there are none. The caller holds writing.
func (d *Directory) loadIdle() ([]uint64, error) {
	if sums := d.idle.heldSums(); sums != nil {
		return sums, nil
	}
	sums, told := make([]uint64, idleParts), idleCounts{}
	for part := range sums {
		notes, err := d.idlePart(part)
		if err != nil {
			return nil, err
		}
		for _, n := range notes {
			sums[part] += n.fingerprint()
			told.add(n)
		}
	}
	d.idle.told = told
	d.idle.setSums(slices.Clone(sums))
	return sums, nil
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

// saveIdle saves some notes durably.
func (d *Directory) saveIdle(notes []idleNote, copied bool) error {
	if len(notes) == 0 {
		return nil
	}
	if err := d.applyIdle(notes, copied); err != nil {
		return err
	}
	err := d.x.Store.Sync()
	if err != nil {
		d.idle.writing.Lock()
		defer d.idle.writing.Unlock()
		d.idle.setSums(nil) // the store may have dropped them
	}
	return err
}

// applyIdle stores the notes that are new. Any boat may tell of any roots, and notes may use the
// reserve that a collection needs. So a full disk takes none, but for a few that are copied.
// What is beyond a member's allowance is dropped. If it were refused, a boat that carries it for another would never get to tell of its own.
func (d *Directory) applyIdle(notes []idleNote, copied bool) error {
	d.idle.writing.Lock()
	defer d.idle.writing.Unlock()
	sums, err := d.loadIdle()
	if err != nil {
		return err
	}
	var b chunk.Batch
	news := map[idleNote]bool{}
	for _, n := range notes {
		if !copied && d.idle.told.of(n) >= maxIdleOfMember {
			continue
		} else if _, held, err := history.ReadMeta[member.ID](d.x.Store, n.key()); !held || err != nil {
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
	if err := d.x.Store.Apply(&b); err != nil {
		return err
	}
	for n := range news {
		sums[n.Root[0]] += n.fingerprint()
		d.idle.told.add(n)
	}
	d.idle.setSums(sums)
	return nil
}

func (d *Directory) listIdle(_ context.Context, _ member.Member, q idleListQuestion) (list idleList, err error) {
	list.Short = d.shortOf()
	sums, err := d.idleSums()
	for list.Next = max(q.From, 0); list.Next < idleParts && err == nil && len(list.Notes) < idlePage && !list.Cut; list.Next++ {
		if part := list.Next; part >= len(q.Sums) || sums[part] != q.Sums[part] {
			var notes []idleNote
			notes, err = d.idlePart(part)
			if i := slices.IndexFunc(q.After, func(n idleNote) bool { return int(n.Root[0]) == part }); i >= 0 {
				notes = notes[slices.Index(notes, q.After[i])+1:]
			}
			list.Notes, list.Cut = append(list.Notes, notes[:min(len(notes), d.idle.maxAnswer)]...), len(notes) > d.idle.maxAnswer
		}
	}
	return list, err
}

// PullIdle takes in, durably, all of another station's notes of idle roots. A station that has no room for them,
// or gets only a page of some part, may catch up all the same, but no longer says of any root that nobody has told of it.
func (d *Directory) PullIdle(ctx context.Context, from member.ID) error {
	sums, err := d.idleSums()
	if err != nil {
		return err
	}
	q := idleListQuestion{Sums: sums}
	for part := range idleParts {
		if n, cut := d.idle.cuts.Load(partOf{from, part}); cut {
			q.After = append(q.After, n.(idleNote))
		}
	}
	short := len(q.After) > 0
	for q.From < idleParts {
		list, err := link.Call[idleListQuestion, idleList](ctx, d.x.Node, link.Target{ID: from}, listIdleMethod, q)
		if err == nil && !d.CaughtUp() {
			err = d.inheritShort(list.Short)
		}
		if err != nil {
			return err
		}
		if err := d.saveIdle(list.Notes, true); err != nil && d.x.Store.Room() != nil {
			return d.setShort(from, true)
		} else if err != nil {
			return err
		}
		for next := min(max(list.Next, q.From+1), idleParts); q.From < next; q.From++ {
			d.idle.cuts.Delete(partOf{from, q.From})
		}
		if list.Cut && len(list.Notes) > 0 {
			short = true
			last := list.Notes[len(list.Notes)-1]
			d.idle.cuts.Store(partOf{from, int(last.Root[0])}, last)
		}
	}
	return d.setShort(from, short)
}

// inheritShort has a station that catches up from another lack what that one lacks, until it has asked for itself.
func (d *Directory) inheritShort(theirs []member.ID) error {
	for _, id := range d.stations() {
		if id != d.x.Self.ID() && slices.Contains(theirs, id) {
			if err := d.setShort(id, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// setShort notes whether a station has notes that this one could not take. That it has must outlast a restart, after which there may be no catching up.
func (d *Directory) setShort(id member.ID, short bool) error {
	var b chunk.Batch
	key := shortPrefix + id.Hex()
	if short {
		d.idle.short.Store(id, true)
		b.Set(key, history.Marshal(id))
	} else {
		d.idle.short.Delete(id)
		b.Delete(key)
	}
	_, held, err := d.x.Store.Meta(key)
	if held != short || err != nil {
		err = d.x.Store.Apply(&b)
	}
	if err != nil || !short {
		return err
	}
	return d.x.Store.Sync()
}

// shortOf lists those that are still stations, and have notes that this one could not take.
func (d *Directory) shortOf() []member.ID {
	return slices.DeleteFunc(slices.Clone(d.stations()), func(id member.ID) bool {
		_, short := d.idle.short.Load(id)
		_, noted, err := d.x.Store.Meta(shortPrefix + id.Hex())
		return !short && !noted && err == nil
	})
}

// pullIdleAgain asks the stations whose notes this one could not take. It may have got them elsewhere since, and then their sums give no cause to.
func (d *Directory) pullIdleAgain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gossipInterval)
	defer cancel()
	for _, id := range d.shortOf() {
		if !d.x.Health.Down(id) {
			_ = d.PullIdle(ctx, id) // the next turn tries again
		}
	}
}

// hasAllIdle reports whether this station could take all that it has pulled from those that are still stations.
func (d *Directory) hasAllIdle() bool { return len(d.shortOf()) == 0 }
