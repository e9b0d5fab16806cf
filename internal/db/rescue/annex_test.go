package rescue_test

import (
	"errors"
	"regexp"
	"slices"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/model/editblock"
	"tidewater/internal/model/history"
	"tidewater/internal/store/chunk"
)

func TestRescue_KeepsAnAnnex(t *testing.T) {
	for name, writer := range map[string]head.WriterChoice{"outline": head.ImportWriter, "rules": head.RulesWriter} {
		t.Run(name, func(t *testing.T) {
			station, boat, _ := newVoyage(t)
			Must(boat.Write(ctx, head.Command{Parent: boat.Head(), Writer: writer, Header: history.Header{Kind: history.Import}, Outline: []byte("text")}))
			file, annex := fileOf(boat), regexp.MustCompile(`,"annex":"[^"]*"`)
			if _, err := tryCommit(station, annex.ReplaceAllString(file, `,"annex":"AAAA"`)); !errors.Is(err, op.ErrBadInput) {
				t.Errorf("a changed annex gives %v", err)
			}
			if _, err := tryCommit(station.Sea.Add(), annex.ReplaceAllString(file, "")); errors.Is(err, op.ErrBadInput) != (name == "rules") {
				t.Errorf("a missing annex gives %v", err)
			}
			run := Must(station.LoadRun(ctx, station.LastRun(commit(station, file).Root)))
			if block := chunk.Sum(editblock.Annex([]byte("text"))); !slices.Contains(run.Blocks, block) || !station.Store().Has(block) {
				t.Error("the copy lacks the annex")
			}
		})
	}
}
