package tidewater

import (
	"context"

	"tidewater/internal/base/op"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/model/history"
	"tidewater/internal/model/rules"
)

// A RuleSet is an atlas's rules. Its Serial is 0 if there are none.
type RuleSet struct {
	Root   string `json:"root,omitempty"` // of their commit
	Serial uint64 `json:"serial"`
	Text   string `json:"text"` // YAML, as it was given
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
	entry, _, err := p.core.Rules.InForce(op.Begin(ctx))
	if err != nil {
		return RuleSet{}, err
	}
	return ruleSetOf(entry), nil
}
