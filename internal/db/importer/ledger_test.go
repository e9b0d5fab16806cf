package importer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/core"
	"tidewater/internal/db/importer"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/chunk"
)

func TestRestoredFolder(t *testing.T) {
	all := func(fields string) []string { return rows(fields, fields, fields, fields, fields) }
	first, second := all(`"n":1,"y":1`), all(`"n":2,"y":1`)
	inBothPlaces(t, map[string]story{
		"knows_its_members_imports_and_reverts": func(h *harbour) {
			h.bring(h.a, plain, first[:2]...)
			undone := h.bring(h.a, plain, first[2]).Root
			h.bring(h.a, plain, first[3])
			h.afterABackup(func() {
				h.bring(h.a, plain, second[0], first[4])
				h.bring(h.a, replace, second[1])
				h.undo(undone)
			})
			h.correct(Patch("h4", `"n":2`), Patch("h5", `"n":2`))
			h.bring(h.a, plain, first...)
			h.shows(append(first[:3:3], second[3:]...))
		},
		"with_one_writer_throughout": func(h *harbour) {
			h.a.Cfg.NoteDir = h.TempDir()
			h.bring(h.a, plain, first...)
			h.afterABackup(func() { h.bring(h.a, corrects, second...) })
			h.bring(h.a, corrects, first...)
			h.shows(first)
		},
		"from_before_its_first_import": func(h *harbour) {
			h.afterABackup(func() { h.bring(h.a, plain, first...) })
			h.correct(Remove("h1"))
			h.leavesOut(first...)
		},
		"knows_an_import_that_changed_no_record": func(h *harbour) {
			h.bring(h.a, plain, one(`"n":1`)...)
			h.correct(Patch("h", `"n":2`))
			h.afterABackup(func() { h.bring(h.a, plain, one(`"n":2`)...) })
			h.bring(h.a, plain, one(`"n":1`)...)
			h.shows(one(`"n":1`), "h.n 2 1")
		},
		"from_before_a_revert": func(h *harbour) {
			h.bring(h.a, plain, first[:3]...)
			h.correct(Remove("h1"), Patch("h2", `"y":9`))
			h.afterABackup(func() { h.undo(h.bring(h.a, corrects, second[:3]...).Root) })
			h.correct(Put("h3", `"n":1`))
			h.leavesOut(first[:3]...)
			h.shows([]string{Doc("h2", `"n":1,"y":9`), Doc("h3", `"n":1`)})
		},
		"from_before_two_reverts": func(h *harbour) {
			root := h.bring(h.a, plain, first...).Root
			h.afterABackup(func() {
				h.undo(h.bring(h.a, corrects, second...).Root)
				h.undo(root)
			})
			h.bring(h.a, plain, first...)
			h.shows(first)
		},
		"from_before_the_revert_of_an_earlier_import": func(h *harbour) {
			root := h.bring(h.a, plain, first...).Root
			h.bring(h.a, corrects, second...)
			h.bring(h.a, corrects, first...)
			h.afterABackup(func() { h.undo(root) })
			h.bring(h.a, corrects, second...)
			h.shows(second)
		},
		"undoes_the_other_copys_revert": func(h *harbour) {
			h.bring(h.a, plain, first...)
			last := h.bring(h.a, corrects, second...).Root
			h.afterABackup(func() { last = h.undo(h.undo(last)) })
			h.undo(last)
			h.bring(h.a, corrects, second...)
			h.shows(second)
		},
		"that_imported_before_it_called": func(h *harbour) {
			h.bring(h.a, plain, one(`"n":1`)...)
			restore := h.backUp()
			h.bring(h.a, plain, one(`"n":2`)...)
			restore()
			Must(h.now(h.a, plain, one(`"n":3`)...))
			h.call(h.a)
			h.shows(one(`"n":3`), "h.n 2 3")
			h.bring(h.a, plain, one(`"n":3`)...) // the two last imports disagree, so neither row is left out
			h.bring(h.a, plain, one(`"n":2`)...)
			h.shows(one(`"n":2`))
		},
		"by_a_swap": func(h *harbour) {
			h.bring(h.a, plain, one(`"n":1`)...)
			h.call(h.b)
			restore := h.backUp()
			h.atSea = true
			Must(h.now(h.a, plain, one(`"n":2`)...))
			Swap(h.a, h.b)
			restore()
			Swap(h.b, h.a)
			Must(h.now(h.a, plain, one(`"n":1`)...))
			h.call(h.a)
			h.shows(one(`"n":1`))
		},
		"with_a_clock_that_ran_backwards": func(h *harbour) {
			h.afterABackup(func() {
				for n := range 4 {
					h.a.Clock.Store(int64(100 - n))
					Must(importer.New(h.a.DB).Import(ctx, Lines(one(fmt.Sprint(`"n":`, n))...), plain))
					h.call(h.a)
				}
			})
			h.correct(Patch("h", `"n":9`))
			h.leavesOut(one(`"n":3`)...)
		},
	})
}

// A writer of the member's own edits, or of another member's imports, may have its mark by chance.
func TestLedgerPassesOverStrangers(t *testing.T) {
	h := newHarbour(t)
	h.atSea = true
	h.bring(h.a, plain, one(`"n":1`)...)
	h.afterABackup(func() {
		for n, p := range []*Peer{h.a, h.station} {
			nonce := history.Nonce{2: 'i', 3: 'n' - byte(n)} // only the second has what marked writers have
			for i := 0; !core.HasMark(nonce.Writer(p.Cfg.Signer.PublicKey()), h.a.Cfg.Signer.PublicKey()); i++ {
				nonce[4], nonce[5], nonce[6] = byte(i), byte(i>>8), byte(i>>16)
			}
			run := history.Run{Author: p.Cfg.Signer.PublicKey(), Nonce: nonce, First: 1, Parent: p.Head(),
				Commits: []history.Commit{{Header: history.Header{Kind: history.Import}, Time: 9, Edits: 1}}}
			edit := Must(new(record.Parser).Doc([]byte(Doc("h", `"n":2`))))
			block := chunk.New(edit.Append([]byte{0}))
			var digest history.EditDigest
			digest.Add(edit)
			run.Blocks, run.Tip = []chunk.Hash{block.Hash}, run.CommitHash(run.Writer(), 0, run.Prev, digest.Sum())
			signed := run.Sign(p.Cfg.Signer)
			info := history.NewInfo(signed.Hash, &run, []chunk.Hash{run.Tip})
			store := h.station.Cfg.Store
			Check(t, errors.Join(store.Put(block, chunk.Chunk{}), store.Put(signed, chunk.Chunk{}), h.station.Shelve(ctx, []history.Info{info})))
			h.station.Settle(run.Parent.With(info.LastTip()))
		}
	})
	h.leavesOut(one(`"n":1`)...)
	h.shows(one(`"n":2`))
}

// damages are ways to spoil boat a's ledger.
var damages = map[string]func(*chunk.Store, *chunk.Batch){
	"tree": func(store *chunk.Store, b *chunk.Batch) {
		state, _, _ := history.ReadMeta[map[string]any](store, "ledger/state")
		state["Tree"] = chunk.Hash{1}
		b.Set("ledger/state", history.Marshal(state))
	},
	"state":          func(_ *chunk.Store, b *chunk.Batch) { b.Set("ledger/state", []byte("junk")) },
	"missing_state":  func(_ *chunk.Store, b *chunk.Batch) { b.Delete("ledger/state") },
	"commit":         func(_ *chunk.Store, b *chunk.Batch) { b.Set("ledger/commit/00000000", []byte("junk")) },
	"missing_commit": func(_ *chunk.Store, b *chunk.Batch) { b.Delete("ledger/commit/00000000") },
}

func (h *harbour) damage(how string) {
	var b chunk.Batch
	damages[how](h.a.Cfg.Store, &b)
	Check(h, h.a.Cfg.Store.Save(&b))
}

// dropSettledCommits has boat a forget the commits that it has handed over, as it does in time.
func (h *harbour) dropSettledCommits() {
	var runs []history.Info
	Check(h, history.RunIndex{Store: h.a.Cfg.Store}.Each(func(info history.Info) error { runs = append(runs, info); return nil }))
	Check(h, h.a.Unshelve(runs))
}

func TestDamagedLedger(t *testing.T) {
	stories := map[string]story{}
	for how := range damages {
		stories[how] = func(h *harbour) {
			h.bring(h.a, plain, Doc("h1", `"n":1`))
			h.bring(h.a, plain, Doc("h2", `"n":1`))
			h.correct(Patch("h1", `"n":2`))
			h.call(h.a)
			h.dropSettledCommits()
			h.damage(how)
			file := rows(`"n":1`, `"m":2`, `"m":3`)
			if h.atSea {
				if _, err := h.now(h.a, plain, file...); !errors.Is(err, op.ErrUnreachable) || !h.a.Head().IsSettled() {
					h.Errorf("the import gives %v", err)
				}
				h.correct(Put("other", ""))
				h.call(h.a)
			}
			if w := Must(h.now(h.a, plain, file...)); w.Unchanged != 1 || !h.atSea && (w.New != 1 || w.Changed != 1 || w.Contested != 0) {
				h.Errorf("it reports %+v", w)
			}
			h.call(h.a)
			h.shows(rows(`"n":2`, `"m":2`, `"m":3`))
		}
	}
	inBothPlaces(t, stories)
}

// The refusal at sea says to sync. That must do, although nobody has written since the last.
func TestLedgerIsRebuiltByASyncThatBringsNothing(t *testing.T) {
	stories := map[string]story{}
	for how := range damages {
		stories[how] = func(h *harbour) {
			h.atSea = true
			h.bring(h.a, plain, Doc("h1", `"n":1`))
			h.dropSettledCommits()
			h.damage(how)
			file := rows(`"n":2`, `"n":1`)
			if _, err := h.now(h.a, plain, file...); !errors.Is(err, op.ErrUnreachable) {
				h.Fatalf("the import gives %v", err)
			}
			h.bring(h.a, plain, file...)
			h.shows(file)
		}
	}
	inPort(t, stories)
}

func TestLedgerThatDoesNotCountItsNotes(t *testing.T) {
	h := newHarbour(t)
	h.atSea = true
	h.bring(h.a, plain, Doc("h1", `"n":1`))
	h.bring(h.a, plain, Doc("h2", `"n":1`))
	h.correct(Patch("h1", `"n":2`), Patch("h2", `"n":2`))
	h.call(h.a)
	h.dropSettledCommits()
	var b chunk.Batch
	state, _, _ := history.ReadMeta[map[string]any](h.a.Cfg.Store, "ledger/state")
	delete(state, "Notes")
	b.Set("ledger/state", history.Marshal(state))
	Check(h, h.a.Cfg.Store.ScanMeta("ledger/writer/", func(key string, _ []byte) error { b.Delete(key); return nil }))
	Check(h, h.a.Cfg.Store.Save(&b))

	file := rows(`"n":1`, `"n":1`, `"n":1`)
	h.bring(h.a, plain, file...)
	h.leavesOut(file...)
	h.shows(rows(`"n":2`, `"n":2`, `"n":1`))
}

// Random commands on one record, with so few values that they often meet again. The checks go by the list of commands.
func TestLedgerInRandomHistories(t *testing.T) {
	for seed := range max(Sample(40), 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := season{harbour: newHarbour(t), rng: rand.New(rand.NewPCG(uint64(seed), 0))}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(s.story, "\n"))
				}
			}()
			for i := 0; i < 30 && !t.Failed(); i++ {
				s.step()
			}
			s.checkRebuilt()
		})
	}
}

var versions = []string{`"x":1,"y":1`, `"x":2,"y":1`, `"x":2,"y":2`, `"x":1`}

type season struct {
	*harbour
	rng     *rand.Rand
	story   []string
	roots   []chunk.Hash
	last    string // the row that boat a imported last, unless it has reverted anything since
	restore func()
}

func (s *season) did(root chunk.Hash, err error, what ...any) bool {
	s.story = append(s.story, fmt.Sprintln(append(what, root.Short(), err)...))
	if err != nil && !errors.Is(err, op.ErrBadInput) && !errors.Is(err, op.ErrUnreachable) {
		s.Fatal(err)
	} else if err == nil {
		s.roots = append(s.roots, root)
	}
	return err == nil
}

func (s *season) step() {
	s.tick()
	p := Pick(s.rng, []*Peer{s.a, s.a, s.station})
	s.atSea = s.rng.IntN(3) == 0
	s.a.Offline.Store(s.atSea)
	switch roll := s.rng.IntN(16); {
	case roll < 6:
		s.importRow(Doc("h", Pick(s.rng, versions)), roll == 0)
	case roll < 9:
		edit := Pick(s.rng, []string{Patch("h", `"x":1`), Patch("h", `"x":2`), Patch("h", `"z":1`), Put("h", Pick(s.rng, versions)), Remove("h")})
		w, err := p.Commit(ctx, Lines(edit), nil, "")
		s.did(w.Root, err, p == s.a, edit)
	case roll < 13 && len(s.roots) > 0:
		root := s.roots[max(0, len(s.roots)-1-s.rng.IntN(2)*s.rng.IntN(4))]
		if named, err := p.Roots.Resolve(ctx, root.String()); err == nil {
			if w, err := revertOn(p, named); s.did(w.Root, err, p == s.a, "reverts", root.Short()) && p == s.a {
				s.last = ""
			}
		}
	case roll == 13 && s.restore != nil:
		s.call(s.a)
		s.restore()
		s.restore, s.story = nil, append(s.story, "restore")
		s.call(s.a)
	default:
		s.call(s.a)
		if s.story = append(s.story, "call"); s.restore == nil {
			s.restore = s.backUp()
		}
	}
}

func (s *season) state() (state record.State) {
	s.a.Online(func() {
		snapshot := Must(s.a.Views.Snapshot(ctx, s.a.Head(), view.SnapshotOptions{Conflicts: true}))
		defer snapshot.Close()
		state = Must(snapshot.States(ctx, [][]byte{[]byte("dh")}))[0]
	})
	return state
}

func (s *season) importRow(row string, replace bool) {
	w, err := s.now(s.a, options{Replace: replace}, row)
	if !s.did(w.Root, err, "import", row, replace, s.atSea) {
		return
	}
	state := s.state()
	shown := state.Live() && string(state.AppendJSON(nil, []byte("h"))) == row
	switch again := row == s.last && !replace; {
	case again && w.Edits > 0:
		s.Error("the same row was written again")
	case !again && (s.last != "" || replace || w.Edits > 0) && !shown:
		s.Error("the record doesn't show the row")
	case replace && state.HasConflict():
		s.Error("a replaced record has a conflict")
	}
	s.last = row
}

// checkRebuilt checks that a ledger which is read from the commits judges each row as the one that grew with them.
func (s *season) checkRebuilt() {
	s.atSea = false
	judge := func() (verdicts string) {
		for _, fields := range versions {
			w, err := s.now(s.a, options{DryRun: true}, Doc("h", fields))
			verdicts += fmt.Sprintln(w, err)
		}
		return verdicts
	}
	grown := judge()
	if s.damage("state"); judge() != grown {
		s.Errorf("the ledger gave\n%sand once rebuilt\n%s", grown, judge())
	}
}
