package boat

import (
	"tidewater/internal/chunk"
	"tidewater/internal/exchange"
	"tidewater/internal/history"
)

const voucherPrefix = "voucher/"

// keepVoucher takes in a voucher, if there is one that can be believed. Losing it
// only means that some commits are carried which could have been read.
func (b Boat) keepVoucher(v *exchange.Voucher) error {
	if v == nil || !b.X.Believes(*v) {
		return nil
	}
	var batch chunk.Batch
	pedigrees := b.DB.Kin().Pedigrees
	pedigrees.Add(v.Root, v.Pedigree)
	pedigrees.Save(&batch, v.Root)
	batch.Set(voucherPrefix+v.Root.String(), history.Marshal(v))
	return b.X.Store.Apply(&batch)
}

// HasVoucher reports whether a station that is still believed has signed its word on a root.
func HasVoucher(x *exchange.Exchange, root chunk.Hash) bool {
	v, ok, _ := history.ReadNote[exchange.Voucher](x.Store, voucherPrefix+root.String())
	return ok && x.Believes(v)
}

// vouchersUnder returns those that this boat has for the roots that its head and the runs build on.
func (b Boat) vouchersUnder(runs []history.Info) (vouchers []exchange.Voucher, err error) {
	for _, h := range history.BasesOf(runs, b.DB.Head().Bases...) {
		if v, ok, err := history.ReadNote[exchange.Voucher](b.X.Store, voucherPrefix+h.String()); history.SkipUnreadable(err) != nil {
			return nil, err
		} else if ok && err == nil {
			vouchers = append(vouchers, v)
		}
	}
	return vouchers, nil
}
