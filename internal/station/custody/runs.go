package custody

import (
	"fmt"
	"slices"

	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A log gives only the numbers of a writer's commits. Whether a commit is in this station's share also depends
// on the size of its run (see history.Info.Key), so a pass must look up each commit that could be. It notes
// the runs that turn out to be others', so that a station that restarts can check its share without asking anyone.
const elsewherePrefix = "station/elsewhere/"

// A runSize is what decides the key of a writer's run. It doesn't depend on the roster.
type runSize struct {
	_                  struct{} `cbor:",toarray"`
	First, Last, Edits uint64
}

// mayBeShare returns a stretch from its first commit that could be in this station's share, and is in none of the known runs.
func (cu *Custodian) mayBeShare(s history.Stretch, known []history.Info) (history.Stretch, bool) {
	keepsSmall := cu.InCustody(s.Writer[:])
	for seq := range s.Missing(known) {
		if keepsSmall || cu.InCustody(history.LargeRunKey(s.Writer, seq)) {
			s.From = seq
			return s, true
		}
	}
	return s, false
}

// accountedFor returns, in order, the runs before any fork of a chain that this station holds or knows to be others'.
func (cu *Custodian) accountedFor(chain history.Chain, end history.Tip) ([]history.Info, error) {
	runs, err := history.RunIndex{Store: cu.store}.Runs(history.StretchTo(0, end))
	if err != nil {
		return nil, err
	}
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return !r.Agrees(chain.Trunk) })
	err = history.ScanMeta(cu.store, fmt.Sprintf("%s%s/", elsewherePrefix, end.Writer), func(_ string, size runSize) error {
		if run := (history.Info{Writer: end.Writer, First: size.First, Last: size.Last, Edits: size.Edits}); !cu.InCustody(run.Key()) {
			runs = append(runs, run)
		}
		return nil
	})
	runs = slices.DeleteFunc(runs, func(r history.Info) bool { return chain.Forked() && r.Last > chain.Trunk.Seq })
	return history.ByWriter(runs)[end.Writer], err
}

// noteElsewhere notes those of the runs that make up the stretches, and are not in this station's share.
func (cu *Custodian) noteElsewhere(stretches []history.Stretch, runs []history.Info) error {
	byWriter := history.ByWriter(runs)
	for _, s := range stretches {
		var b chunk.Batch
		for _, p := range history.Tail(byWriter[s.Writer], s.From-1, history.Tip{Writer: s.Writer, Seq: s.To, Hash: s.End}) {
			if !p.Hearsay && !cu.InCustody(p.Key()) {
				b.Set(fmt.Sprintf("%s%s/%x", elsewherePrefix, p.Writer, p.First), history.Marshal(runSize{First: p.First, Last: p.Last, Edits: p.Edits}))
			}
		}
		if err := cu.store.Apply(&b); err != nil {
			return err
		}
	}
	return nil
}
