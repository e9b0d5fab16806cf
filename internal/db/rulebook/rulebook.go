// Package rulebook commits an atlas's rules, and finds those in force.
//
// Each edition is the annex of a commit without edits, signed by the atlas key. It is in no tree, so it costs a port call
// nothing until it is new, and no revert or merge can take it back. journal/rules.md has the reasons.
package rulebook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/core"
	"tidewater/internal/db/head"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/model/rules"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// An Edition is the rules as they were committed once. The zero value stands for none.
type Edition struct {
	Serial uint64 `cbor:"1,keyasint,omitempty"`
	// Time, in Unix milliseconds, decides between two of which neither replaces the other.
	Time int64  `cbor:"2,keyasint,omitempty"`
	Text []byte `cbor:"3,keyasint,omitempty"`
	// IDKey makes the ids of generalized records. Each edition takes it from the last, so that those stay the same.
	IDKey     []byte `cbor:"4,keyasint,omitempty"`
	Signature []byte `cbor:"5,keyasint,omitempty"`
}

// An annex is a signature, and then an edition without one. What is signed is that edition, after signedPrefix.
const signedPrefix = "tidewater rules\n"

// readAnnex returns the zero edition unless the atlas key has signed the block.
func readAnnex(atlas member.ID, block []byte) (e Edition, _ error) {
	content, _ := editblock.CutAnnex(block)
	if len(content) < ed25519.SignatureSize {
		return e, nil
	}
	signature, body := content[:ed25519.SignatureSize], content[ed25519.SignatureSize:]
	if !atlas.Verify(append([]byte(signedPrefix), body...), signature) {
		return e, nil
	} else if err := history.UnmarshalReceived(body, &e); err != nil {
		return e, fmt.Errorf("they need a later version of tidewater: %v", err)
	}
	e.Signature = bytes.Clone(signature)
	return e, nil
}

// An Entry is an edition with the root of its commit.
type Entry struct {
	Edition Edition
	Root    chunk.Hash
	// Annex is the hash of the edition's block. If it is set and the edition is zero, the commit is a copy that lacks that.
	Annex    chunk.Hash `cbor:",omitzero"`
	Replaces []string   `cbor:",omitempty"`
	// Rivals are, for the entry in force, the others that nothing has replaced.
	Rivals []Entry `cbor:"-"`
}

// notePrefix and a writer hold the Entry of that writer's commit, so that it is aboard at sea. Its edition is zero unless the atlas key signed it.
const notePrefix = "rules/"

// A Book knows the rules that a peer has met. It is safe for concurrent use.
type Book struct {
	db   *atlas.DB
	self *member.Identity

	committing sync.Mutex

	mu     sync.Mutex
	read   map[string]Entry // by the writers that have notes; nil until those are loaded
	text   []byte           // that was last parsed
	parsed *rules.Rules
}

// New returns the book of a peer.
func New(db *atlas.DB, self *member.Identity) *Book { return &Book{db: db, self: self} }

// InForce returns the rules of the head and of some other versions. If there are no others, a boat also counts all that
// it has read before. With an error, they are the newest that it could read.
func (b *Book) InForce(ctx context.Context, others ...history.Version) (Entry, *rules.Rules, error) {
	entries, err := b.entries(ctx, others)
	entry := prevailing(entries)
	if entry.Edition.Serial == 0 {
		return entry, nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.parsed == nil || !bytes.Equal(b.text, entry.Edition.Text) {
		parsed, unknown := rules.Parse(entry.Edition.Text)
		if unknown != nil { // they were checked when they were committed
			return entry, nil, cmp.Or(err, fmt.Errorf("the atlas's rules need a later version of tidewater: %v", unknown))
		}
		b.text, b.parsed = entry.Edition.Text, parsed
	}
	return entry, b.parsed, err
}

// entries returns those that count for InForce, in order of their commits' writers.
func (b *Book) entries(ctx context.Context, others []history.Version) (entries []Entry, _ error) {
	ctx = fetch.AsBestEffort(ctx, nil) // commits are never collected
	current, release := b.db.HoldHead()
	defer release()
	err := b.load()
	held := map[string]bool{}
	for _, v := range append(slices.Clip(others), current) {
		if err == nil {
			err = b.learn(ctx, v, held)
		}
	}
	all := err != nil || len(others) == 0 && b.self.Role() != member.Station
	if err != nil {
		err = fmt.Errorf("read the atlas's newest rules: %w", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, writer := range slices.Sorted(maps.Keys(b.read)) {
		if e := b.read[writer]; (all || held[writer]) && (e.Edition.Serial > 0 || e.isLost()) {
			entries = append(entries, e)
		}
	}
	return entries, err
}

func (b *Book) load() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.read != nil {
		return nil
	}
	b.read = map[string]Entry{}
	return history.SkipUnreadable(history.ScanMeta(b.db.Reader().Store, notePrefix, func(key string, e Entry) error {
		b.read[strings.TrimPrefix(key, notePrefix)] = e
		return nil
	}))
}

// learn reads the editions of a version that are new to the book, and adds the writers of all to held.
func (b *Book) learn(ctx context.Context, v history.Version, held map[string]bool) error {
	writers, err := history.RulesWriters(ctx, b.db.Reader(), v)
	var want []history.Stretch
	b.mu.Lock()
	for _, w := range writers {
		held[w.String()] = true
		if _, known := b.read[w.String()]; !known {
			want = append(want, history.Stretch{Writer: w, From: 1, To: 1})
		}
	}
	b.mu.Unlock()
	if len(want) == 0 {
		return err
	}
	defer b.db.Work()()
	runs, err := b.db.Commits.FindRuns(ctx, want)
	for _, s := range want {
		at := slices.IndexFunc(runs, func(r history.Info) bool { return r.Writer == s.Writer && r.First == 1 })
		if at < 0 {
			err = cmp.Or(err, op.Unreachable("no peer in reach has their commit"))
		} else if failed := b.note(ctx, runs[at]); failed != nil {
			err = cmp.Or(err, failed)
		}
	}
	return err
}

func (b *Book) note(ctx context.Context, run history.Info) error {
	commits, err := b.db.ReadRun(ctx, run, nil)
	if err != nil {
		return err
	}
	signed, err := b.db.LoadRun(ctx, run)
	if err != nil {
		return err
	}
	entry := Entry{Root: commits[0].Hash, Annex: commits[0].Outline, Replaces: replacedBy(commits[0].Message)}
	if annex := commits[0].Outline; slices.Contains(signed.Blocks, annex) {
		block, err := chunk.GetOne(ctx, b.db.Reader().Source(run.Key()), annex)
		if err != nil {
			return err
		}
		if entry.Edition, err = readAnnex(b.self.Atlas(), block.Data); err != nil {
			return err
		} else if entry.Edition.Serial == 0 {
			entry = Entry{Root: entry.Root}
		}
	}
	var batch chunk.Batch
	batch.Set(notePrefix+run.Writer.String(), history.Marshal(entry))
	_ = b.db.Persist(&batch) // on a full disk it is read again after a restart
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read[run.Writer.String()] = entry
	return nil
}

// Commit makes some YAML the rules. They replace all that InForce would choose among.
func (b *Book) Commit(ctx context.Context, text []byte, others ...history.Version) (Entry, error) {
	if _, err := rules.Parse(text); err != nil {
		return Entry{}, err
	}
	b.committing.Lock()
	defer b.committing.Unlock()
	earlier, err := b.entries(ctx, others)
	if err != nil {
		return Entry{}, err
	}
	serial, replaces := successorOf(earlier)
	e := Edition{Serial: serial, Time: b.db.Config().Now().UnixMilli(), Text: text, IDKey: prevailing(earlier).Edition.IDKey}
	entryOf := func(c core.Logged) Entry {
		return Entry{Edition: e, Root: c.Hash, Annex: c.Outline, Replaces: replaces}
	}
	if e.IDKey == nil {
		e.IDKey = make([]byte, 32)
		rand.Read(e.IDKey)
	}
	body := history.Marshal(e)
	if e.Signature, err = b.self.SignAsAtlas("commit rules", append([]byte(signedPrefix), body...)); err != nil {
		return Entry{}, err
	}
	current, release := b.db.HoldHead()
	defer release()
	commits, err := b.db.Write(ctx, head.Command{
		Parent: current, Writer: head.RulesWriter, Message: messageOf(serial, replaces),
		Header: history.Header{Kind: history.Import}, Outline: slices.Concat(e.Signature, body), // only an import can have an annex
		Also: func(_ context.Context, batch *chunk.Batch, commits []core.Logged) error {
			batch.Set(notePrefix+commits[0].Dot.Writer.String(), history.Marshal(entryOf(commits[0])))
			return nil
		},
	})
	if err != nil {
		return Entry{}, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.read[commits[0].Dot.Writer.String()] = entryOf(commits[0])
	return entryOf(commits[0]), nil
}
