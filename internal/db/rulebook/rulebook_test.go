package rulebook_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater"
	"tidewater/internal/db/head"
	"tidewater/internal/db/rulebook"
	"tidewater/internal/model/history"
	"tidewater/internal/peer"
)

// Any member can write a commit that looks like one of rules, or repeat an old one.
func TestOnlySignedRulesCount(t *testing.T) {
	p, err := tidewater.Init(t.TempDir(), 0, tidewater.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	core, ctx := peer.Of(p), t.Context()
	first, err := core.Rules.Commit(ctx, []byte("{}"))
	if err != nil {
		t.Fatal(err)
	}
	second, err := core.Rules.Commit(ctx, []byte("required: [sex]"))
	if err != nil || !slices.Equal(first.Edition.IDKey, second.Edition.IDKey) {
		t.Fatalf("the key of ids has changed, or: %v", err)
	}
	old := first.Edition
	old.Signature = nil
	higher := history.Marshal(rulebook.Edition{Serial: 9, Text: []byte("{}")})
	for _, annex := range [][]byte{
		nil, []byte("short"),
		slices.Concat(first.Edition.Signature, history.Marshal(old)),
		slices.Concat(second.Edition.Signature, higher),
		slices.Concat(core.Self.Sign(append([]byte("tidewater rules\n"), higher...)), higher),
	} {
		c := head.Command{Parent: core.DB.Head(), Writer: head.RulesWriter, Header: history.Header{Kind: history.Import}, Outline: annex}
		if _, err := core.DB.Write(ctx, c); err != nil {
			t.Fatal(err)
		}
		if got, _, err := rulebook.New(core.DB, core.Self).InForce(ctx); err != nil || got.Root != second.Root {
			t.Fatalf("serial %d is in force, of root %s: %v", got.Edition.Serial, got.Root, err)
		}
	}
}

func TestAPatchOfHalfAMeasurementIsChecked(t *testing.T) {
	p, err := tidewater.Init(t.TempDir(), 0, tidewater.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	if _, err := p.SetRules(t.Context(), "ranges: {'measurement:length': [0, 200]}"); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		edit     string
		breaches bool
	}{
		{`{"op":"put","doc":{"occurrenceID":"a","measurementType":"weight","measurementValue":4100}}`, false},
		{`{"op":"patch","id":"a","set":{"measurementType":"length"}}`, true},
		{`{"op":"patch","id":"a","set":{"measurementValue":41}}`, false},
		{`{"op":"patch","id":"a","set":{"measurementValue":410}}`, true},
	} {
		r, err := p.Commit(t.Context(), strings.NewReader(c.edit), tidewater.CommitOptions{})
		if err != nil || (r.Breaches != nil) != c.breaches || c.breaches && r.Breaches.Count != 1 {
			t.Errorf("%s: %+v, %v", c.edit, r.Breaches, err)
		}
	}
}
