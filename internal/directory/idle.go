package directory

import (
	"context"
	"sync"

	"tidewater/internal/chunk"
	"tidewater/internal/history"
	"tidewater/internal/link"
	"tidewater/internal/member"
	"tidewater/internal/op"
)

// A command that writes nothing returns the head, which may be the root of a commit too. The witnesses keep a list of such
// idle roots, so that a revert on any peer can tell. It only adds to a peer's own notes.
var (
	idleMethod     = link.Method{Name: "directory.idle", Least: member.Boat, MaxConcurrent: 2, MaxBytes: 8 << 10}
	keepIdleMethod = link.Method{Name: "directory.idle.keep", MaxConcurrent: 4, MaxBytes: 8 << 10}
)

const (
	idlePrefix = "idle/"
	// MaxIdle is the most roots that one call may tell of.
	MaxIdle = 100
)

type idleQuestion struct {
	By   member.ID    // the member that tells or asks, as its station saw it
	Tell []chunk.Hash `cbor:",omitempty"`
	Ask  chunk.Hash   `cbor:",omitzero"`
}

// Idle says to whom a command that wrote nothing has returned a root.
type Idle struct {
	Asker, Others bool `cbor:",omitempty"`
}

// TellIdle has most witnesses note some roots that this peer has returned from commands that wrote nothing.
func (d *Directory) TellIdle(ctx context.Context, roots []chunk.Hash) error {
	_, err := d.callIdle(ctx, idleQuestion{Tell: roots})
	return err
}

// AskIdle returns what the witnesses that answer know of a root.
func (d *Directory) AskIdle(ctx context.Context, root chunk.Hash) Idle {
	idle, _ := d.callIdle(ctx, idleQuestion{Ask: root})
	return idle
}

// AwaitIdle is AskIdle, but fails unless the root is known or enough witnesses answer in time. A station of an older version knows of none.
func (d *Directory) AwaitIdle(ctx context.Context, root chunk.Hash) (idle Idle, err error) {
	err = d.Ashore(ctx, "ask the witnesses", func(ctx context.Context, id member.ID) (err error) {
		if q := (idleQuestion{Ask: root}); id == d.x.Self.ID() {
			idle, err = d.serveIdle(ctx, d.x.Self.Member(), q)
		} else if d.x.Node.Versions()[id].Protocol >= 4 {
			idle, err = link.Call[idleQuestion, Idle](ctx, d.x.Node, link.Target{ID: id}, idleMethod, q)
		}
		return err
	})
	return idle, err
}

func (d *Directory) callIdle(ctx context.Context, q idleQuestion) (Idle, error) {
	if d.x.Self.Role() == member.Station {
		return d.serveIdle(ctx, d.x.Self.Member(), q)
	}
	id, err := d.x.Nearest(ctx)
	if err != nil {
		return Idle{}, err
	} else if d.x.Node.Versions()[id].Protocol < 4 {
		return Idle{}, op.Unreachable("station %s is of an older version", id)
	}
	return link.Call[idleQuestion, Idle](ctx, d.x.Node, link.Target{ID: id}, idleMethod, q)
}

func (d *Directory) serveIdle(ctx context.Context, from member.Member, q idleQuestion) (Idle, error) {
	q.By = from.ID
	idle, err := d.keepIdle(ctx, from, q)
	if err != nil || len(d.stations()) == 1 || len(q.Tell) == 0 && idle.Asker {
		return idle, err
	}
	witnesses := d.x.Book.Roster().Witnesses()
	need := majority(witnesses)
	if len(q.Tell) == 0 {
		need = enoughToRead(witnesses)
	}
	var mu sync.Mutex
	err = d.poll(ctx, witnesses, need, 0, func(ctx context.Context, id member.ID) (bool, error) {
		theirs, err := link.Call[idleQuestion, Idle](ctx, d.x.Node, link.Target{ID: id}, keepIdleMethod, q)
		mu.Lock()
		defer mu.Unlock()
		idle = Idle{idle.Asker || theirs.Asker, idle.Others || theirs.Others}
		return true, err
	})
	if idle != (Idle{}) {
		err = nil
	}
	return idle, err
}

func (d *Directory) keepIdle(_ context.Context, _ member.Member, q idleQuestion) (idle Idle, err error) {
	if len(q.Tell) == 0 {
		err = history.ScanNotes(d.x.Store, idlePrefix+q.Ask.String()+"/", func(_ string, by member.ID) error {
			idle = Idle{idle.Asker || by == q.By, idle.Others || by != q.By}
			return nil
		})
		return idle, history.SkipUnreadable(err)
	}
	// Any boat may tell of any roots, and notes may use the reserve that a collection needs.
	if err := d.x.Store.Room(); err != nil {
		return idle, err
	}
	var b chunk.Batch
	for _, root := range q.Tell {
		b.Set(idlePrefix+root.String()+"/"+q.By.Hex(), history.Marshal(q.By))
	}
	if err := d.x.Store.Apply(&b); err != nil {
		return idle, err
	}
	return idle, d.x.Store.Sync()
}
