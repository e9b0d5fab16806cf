package editcheck_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"tidewater"
	. "tidewater/test/harness"
)

// errPointless refuses a step that names something which this history doesn't have.
var errPointless = fmt.Errorf("there is nothing to do that to: %w", tidewater.ErrBadInput)

// do plays one step.
func (w *world) do(s step) *breach {
	w.step.Store(int64(s.number))
	w.tell("%v", s)
	switch b := w.boats[s.boat]; s.verb {
	case syncing:
		return w.judgeRoot(s.boat, b.MustSync().Root)
	case keep:
		Must(b.Keep(Patient, filterOf(s.rows[0].id)))
	case list:
		b.listed[s.rows[0].id] = look(s.context(), b.TestPeer, tidewater.ConflictQuery{ID: s.rows[0].id})
	case take:
		if from := w.boats[s.arg]; from != nil {
			var file bytes.Buffer
			Must(from.SyncToFile(Patient, &file))
			_, err := b.SyncFromFile(s.context(), &file)
			w.isRefusal(err)
		}
	default:
		return w.write(b, s)
	}
	return nil
}

func (w *world) isRefusal(err error) bool {
	if errors.Is(err, tidewater.ErrBadInput) || errors.Is(err, tidewater.ErrUnreachable) {
		w.tell("\trefused: %v", err)
		return true
	}
	Check(w, err)
	return false
}

// write plays a step that commits, and notes what its author could see before and after.
func (w *world) write(b *boat, s step) *breach {
	c := &command{step: s, past: w.heldAt(b.TestPeer, ""), acts: map[string]*act{}}
	for _, r := range s.rows {
		if r.id != "" {
			c.acts[r.id] = &act{command: c, gave: r.fields, saw: b.glance(s, r.id)}
		}
	}
	root, err := b.run(c)
	if w.isRefusal(err) {
		if s.verb == put || (s.verb == patch || s.verb == remove) && c.acts[s.rows[0].id].isPlain() {
			return broken("refused", "step %d is plain work: %v", s.number, err)
		}
		return nil
	}
	tips := Must(b.Writers(Patient, root))
	c.tip = tips[slices.IndexFunc(tips, func(t tidewater.WriterTip) bool { return t.Root == root })]
	w.commands = append(w.commands, c)
	for _, id := range slices.Sorted(maps.Keys(c.acts)) {
		a := c.acts[id]
		a.then = b.glance(s, id)
		if w.tell("\t%s: %v  ->  %v", id, a.saw, a.then); a.left != nil {
			w.tell("\t%s: left alone: %v", id, a.left)
		}
		if a.then.live() {
			w.reads = append(w.reads, read{b, id, s.atSea, a.then})
		}
	}
	return nil
}

// isPlain reports whether nothing can be in doubt about a patch or a delete.
func (a *act) isPlain() bool {
	return a.saw.live() && len(a.saw.conflicts) == 0 && (a.gave[latitude] == "") == (a.gave[longitude] == "")
}

// glance returns what the author of a step could see if they looked. The peer doesn't count it as shown.
func (b *boat) glance(s step, id string) view {
	return look(s.context(), b.TestPeer, tidewater.ConflictQuery{ID: id, Unshown: true})
}

func (b *boat) run(c *command) (root string, err error) {
	switch c.verb {
	case put:
		return b.commit(c, map[string]any{"op": put, "doc": c.rows[0].doc()})
	case patch:
		return b.commit(c, map[string]any{"op": patch, "id": c.rows[0].id, "set": c.rows[0].full()})
	case remove:
		return b.commit(c, map[string]any{"op": remove, "id": c.rows[0].id})
	case importing, replace:
		r, err := b.Import(c.context(), c.file(), tidewater.ImportOptions{Replace: c.verb == replace, Corrects: c.arg != ""})
		return r.Root, err
	case sheet, updateAll, deleteAll:
		return b.correct(c)
	case revert:
		return b.revert(c)
	case resolve:
		return b.resolve(c)
	}
	return "", fmt.Errorf("there is no verb %q", c.verb)
}

func (b *boat) commit(c *command, edit map[string]any) (string, error) {
	r, err := b.Commit(c.context(), bytes.NewReader(Must(json.Marshal(edit))), tidewater.CommitOptions{})
	return r.Root, err
}

func (s step) file() *bytes.Buffer {
	var lines bytes.Buffer
	for _, r := range s.rows {
		lines.Write(append(Must(json.Marshal(r.doc())), '\n'))
	}
	return &lines
}

// filterOf selects a boat's species, or one id.
func filterOf(name string) tidewater.Filter {
	if slices.Contains(boatNames, name) {
		return tidewater.Filter{Species: []string{name}}
	}
	return tidewater.Filter{IDFrom: name, IDTo: name + "\x00"}
}

// correct previews a correction in bulk, and makes it on the preview's root. Of a field's values, the author of an
// update has seen only the one in the preview.
func (b *boat) correct(c *command) (string, error) {
	preview, err := b.inBulk(c, tidewater.Selection{DryRun: true})
	if err != nil {
		return "", err
	}
	for _, change := range preview.Sample {
		if c.verb != sheet {
			c.acts[change.ID] = &act{command: c, saw: b.glance(c.step, change.ID)}
		}
		if c.verb == updateAll {
			c.acts[change.ID].gave = c.rows[0].fields
		}
	}
	for _, a := range c.acts {
		if c.verb != deleteAll {
			a.saw.conflicts = nil
		}
	}
	done, err := b.inBulk(c, tidewater.Selection{Parent: preview.Root})
	return done.Root, err
}

func (b *boat) inBulk(c *command, s tidewater.Selection) (tidewater.CorrectionResult, error) {
	switch s.Filter = filterOf(c.arg); c.verb {
	case updateAll:
		return b.Update(c.context(), tidewater.Update{Selection: s, Set: c.rows[0].full()})
	case deleteAll:
		return b.Delete(c.context(), s)
	}
	r, err := b.Import(c.context(), c.file(), tidewater.ImportOptions{Update: true, DryRun: s.DryRun, Parent: s.Parent})
	return tidewater.CorrectionResult{Root: r.Root}, err
}

func (b *boat) revert(c *command) (string, error) {
	targets := c.past.where(func(o *command) bool { return strconv.Itoa(o.number) == c.arg })
	if len(targets) == 0 {
		return "", errPointless
	}
	for id, undone := range targets[0].acts {
		c.acts[id] = &act{command: c, undoes: undone, saw: b.glance(c.step, id)}
	}
	r, err := b.Revert(c.context(), tidewater.RevertOptions{Root: targets[0].tip.Root})
	for _, left := range r.LeftAlone {
		if a := c.acts[left.ID]; a != nil {
			a.left = left.Fields
		}
	}
	return r.Root, err
}

func (b *boat) resolve(c *command) (string, error) {
	id, n := c.rows[0].id, Must(strconv.Atoi(c.arg))
	listed := b.listed[id]
	names := slices.Sorted(maps.Keys(listed.conflicts))
	if len(names) == 0 {
		return "", errPointless
	}
	name := names[n%len(names)]
	if listed.conflicts[deleted] != nil { // that must be chosen first
		name = deleted
	}
	value := listed.conflicts[name][n/len(names)%len(listed.conflicts[name])]
	c.acts[id].saw, c.acts[id].gave = listed, fields{name: value}
	r, err := b.Resolve(c.context(), tidewater.Resolution{ID: id, Field: cmp.Or(fullNames[name], name), Value: fullValue(value)})
	return r.Root, err
}
