package publish

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"

	"tidewater/internal/base/op"
	"tidewater/internal/db/atlas"
	"tidewater/internal/db/head"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
	"tidewater/internal/store/extsort"
)

// A publication goes to the public atlas as frames, each a length, a kind and a body. It is never stored.
const (
	taxonFrame   = 't' // the put of an entry of the classification. These come first, in order
	messageFrame = 'm' // starts a part of the commit
	editFrame    = 'e' // a put or a delete in that part, in order
	shownFrame   = 's' // what Show writes: a group, and the put of a public record
	endFrame     = 'z'
)

const maxFrame = 4 * record.MaxShown

// A frameWriter's failure sticks.
type frameWriter struct{ *bufio.Writer }

func newFrameWriter(to io.Writer) frameWriter { return frameWriter{bufio.NewWriterSize(to, 256<<10)} }

func (w frameWriter) frame(kind byte, body []byte) error {
	w.Write(append(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(body))), kind))
	_, err := w.Write(body)
	return err
}

func (w frameWriter) end() error { return cmp.Or(w.frame(endFrame, nil), w.Flush()) }

// piped passes read what write writes meanwhile. An error of write comes first, unless read had ended.
func piped(write func(io.Writer) error, read func(io.Reader) error) error {
	in, out := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(out)
		written <- err
		out.CloseWithError(err)
	}()
	err := read(in)
	select {
	case failed := <-written:
		return cmp.Or(failed, err)
	default:
		in.Close()
		<-written
		return err
	}
}

// send writes the frames of some edits that compare has made.
func (r *run) send(ctx context.Context, to io.Writer, edits *extsort.Set, o TakeOptions) (err error) {
	w := newFrameWriter(to)
	var body []byte
	if o.Classification {
		err = r.db.Views.EachTaxon(ctx, r.Source.Version, func(id []byte, s record.State) error {
			fields, _ := new(fieldSet).strip(nil, s)
			body = record.Edit{Op: record.Put, ID: id, Fields: fields}.Append(body[:0])
			return w.frame(taxonFrame, body)
		})
	}
	it := edits.Read(nil, nil)
	defer it.Close()
	for last := uint64(0); err == nil && it.Next(); {
		if group := binary.BigEndian.Uint64(it.Key()); group != last {
			last, _ = group, w.frame(messageFrame, []byte(r.origins.credits[group].message(o.Message)))
		}
		body = record.Edit{Op: record.Op(it.Value()[0]), ID: it.Key()[8:], Fields: it.Value()[1:]}.Append(body[:0])
		err = w.frame(editFrame, body)
	}
	if err = cmp.Or(err, it.Err()); err != nil {
		return err
	}
	return w.end()
}

// A frameReader is at one frame.
type frameReader struct {
	in   *bufio.Reader
	kind byte
	body []byte
}

var errFrames = op.BadInput("that is not a whole publication")

func (f *frameReader) next() error {
	length, err := binary.ReadUvarint(f.in)
	if err == nil && length > maxFrame {
		return errFrames
	} else if err == nil {
		f.kind, err = f.in.ReadByte()
	}
	if err == nil {
		f.body = append(f.body[:0], make([]byte, length)...)
		_, err = io.ReadFull(f.in, f.body)
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return errFrames
	}
	return err
}

// each passes see the edits of the frames of one kind that follow.
func (f *frameReader) each(kind byte, see func(record.Edit) error) error {
	for last := []byte(nil); f.kind == kind; {
		e, err := record.DecodeEdit(f.body)
		if err != nil || !isValid(e) || bytes.Compare(e.ID, last) <= 0 || record.IsTaxon(e.ID) != (kind == taxonFrame) {
			return errFrames
		}
		last = append(last[:0], e.ID...)
		if err := see(e); err != nil {
			return err
		} else if err := f.next(); err != nil {
			return err
		}
	}
	return nil
}

// isValid allows a record that merges have made too large for one edit, as a draft splits that.
func isValid(e record.Edit) bool {
	if e.Op != record.Put || e.TooLarge() == nil {
		return (e.Op == record.Put || e.Op == record.Delete) && e.Validate() == nil
	}
	for _, part := range e.Split() {
		if part.Validate() != nil {
			return false
		}
	}
	return true
}

// TakeOptions come with a publication's frames.
type TakeOptions struct {
	Parent         string // the head that the edits were decided on
	Message        string // of a part that has no credit
	Classification bool   // the frames have all of it
	EvenIfEmpty    bool   // the log must show that the rules are new, that an embargo has ended, or that the source has gone back
}

// A part is the edits that share a message.
type part struct {
	message string
	drafts  []head.Draft
}

// Take is the public atlas's end. It makes one command of the frames, with a part for each credit, whole or not at all.
// It returns the version that shows just the publication.
func Take(ctx context.Context, db *atlas.DB, stream io.Reader, o TakeOptions) (taken history.Version, err error) {
	defer db.Work()()
	parent, release, err := db.Roots.ResolveToRead(ctx, o.Parent)
	defer release()
	if err != nil {
		return taken, err
	}
	var parts []part
	draft := func(message string, edits head.Edits) error {
		drafts, err := db.Commits.Draft(ctx, edits, head.DraftOptions{InParts: true})
		parts = append(parts, part{message, drafts})
		return cmp.Or(err, db.MayWrite(message))
	}
	frames, writer := &frameReader{in: bufio.NewReaderSize(stream, 256<<10)}, head.EditWriter
	if err = frames.next(); err == nil && o.Classification {
		err = draft(o.Message, func(f func(record.Edit) error) error { return replaceTaxa(ctx, db, parent.Version, frames, f) })
		if err == nil && parts[0].drafts[0].Commits[0].Edits == 0 {
			parts = nil
		} else {
			writer = head.TaxaWriter
		}
	}
	for err == nil && frames.kind == messageFrame {
		message := string(frames.body)
		if err = frames.next(); err == nil {
			err = draft(message, func(f func(record.Edit) error) error { return frames.each(editFrame, f) })
		}
	}
	if err == nil && frames.kind != endFrame {
		err = errFrames
	} else if err == nil && len(parts) == 0 && o.EvenIfEmpty {
		err = draft(o.Message, func(func(record.Edit) error) error { return nil })
	}
	if err != nil || len(parts) == 0 {
		return parent.Version, err
	}
	err = db.Commits.Update(ctx, func(ctx context.Context, tx *head.Tx) error {
		if !tx.Next.Head.Equal(parent.Version) {
			return op.Unreachable("the public atlas has changed meanwhile, so nothing was published; publish again")
		}
		err := write(ctx, tx, writer, db.Config().Now().UnixMilli(), parts)
		taken = tx.Next.Head
		return err
	}, nil)
	return taken, err
}

func write(ctx context.Context, tx *head.Tx, writer head.WriterChoice, now int64, parts []part) error {
	parent := tx.Next.Head
	chain, err := tx.NewChain(ctx, writer, parent)
	var before, after uint32
	for _, p := range parts {
		after += uint32(len(p.drafts))
	}
	for _, p := range parts {
		for _, d := range p.drafts {
			after--
			c := &d.Commits[0]
			c.Header, c.Time, c.Message = history.Header{Kind: history.Edit, Before: before, After: after}, now, p.message
			if before++; err == nil {
				_, err = chain.Append(parent, d)
			}
		}
	}
	return err
}

// replaceTaxa passes f the edits that turn a version's classification into that of the frames.
func replaceTaxa(ctx context.Context, db *atlas.DB, at history.Version, frames *frameReader, f func(record.Edit) error) error {
	old := db.Config().Space.NewSet()
	defer old.Close()
	w := old.NewWriter()
	err := db.Views.EachTaxon(ctx, at, func(id []byte, s record.State) error { return w.Add(id, s.AppendShown(nil)) })
	if err = cmp.Or(err, w.Close()); err != nil {
		return err
	}
	it := old.Read(nil, nil)
	defer it.Close()
	more := it.Next()
	deleteBefore := func(id []byte) (err error) {
		for ; err == nil && more && (id == nil || bytes.Compare(it.Key(), id) < 0); more = it.Next() {
			err = f(record.Edit{Op: record.Delete, ID: it.Key()})
		}
		return err
	}
	err = frames.each(taxonFrame, func(e record.Edit) error {
		if err := deleteBefore(e.ID); err != nil {
			return err
		}
		if more && bytes.Equal(it.Key(), e.ID) {
			same := bytes.Equal(it.Value(), e.Fields)
			if more = it.Next(); same {
				return nil
			}
		}
		return f(e)
	})
	if err == nil {
		err = deleteBefore(nil)
	}
	return cmp.Or(err, it.Err())
}
