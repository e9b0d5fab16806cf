package migrate

import (
	"context"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/seal"
	"tidewater/internal/net/member"
	"tidewater/internal/store/chunk"
)

// attestationPrefix and a root name the signed word of one station, which boats kept before folder 11.
const attestationPrefix = "voucher/"

type attestation struct {
	_         struct{} `cbor:",toarray"`
	Root      chunk.Hash
	Ancestry  history.AncestrySummary
	Station   member.ID
	Signature []byte
}

// inheritAttestations lets a boat go on reading the roots that it had such a word on. It may be at sea.
func inheritAttestations(_ context.Context, db *atlas.DB) error {
	store := db.Store()
	return store.ScanMetaInPages(attestationPrefix, "", func(key string, value []byte) error {
		var b chunk.Batch
		if old := new(attestation); history.Unmarshal(value, old) == nil {
			seal.Inherit(&b, old.Root, old.Station)
		}
		b.Delete(key)
		return store.Apply(&b)
	})
}
