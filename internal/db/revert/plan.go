package revert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/blame"
	"tidewater/internal/db/core"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// A plan is the commands that one revert undoes, each in its turn. It must be closed.
type plan struct {
	named   core.Logged  // the revert's message and header name this commit
	targets []*target    // newest first
	edits   *extsort.Set // turn and key of a document → an edit
	// These are nil for one command.
	spans   []span
	replays *extsort.Set // see replayKey

	// These are set for a rescue: the head with its copies, and the ids that those for current members edit.
	rescued *history.Version
	carried map[string]bool
}

func (p *plan) close() {
	if p.edits.Close(); p.replays != nil {
		p.replays.Close()
	}
}

func (p *plan) isOneCommand() bool { return p.replays == nil }

// turnKey returns a key under a turn, or a part of the revert. Those of a lower number come first.
func turnKey(dst []byte, turn int, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(turn)), key...)
}

const turnSize = 4

// readPlan reads the commands that a root stands for, or says why it stands for none.
func readPlan(ctx context.Context, db *atlas.DB, root history.Named, o Options) (_ *plan, err error) {
	p := &plan{edits: db.Config().Space.NewSet()}
	w := p.edits.NewWriter()
	t, err := readTarget(ctx, db, root, o.Anyway, editAdder(w))
	if err = cmp.Or(err, w.Close()); err != nil {
		p.close()
		return nil, err
	}
	if o.Base != nil && slices.Equal(t.parent.Bases, root.Version.Bases) {
		t.parent = o.Base.With(t.parent.Tips...)
	}
	p.named, p.targets = t.last(), []*target{t}
	if t.isBracket() {
		p.close()
		return planBracket(ctx, db, t, o.Anyway)
	}
	if inSteps, err := p.isInSteps(); inSteps || err != nil {
		if p.close(); err != nil {
			return nil, err
		}
		return planTurns(ctx, db, slices.Collect(slices.Chunk(t.commits, 1)), nil)
	}
	return p, nil
}

// isInSteps reports whether the one target is an earlier build's revert of many commands, each part of which is a turn.
func (p *plan) isInSteps() (bool, error) {
	t := p.targets[0]
	if t.last().Kind != history.Revert || len(t.commits) == 1 {
		return false, nil
	}
	it := p.edits.Read(nil, nil)
	defer it.Close()
	for last := []byte(nil); it.Next(); last = append(last[:0], it.Key()...) {
		if bytes.Equal(last, it.Key()) {
			return true, nil
		}
	}
	return slices.ContainsFunc(t.commits, func(c core.Logged) bool { return c.Target != t.last().Target }), it.Err()
}

// commandsOf groups some commits, the newest first, by their commands. A command takes the place of its last commit.
func commandsOf(commits []core.Logged) (commands [][]core.Logged) {
	places := map[history.Tip]int{} // by the number of the commit before the oldest part so far
	for _, c := range commits {
		place, found := places[numberOf(c.Dot)]
		if delete(places, numberOf(c.Dot)); !found || c.After == 0 {
			place, commands = len(commands), append(commands, nil)
		}
		if commands[place] = append(commands[place], c); c.Before > 0 {
			places[history.Tip{Writer: c.Dot.Writer, Seq: c.Dot.Seq - 1}] = place
		}
	}
	return commands
}

// planTurns reads the edits of some commands, the newest first.
func planTurns(ctx context.Context, db *atlas.DB, commands [][]core.Logged, rescued *history.Version) (*plan, error) {
	p := &plan{rescued: rescued, edits: db.Config().Space.NewSet(), replays: db.Config().Space.NewSet()}
	type place struct{ turn, part int }
	var places []place
	for turn, commits := range commands {
		p.targets = append(p.targets, newTarget(db, turn, commits))
		for part := range commits {
			places = append(places, place{turn, part})
		}
	}
	if len(commands) > 0 {
		p.named = commands[0][0]
	}
	p.spans = p.divide()
	edits, replays := p.edits.NewWriter(), p.replays.NewWriter()
	add := editAdder(edits)
	err := blame.EditsOf(ctx, db, slices.Concat(commands...), func(i int, e record.Edit) error {
		t := p.targets[places[i].turn]
		return cmp.Or(add(t.turn, places[i].part, e), p.addReplay(replays, t, places[i].part, e))
	})
	if err = cmp.Or(err, edits.Close(), replays.Close()); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// An editSink takes an edit of one part of a turn's command.
type editSink func(turn, part int, e record.Edit) error

func editAdder(w *extsort.Writer) editSink {
	var key, value []byte
	return func(turn, part int, e record.Edit) error {
		_, listed := record.CutReplaced(e.Fields)
		key = index.DocKey(turnKey(key[:0], turn, nil), e.ID)
		value = edit{op: e.Op, part: part, removesNothing: e.Op == record.Import && len(listed) == 0}.append(value[:0])
		return w.Add(key, value)
	}
}

// eachEdit passes f, in order, the first edit of each of a target's records. One that was too large for an edit has several.
func (p *plan) eachEdit(t *target, f func(key []byte, e edit) error) error {
	it := p.edits.Read(turnKey(nil, t.turn, nil), turnKey(nil, t.turn+1, nil))
	defer it.Close()
	for more := it.Next(); more; {
		key, first := bytes.Clone(it.Key()[turnSize:]), decodeEdit(it.Value())
		for more = it.Next(); more && bytes.Equal(it.Key()[turnSize:], key); more = it.Next() {
			if e := decodeEdit(it.Value()); e.part > first.part {
				first = e
			}
			first.removesNothing = false
		}
		if err := f(key, first); err != nil {
			return err
		}
	}
	return it.Err()
}

// hasEdited reports whether a target has edited a document.
func (p *plan) hasEdited(t *target, key []byte) (bool, error) {
	key = turnKey(nil, t.turn, key)
	it := p.edits.Read(key, append(slices.Clip(key), 0))
	defer it.Close()
	return it.Next(), it.Err()
}
