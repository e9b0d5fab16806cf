package tidewater

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/db/core"
	"tidewater/internal/db/publish"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/merge/fetch"
	"tidewater/internal/model/history"
	"tidewater/internal/model/rules"
)

// This file sets the rules, and publishes the records that meet them.

// A RuleSet is an atlas's rules. Its Serial is 0 if there are none.
type RuleSet struct {
	Root   string `json:"root,omitempty"` // of their commit
	Serial uint64 `json:"serial"`
	Text   string `json:"text"` // YAML, as it was given
	// Doubt says why these may not be the rules that are meant, as when two were committed at once, and what to do.
	Doubt string `json:"doubt,omitempty"`
	Stale *Stale `json:"stale,omitempty"`
	// Editable says, in a result of DB.Rules, that this peer has the atlas key.
	Editable bool `json:"editable,omitempty"`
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
		return RuleSet{Doubt: e.Doubt()}
	}
	return RuleSet{Root: e.Root.String(), Serial: e.Edition.Serial, Text: string(e.Edition.Text), Doubt: e.Doubt()}
}

// SetRules implements DB.
func (p *Peer) SetRules(ctx context.Context, yaml string) (RuleSet, error) {
	return p.setRules(ctx, yaml, nil)
}

// ReplaceRules implements DB.
func (p *Peer) ReplaceRules(ctx context.Context, edited RuleSet) (RuleSet, error) {
	return p.setRules(ctx, edited.Text, &edited.Root)
}

func (p *Peer) setRules(ctx context.Context, yaml string, replaces *string) (RuleSet, error) {
	ctx = op.Begin(ctx)
	p.settingRules.Lock()
	defer p.settingRules.Unlock()
	if err := rules.CheckTyping([]byte(yaml)); err != nil {
		return RuleSet{}, err
	}
	newest, _, err := p.core.Fresh(ctx) // or rules that it has missed could prevail over these
	if err != nil {
		return RuleSet{}, err
	}
	if replaces != nil {
		last, _, err := p.core.Rules.InForce(ctx, newest)
		if err != nil {
			return RuleSet{}, err
		} else if ruleSetOf(last).Root != *replaces {
			return RuleSet{}, op.BadInput("the rules have changed since you read them, so nothing was committed; " +
				"copy your text, sync, and make your change to the new ones")
		}
	}
	entry, err := p.core.Rules.Commit(ctx, []byte(yaml), newest)
	if err != nil {
		return RuleSet{}, err
	}
	return ruleSetOf(entry), p.settleIfAlone(ctx, entry.Root.String())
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
	set.Stale, set.Editable = stale, p.core.Self.HoldsAtlasKey()
	return set, nil
}

// PublishOptions are the optional parts of a publication.
type PublishOptions struct {
	Root   string `json:"root,omitempty"`    // to publish, if not the head. The rules are the newest all the same
	DryRun bool   `json:"dry_run,omitempty"` // return the counts or the refusal, and write nothing
	// Anyway lets records go that break a rule. It never lets out what the rules withhold or generalize.
	Anyway bool `json:"anyway,omitempty"`
	// Accept has the names that a refusal has given to records which become exact, or are pointed out.
	Accept []string `json:"accept,omitempty"`
}

// PublishResult describes a publication. Show the user Exposed, as a history can't be erased, and Held.
type PublishResult = publish.Result

// TakeOptions are what [Peer.Publish] passes to DB.TakePublication.
type TakeOptions = publish.TakeOptions

// ShowOptions are what it passes to DB.ShowPublication.
type ShowOptions = publish.ShowOptions

// A Publication is the last one that a peer has made to a public atlas.
type Publication struct {
	Atlas  string    `json:"atlas"`  // the public one's id
	Source string    `json:"source"` // the root that was published
	Root   string    `json:"root"`   // of the public atlas, after that
	Time   time.Time `json:"time"`
}

// Publish makes another atlas show what this one does, under the rules, by one commit of what differs. That atlas is
// never given what the rules hide. public must be one of its stations, and it must be new or have come from this
// atlas. For a dry run, nil stands for a new one.
//
// Both atlases must have a fresh root, or it fails with ErrUnreachable. Whatever may be a leak is refused with ErrBadInput.
// Even then, what the rules withhold is withdrawn.
func (p *Peer) Publish(ctx context.Context, public DB, o PublishOptions) (PublishResult, error) {
	ctx = fetch.ForTrees(op.Begin(ctx))
	p.publishing.Lock()
	defer p.publishing.Unlock()
	fresh, clock, err := p.core.Fresh(ctx)
	if err != nil {
		return PublishResult{}, fmt.Errorf("find the newest rules: %w", err)
	}
	defer p.core.DB.Hold(fresh.Bases...)()
	source, release, err := p.core.DB.Roots.ResolveToRead(ctx, o.Root)
	defer release()
	if err != nil {
		return PublishResult{}, p.core.Explain(ctx, err)
	}
	head, release := p.core.DB.HoldHead()
	defer release()
	q := publish.Request{Atlas: p.Atlas(), Source: source, IsChosen: o.Root != "", Clock: clock, Accept: o.Accept, DryRun: o.DryRun, Anyway: o.Anyway}
	isLevel, err := history.NewPast(ctx, p.core.DB.Reader(), head).HasVersion(fresh)
	if err != nil {
		return PublishResult{}, err
	}
	if q.Newest = []history.Version{head, fresh}; isLevel && p.core.IsStation() {
		q.Newest = q.Newest[:1]
	} else if isLevel { // a boat's pending row may lie over a record that is not aboard
		q.Newest = []history.Version{fresh, head}
	}
	entry, _, err := p.core.Rules.InForce(ctx, source.Version, fresh)
	if err != nil {
		return PublishResult{}, err
	}
	q.Edition, q.Rules, q.Flaw = entry.Strictest()
	q.IsRestored, q.IsStale = p.core.IsRestoredAlone(), !q.IsChosen && !isLevel && p.core.WorkingStation() == nil
	if q.To, err = p.describePublic(ctx, public, o.DryRun); err != nil {
		return PublishResult{}, err
	}
	if last := q.To.Last.Source; last != "" && last != source.Hash.String() {
		q.IsBehind = !p.follows(ctx, source.Version, last, isLevel)
	}
	result, err := publish.Run(ctx, p.core.DB, q)
	result.Doubt = entry.Doubt()
	if err == nil && !o.DryRun { // so that the next publication, and a review, can still read that root
		if _, err := p.Tag(op.Afresh(ctx), "published-"+q.To.Atlas, result.Source); err != nil {
			p.core.Log.Warn("the root is published, but could not be tagged", "error", err)
		}
	}
	return result, p.core.Explain(ctx, err, source.Version)
}

// follows reports whether a head is known to hold an earlier root. One that is level with the stations holds all that they have collected.
func (p *Peer) follows(ctx context.Context, head history.Version, root string, isLevel bool) bool {
	earlier, err := p.core.DB.Roots.Resolve(ctx, root)
	holds := false
	if err == nil {
		holds, err = history.NewPast(ctx, p.core.DB.Reader(), head).HasVersion(earlier.Version)
		err = p.core.DB.Roots.Explain(ctx, err, earlier.Version)
	}
	return holds || isLevel && errors.Is(err, core.ErrCollected)
}

// describePublic brings an atlas to a fresh root. It refuses one whose own records a publication would delete.
func (p *Peer) describePublic(ctx context.Context, public DB, dryRun bool) (to publish.Public, err error) {
	if public == nil && dryRun {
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
	case status.Atlas == p.Atlas():
		return to, op.BadInput("that is a member of this atlas, and every member can read everything; publish to a new folder")
	case status.Role != "station":
		return to, op.BadInput("that is a %s of its atlas; publish to one of its stations", status.Role)
	}
	synced, err := public.Sync(ctx, SyncOptions{})
	if err != nil {
		return to, fmt.Errorf("settle the public atlas: %w", err)
	} else if isAlone := status.Stale != nil && status.Stale.Restored; !synced.Fresh && !isAlone {
		return to, op.Unreachable("too few of the public atlas's stations are in reach to say what it shows, so nothing was published")
	}
	to = publish.Public{Atlas: status.Atlas, Root: synced.Root, Show: public.ShowPublication, Take: public.TakePublication}
	last, known := publish.LastStamp(p.core.Store, to.Atlas, to.Root)
	if !known {
		last, err = p.lastStamp(ctx, public, to.Root)
	}
	to.Last = last
	return to, err
}

// lastStamp reads the public atlas's log, so that what it says binds every peer that publishes there.
func (p *Peer) lastStamp(ctx context.Context, public DB, root string) (last publish.Stamp, _ error) {
	for _, limit := range []int{1, 100, 0} {
		log, err := public.Log(ctx, root, limit)
		if err != nil || len(log) == 0 {
			return last, err
		}
		for _, c := range log {
			if s, ok := publish.ParseStamp(c.Message, c.Time); ok && s.Atlas == p.Atlas() && (last.Atlas == "" || s.Serial > last.Serial) {
				last = s
			}
		}
		if last.Atlas != "" {
			return last, nil
		}
	}
	return last, op.BadInput("that atlas has commits, and none is a publication of this one, so its records would be lost; publish to a new folder")
}

// ShowPublication implements DB.
func (p *Peer) ShowPublication(ctx context.Context, o ShowOptions, w io.Writer) error {
	ctx = fetch.ForTrees(op.Begin(ctx))
	return p.core.Explain(ctx, publish.Show(ctx, p.core.DB, o, w))
}

// TakePublication implements DB.
func (p *Peer) TakePublication(ctx context.Context, frames io.Reader, o TakeOptions) (root string, err error) {
	ctx = op.Begin(ctx)
	if !p.core.IsStation() {
		return "", op.BadInput("only a station takes a publication")
	}
	taken, err := publish.Take(fetch.ForTrees(ctx), p.core.DB, frames, o)
	if err != nil {
		return "", err
	}
	if err := p.core.Settle(ctx); err != nil { // to pass that on would say that nothing was published
		p.core.Log.Warn("the publication is saved, but not settled yet; run sync on the public atlas", "error", err)
		p.core.NoteWrite()
	}
	ctx = op.Afresh(ctx)
	head, err := p.core.DB.Roots.Resolve(ctx, "")
	if err != nil {
		return "", err
	} else if alone, err := history.NewPast(ctx, p.core.DB.Reader(), taken).HasVersion(head.Version); !alone {
		return "", cmp.Or(err, op.Unreachable("the publication is saved, but the public atlas has changed at another station meanwhile; publish again"))
	}
	return head.Hash.String(), nil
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
