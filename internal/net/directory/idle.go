package directory

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/net/link"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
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
	own, failed := d.keepIdle(ctx, from, q) // if its disk is full, the other witnesses may be enough
	idle := own.Idle
	if d.x.Rosters.IsOnly(d.x.Self.ID()) || len(q.Tell) == 0 && idle.Asker {
		return idle, failed
	}
	witnesses := d.x.Rosters.Roster().Witnesses()
	need := majority(witnesses)
	if len(q.Tell) == 0 {
		need = enoughToRead(witnesses)
	}
	if failed != nil || !own.Complete { // it may catch up before poll counts it
		witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(id member.ID) bool { return id == d.x.Self.ID() })
	}
	var mu sync.Mutex
	err := d.poll(ctx, witnesses, need, 0, func(ctx context.Context, id member.ID) (bool, error) {
		theirs, err := link.Call[idleQuestion, keptIdle](ctx, d.x.Node, link.Target{ID: id}, keepIdleMethod, q)
		mu.Lock()
		defer mu.Unlock()
		idle = Idle{idle.Asker || theirs.Idle.Asker, idle.Others || theirs.Idle.Others}
		return theirs.Complete, err
	})
	if err == nil || idle != (Idle{}) {
		return idle, nil
	}
	return idle, cmp.Or(failed, err)
}

// A keptIdle is one witness's answer.
type keptIdle struct {
	Idle     Idle
	Complete bool // it has caught up, and has every note that it ever acknowledged
}

func (d *Directory) keepIdle(_ context.Context, _ member.Member, q idleQuestion) (kept keptIdle, err error) {
	kept.Complete = d.CaughtUp() && d.hasAllIdle()
	if len(q.Tell) == 0 {
		err = history.ScanMeta(d.x.Store, idlePrefix+q.Ask.String()+"/", func(_ string, by member.ID) error {
			kept.Idle = Idle{kept.Idle.Asker || by == q.By, kept.Idle.Others || by != q.By}
			return nil
		})
		return kept, history.SkipUnreadable(err)
	}
	var notes []idleNote
	for _, root := range q.Tell {
		notes = append(notes, idleNote{root, q.By})
	}
	return kept, d.saveIdle(notes, false)
}
