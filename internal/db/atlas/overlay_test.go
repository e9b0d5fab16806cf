package atlas_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/op"
	. "tidewater/internal/db/atlas/atlastest"
	"tidewater/internal/db/head"
	"tidewater/internal/db/view"
	"tidewater/internal/model/history"
	"tidewater/internal/model/index"
	"tidewater/internal/model/record"
)

// A script makes one commit after another to one record, by the words of a case.
type script struct {
	*Peer
	id      []byte
	imports []record.Commit
	settled record.Dot      // the commit that wrote the record
	refused bool            // Write has refused an edit
	earlier history.Version // the parent of the last commit
}

func (s *script) row(o record.Op) record.Edit {
	e := Must(new(record.Parser).Doc([]byte(Doc(string(s.id), `"decimalLongitude":1,"decimalLatitude":1,"x":1`))))
	e.Op = o
	return e
}

func (s *script) edit(word string) record.Edit {
	last := record.Commit{Dot: record.Dot{Seq: 1}}
	if len(s.imports) > 0 {
		last = s.imports[len(s.imports)-1]
	}
	switch word {
	case "put":
		return s.row(record.Put)
	case "patch":
		return s.row(record.Patch)
	case "delete":
		return record.Edit{Op: record.Delete, ID: s.id}
	case "import", "copy", "copy_settled":
		return s.row(record.Import)
	case "correct":
		return s.row(record.Import).Replacing(last.Writer)
	case "withdraw", "withdraw_beside":
		s.imports = s.imports[:len(s.imports)-1]
		return record.NewWithdraw(s.id, last.Origin())
	case "seen":
		return record.NewSeen(s.id, nil)
	}
	shares := record.Written(last, s.row(record.Patch))
	if word == "restore_hidden" {
		shares[0].Hiders = record.HiderOf(s.settled)
	}
	return Must(record.Restoration{Shares: shares, Stamps: word == "restore_stamps"}.Edit(s.id))
}

func (s *script) run(words string) {
	for word := range strings.FieldsSeq(words) {
		e := s.edit(word)
		c := head.Command{
			Parent: s.Head(), Writer: head.NewWriter, Header: history.Header{Kind: history.Edit},
			Edits: func(f func(record.Edit) error) error { return f(e) },
		}
		switch now := s.Clock.Add(1); word {
		case "withdraw_beside":
			c.Parent = s.earlier
		case "copy":
			c.Header.Original = record.Dot{Time: now, Writer: record.Writer{1}, Seq: 1}
		case "copy_settled":
			c.Header.Original = record.Dot{Time: now, Writer: s.settled.Writer, Seq: s.settled.Seq}
		}
		commits, err := s.Write(ctx, c)
		if word == "restore_stamps" && errors.Is(err, op.ErrUnreachable) { // Write asks for its record, which a swap doesn't
			Must(s.Inside().CommitUnchecked(ctx, s.Head(), [][]byte{e.Append(nil)}))
			s.refused = true
			continue
		}
		Check(s.Sea.T, err)
		if s.earlier = c.Parent; e.Op == record.Import {
			s.imports = append(s.imports, record.Commit{Dot: commits[0].Dot, Original: c.Header.Original})
		}
	}
}

// The record is settled, and out of the boat's reach.
func TestOverlay(t *testing.T) {
	t.Parallel()
	for words, readable := range map[string]bool{
		"seen":                                  true,
		"import withdraw":                       true,
		"import withdraw import withdraw":       true,
		"import import withdraw withdraw":       true,
		"import withdraw import patch":          true,
		"import import withdraw":                true,
		"delete import withdraw":                true,
		"import patch restore":                  true,
		"import patch restore import withdraw":  true,
		"put correct restore_stamps":            true,
		"import restore_stamps import":          true,
		"copy withdraw":                         true,
		"copy_settled withdraw":                 false,
		"import withdraw_beside":                false,
		"import restore_hidden":                 false,
		"import patch withdraw":                 false,
		"import correct withdraw":               false,
		"import restore_stamps":                 false,
		"import withdraw restore_stamps":        false,
		"import restore_stamps import withdraw": false,
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			station, boats := Port(t, 1)
			boat := boats[0]
			s := &script{Peer: boat, id: []byte(boat.FarOff())}
			Must(station.Views.Get(ctx, station.Head(), string(s.id))).Dots(func(d record.Dot) { s.settled = d })
			if s.run(words); s.refused != (strings.Contains(words, "restore_stamps") && !strings.HasPrefix(words, "put")) {
				t.Errorf("that a restore of stamps was refused is %v", s.refused)
			}
			if _, err := boat.Ask(boat.Head(), view.Query{Filter: West}); readable {
				Agrees(t, boat, station, West)
			} else if !errors.Is(err, op.ErrUnreachable) {
				t.Errorf("a query that depends on the record's settled state gave %v", err)
			}
			boat.Online(func() {
				Agrees(t, boat, station, index.Filter{})
				boat.Offline.Store(false)
				boat.Call(station)
			})
			Agrees(t, boat, station, West)
		})
	}
}
