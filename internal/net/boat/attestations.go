package boat

import (
	"tidewater/internal/model/history"
	"tidewater/internal/net/exchange"
	"tidewater/internal/store/chunk"
)

// keepAttestation takes in an attestation, if there is one that can be believed. Losing it
// only means that some commits are carried which could have been read.
func (b Boat) keepAttestation(v *exchange.Attestation) error {
	if v == nil || len(v.Ancestry.Holds) == 0 || !b.X.Believes(*v) {
		return nil
	}
	var batch chunk.Batch
	ancestrySummaries := b.DB.Ancestry().Summaries
	ancestrySummaries.Add(v.Root, v.Ancestry)
	ancestrySummaries.Save(&batch, v.Root)
	batch.Set(exchange.AttestationPrefix+v.Root.String(), history.Marshal(v))
	return b.X.Store.Apply(&batch)
}

// HasAttestation reports whether a station that is still believed has signed its word on a root.
func HasAttestation(x *exchange.Exchange, root chunk.Hash) bool {
	v, ok, _ := history.ReadMeta[exchange.Attestation](x.Store, exchange.AttestationPrefix+root.String())
	return ok && x.Believes(v)
}

// attestationsUnder returns those that this boat has for the roots that its head and the runs build on.
func (b Boat) attestationsUnder(runs []history.Info) (attestations []exchange.Attestation, err error) {
	for _, h := range history.BasesOf(runs, b.DB.Head().Bases...) {
		if v, ok, err := history.ReadMeta[exchange.Attestation](b.X.Store, exchange.AttestationPrefix+h.String()); history.SkipUnreadable(err) != nil {
			return nil, err
		} else if ok && err == nil {
			attestations = append(attestations, v)
		}
	}
	return attestations, nil
}
