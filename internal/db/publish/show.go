package publish

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"

	"tidewater/internal/db/atlas"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// ShowOptions say which of a public atlas's records are wanted.
type ShowOptions struct {
	Root    string
	History bool // every form that any has had, without credits
}

// Show is the public atlas's end of a comparison. It is asked nothing about any record, so it learns of none.
func Show(ctx context.Context, db *atlas.DB, o ShowOptions, to io.Writer) error {
	defer db.Work()()
	named, release, err := db.Roots.ResolveToRead(ctx, o.Root)
	defer release()
	if err != nil {
		return err
	}
	w := newFrameWriter(to)
	var body []byte
	show := func(group uint64, id, fields []byte) error {
		body = record.Edit{Op: record.Put, ID: id, Fields: fields}.Append(binary.BigEndian.AppendUint64(body[:0], group))
		return w.frame(shownFrame, body)
	}
	if o.History {
		err = showHistory(ctx, db, named.Version, show)
	} else {
		err = showRecords(ctx, db, named.Version, show)
	}
	if err != nil {
		return err
	}
	return w.end()
}

// A shower takes one public record, which is valid during the call.
type shower func(group uint64, id, fields []byte) error

func showRecords(ctx context.Context, db *atlas.DB, version history.Version, show shower) error {
	groups := newOrigins(db, version)
	return recordsOf(ctx, db, version).inBatches(func(batch []change) error {
		err := groups.learn(ctx, batch)
		for i := 0; i < len(batch) && err == nil; i++ {
			fields, _ := new(fieldSet).strip(nil, batch[i].after)
			err = show(groups.of(batch[i].after), batch[i].id, fields)
		}
		return err
	})
}

func showHistory(ctx context.Context, db *atlas.DB, version history.Version, show shower) error {
	runs, err := runsSince(ctx, db, history.Settled(db.Empty().Hash), []history.Version{version}, func(record.Writer) bool { return true })
	if err != nil {
		return err
	}
	return readRuns(ctx, db, runs, func(commitID, history.Commit) func(record.Edit) error {
		return func(e record.Edit) error {
			if e.Op != record.Put || record.IsTaxon(e.ID) {
				return nil
			}
			return show(0, e.ID, e.Fields)
		}
	})
}

// eachPublic passes f what Show writes.
func (r *run) eachPublic(ctx context.Context, history bool, f shower) error {
	if r.To.Show == nil {
		return nil
	}
	write := func(w io.Writer) error { return r.To.Show(ctx, ShowOptions{r.To.Root, history}, w) }
	return piped(write, func(in io.Reader) error {
		frames := &frameReader{in: bufio.NewReaderSize(in, 256<<10)}
		for {
			if err := frames.next(); err != nil {
				return err
			} else if frames.kind == endFrame {
				_, err = io.Copy(io.Discard, frames.in)
				return err
			} else if frames.kind != shownFrame || len(frames.body) < 8 {
				return errFrames
			}
			e, err := record.DecodeEdit(frames.body[8:])
			if err == nil {
				err = f(binary.BigEndian.Uint64(frames.body), e.ID, e.Fields)
			}
			if err != nil {
				return err
			}
		}
	})
}
