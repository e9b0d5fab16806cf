package rescue

import (
	"context"
	"errors"

	"tidewater/internal/db/atlas"
	"tidewater/internal/db/recovery"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

// A commit's header may name an annex. A copy gets that if the store has it, so the file takes it from store to store.

// annexOf returns the content of a commit's annex, or nil if the store lacks it, as the run of a copy may.
func annexOf(ctx context.Context, db *atlas.DB, o recovery.Original) []byte {
	if o.Outline.IsZero() {
		return nil
	}
	block, _ := chunk.GetOne(ctx, db.Store(), o.Outline) // damage to it must not keep the edits aboard
	content, _ := editblock.CutAnnex(block.Data)
	return content
}

var errNoRules = errors.New("this commit of rules lacks their text, which an earlier version didn't print; print the file again, " +
	"or take this line out and commit the rules again")

// storeAnnex saves the annex of a header line. Rules would be none at all without theirs.
func storeAnnex(db *atlas.DB, o recovery.Original, content []byte) error {
	block := editblock.Annex(content)
	switch {
	case content == nil && history.WritesRules(o.Origin().Writer) && !db.Store().Has(o.Outline):
		return badLine{errNoRules}
	case content == nil:
		return nil
	case len(content) > history.MaxOutline || chunk.Sum(block) != o.Outline:
		return badLine{errBadHeader}
	}
	_, err := db.Commits.PutBlock(block)
	return err
}
