package tidewater

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/publish"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/rules"
	"tidewater/internal/store/chunk"
)

// This file sets the rules, and publishes the records that meet them.

// A RuleSet is an atlas's rules. Its Serial is 0 if there are none.
type RuleSet struct {
	Root   string `json:"root,omitempty"` // of their commit
	Serial uint64 `json:"serial"`
	Text   string `json:"text"` // YAML, as it was given
	Stale  *Stale `json:"stale,omitempty"`
}

// A Breach is a field of a record that breaks a rule.
type Breach = rules.Breach

// Breaches counts some, and has the first ten.
type Breaches = rules.Breaches

// Checker returns what finds the breaches of records. Its methods work if it is nil, as it is for no rules.
func (s RuleSet) Checker() (*rules.Rules, error) {
	if s.Serial == 0 {
		return nil, nil
	}
	return rules.Parse([]byte(s.Text))
}

func ruleSetOf(e rulebook.Entry) RuleSet {
	if e.Edition.Serial == 0 {
		return RuleSet{}
	}
	return RuleSet{Root: e.Root.String(), Serial: e.Edition.Serial, Text: string(e.Edition.Text)}
}

// SetRules implements DB.
func (p *Peer) SetRules(ctx context.Context, yaml string) (RuleSet, error) {
	ctx = op.Begin(ctx)
	if _, err := rules.Parse([]byte(yaml)); err != nil {
		return RuleSet{}, err
	}
	newest, err := p.newest(ctx)
	if err != nil {
		return RuleSet{}, err
	}
	entry, err := p.core.Rules.Commit(ctx, []byte(yaml), newest)
	if err != nil {
		return RuleSet{}, err
	}
	return ruleSetOf(entry), p.settleIfAlone(ctx, entry.Root.String())
}

// newest returns the newest version that the stations know, for a command that must not go by old rules.
func (p *Peer) newest(ctx context.Context) (history.Version, error) {
	if err := p.core.AwaitHead(ctx); err != nil || p.core.IsStation() {
		return p.core.DB.Head(), err
	}
	root, err := p.core.NewestRoot(ctx)
	return history.Settled(root), err
}

// Rules implements DB.
func (p *Peer) Rules(ctx context.Context) (RuleSet, error) {
	ctx = op.Begin(ctx)
	if err := p.core.AwaitHead(ctx); err != nil {
		return RuleSet{}, err
	}
	stale := p.stale("")
	entry, _, err := p.core.Rules.InForce(ctx)
	if err != nil {
		return RuleSet{}, err
	}
	set := ruleSetOf(entry)
	set.Stale = stale
	return set, nil
}

// PublishOptions are the optional parts of a publication.
type PublishOptions struct {
	Root   string `json:"root,omitempty"`    // to publish, if not the head. The rules are the highest all the same
	DryRun bool   `json:"dry_run,omitempty"` // return the counts or the refusal, and write nothing
	// Anyway lets records go that break a rule. It never lets out what the rules withhold or generalize.
	Anyway bool `json:"anyway,omitempty"`
}

// PublishResult describes a publication. Show the user Exposed, Released, Idle and Unplaced, as each may mean a leak.
type PublishResult = publish.Result

// TakeOptions are what [Peer.Publish] passes to DB.TakePublication.
type TakeOptions = publish.TakeOptions

// A Publication is the last one that a peer has made to a public atlas.
type Publication struct {
	Atlas  string    `json:"atlas"`  // the public one's id
	Source string    `json:"source"` // the root that was published
	Root   string    `json:"root"`   // of the public atlas, after that
	Time   time.Time `json:"time"`
}

// publicationMessage is all that a public commit says, besides a credit. It has the source's atlas and the rules' serial.
const publicationMessage = "Published from atlas %s under rules of serial %d"

// Publish makes another atlas show what this one does, under the rules, by one commit of what differs. That atlas is
// never given what the rules hide. public must be one of its stations, and it must be new or have come from this
// atlas. For a dry run, nil stands for a new one.
func (p *Peer) Publish(ctx context.Context, public DB, o PublishOptions) (PublishResult, error) {
	ctx = fetch.ForTrees(op.Begin(ctx))
	p.publishing.Lock()
	defer p.publishing.Unlock()
	newest, err := p.newest(ctx)
	if err != nil {
		return PublishResult{}, fmt.Errorf("find the newest rules: %w", err)
	}
	q := publish.Request{DryRun: o.DryRun, Anyway: o.Anyway}
	source, release, err := p.core.DB.Roots.ResolveToRead(ctx, o.Root)
	defer release()
	if err != nil {
		return PublishResult{}, p.core.Explain(ctx, err)
	}
	if q.Source = source; o.Root == "" && p.core.IsStation() {
		q.Newest = source
	} else if q.Newest, err = p.core.DB.Roots.Name(ctx, newest); err != nil {
		return PublishResult{}, err
	}
	defer p.core.DB.Hold(q.Newest.Version.Bases...)()
	entry, inForce, err := p.core.Rules.InForce(ctx, source.Version, newest)
	if err != nil {
		return PublishResult{}, err
	}
	q.Edition, q.Rules = entry.Edition, inForce
	q.Message = fmt.Sprintf(publicationMessage, p.core.Self.Atlas(), q.Edition.Serial)
	if q.To, err = p.describePublic(ctx, public, o.DryRun); err != nil {
		return PublishResult{}, err
	}
	result, err := publish.Run(ctx, p.core.DB, q)
	if err == nil && !o.DryRun { // so that the next publication, and a review, can still read that root
		if _, err := p.Tag(op.Afresh(ctx), "published-"+q.To.Atlas, result.Source); err != nil {
			p.core.Log.Warn("the root is published, but could not be tagged", "error", err)
		}
	}
	return result, p.core.Explain(ctx, err, source.Version)
}

// describePublic refuses an atlas whose own records a publication would delete.
func (p *Peer) describePublic(ctx context.Context, public DB, dryRun bool) (to publish.Public, err error) {
	if public == nil && dryRun {
		to.Serial = func(context.Context) (uint64, error) { return 0, nil }
		to.Each = func(context.Context, func(_, _ []byte) error) error { return nil }
		return to, nil
	} else if public == nil {
		return to, op.BadInput("name the atlas to publish to")
	}
	if err := public.AwaitCaughtUp(ctx); err != nil {
		return to, err
	}
	status, err := public.OwnStatus(ctx)
	switch {
	case err != nil:
		return to, err
	case status.Atlas == p.core.Self.Atlas().String():
		return to, op.BadInput("that is a member of this atlas, and every member can read everything; publish to a new folder")
	case status.Role != "station":
		return to, op.BadInput("that is a %s of its atlas; publish to one of its stations", status.Role)
	}
	if to.Atlas, to.Root = status.Atlas, status.Root; !status.Settled && !dryRun {
		synced, err := public.Sync(ctx, SyncOptions{})
		if to.Root = synced.Root; err != nil {
			return to, fmt.Errorf("settle the public atlas: %w", err)
		}
	}
	to.Serial = func(ctx context.Context) (uint64, error) { return p.lastSerial(ctx, public, to.Root) }
	to.Each = func(ctx context.Context, f func(id, fields []byte) error) error {
		return eachPacked(ctx, public, to.Root, f)
	}
	to.Take = public.TakePublication
	return to, nil
}

// lastSerial reads that of the rules from the public atlas's log, so that it binds every peer that publishes there.
func (p *Peer) lastSerial(ctx context.Context, public DB, root string) (highest uint64, _ error) {
	for _, limit := range []int{1, 100, 0} {
		log, err := public.Log(ctx, root, limit)
		if err != nil || len(log) == 0 {
			return 0, err
		}
		found := false
		for _, c := range log {
			var atlas string
			var serial uint64
			if _, err := fmt.Sscanf(c.Message, publicationMessage, &atlas, &serial); err == nil && atlas == p.core.Self.Atlas().String() {
				highest, found = max(highest, serial), true
			}
		}
		if found {
			return highest, nil
		}
	}
	return 0, op.BadInput("that atlas has commits, and none is a publication of this one, so its records would be lost; publish to a new folder")
}

// eachPacked passes f the id and the fields of each record of a root.
func eachPacked(ctx context.Context, db DB, root string, f func(id, fields []byte) error) error {
	packed, w := io.Pipe()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, err := db.Query(ctx, Query{Root: root, Scan: true, Packed: true}, w)
		w.CloseWithError(err)
	}()
	defer func() { packed.Close(); <-ended }()
	in := bufio.NewScanner(packed)
	in.Buffer(make([]byte, 256<<10), chunk.MaxSize)
	in.Split(splitPacked)
	for in.Scan() {
		fieldsAt := packedHeader + binary.BigEndian.Uint32(in.Bytes())
		if err := f(in.Bytes()[packedHeader:fieldsAt], in.Bytes()[fieldsAt:]); err != nil {
			return err
		}
	}
	return in.Err()
}

// TakePublication implements DB.
func (p *Peer) TakePublication(ctx context.Context, frames io.Reader, o TakeOptions) (root string, err error) {
	ctx = op.Begin(ctx)
	if !p.core.IsStation() {
		return "", op.BadInput("only a station takes a publication")
	} else if err := publish.Take(fetch.ForTrees(ctx), p.core.DB, frames, o); err != nil {
		return "", err
	}
	if err := p.core.Settle(ctx); err != nil { // to pass that on would say that nothing was published
		p.core.Log.Warn("the publication is saved, but not settled yet; run sync on the public atlas", "error", err)
		p.core.NoteWrite()
	}
	head, err := p.core.DB.Roots.Resolve(op.Afresh(ctx), "")
	return head.Hash.String(), err
}

// Publications implements DB.
func (p *Peer) Publications(context.Context) ([]Publication, error) {
	notes, err := publish.Notes(p.core.Store)
	all := make([]Publication, len(notes))
	for i, n := range notes {
		all[i] = Publication{n.Atlas, n.Source, n.Root, time.UnixMilli(n.Time).UTC()}
	}
	return all, err
}
