package importer

import (
	"bytes"
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/op"
	"tidewater/internal/model/history"
	"tidewater/internal/model/record"
)

// Old commits have no stamps, and the old log no names of data sets. So a row that an older build imported is
// corrected only with its record in reach, which must make up for them.

// oldFinds is what that record tells.
type oldFinds struct {
	// These two are in the values that the row is to replace.
	names       datasetNames
	observation observation
	// replacedBy has the record's fields, and is not nil, if an old put may have replaced it since the import.
	replacedBy []byte
}

// noteOldFinds reads a record whose row an older build imported. shown is the digest of what it shows.
func (r *row) noteOldFinds(state record.State, shares []record.Share, shown uint64) {
	h := &r.past
	unedited := r.live && !state.HasConflict() && (shown == h.digest || len(shares) == 1 && h.replaces(shares[0].Source))
	writer, apart := h.oldWriter()
	if unedited && !apart && writer != (record.Writer{}) {
		h.addWriters(writer) // it made edits too, but none of them is left to lose
	}
	r.oldFinds = new(oldFinds)
	stamped, remains, foreign := false, false, false
	for _, s := range shares {
		if h.replaces(s.Source) || s.Origin.Writer == writer {
			r.oldFinds.names.read(s.Fields)
			r.oldFinds.observation = cmp.Or(r.oldFinds.observation, observationOf(r.id(), s.Fields))
		}
		stamped, foreign = stamped || s.Stamp != 0, foreign || !h.replaces(s.Source)
		remains = remains || s.Origin.Writer == writer && (apart || len(shares) > 1)
	}
	// A delete becomes a conflict with the whole row, and a put that has a stamp with the fields that it lacks.
	if r.live && !r.surplus && !unedited && foreign && !remains && !stamped {
		_, fields := state.Cut()
		r.oldFinds.replacedBy = append([]byte{}, fields...)
	}
}

// isOwnOldImport reports whether a source is known to be that of an import which this member made with an older build.
// Folders of version 0 kept no log, and a log may have been dropped, so only the commit's edits tell.
func (rs *records) isOwnOldImport(ctx context.Context, s record.Source) bool {
	return rs.mayBeOwnOld(ctx, s) && askOnce(&rs.imports, s.Dot, func() (imports bool) {
		rs.eachOldEdit(ctx, s.Dot, func(e record.Edit) { imports = imports || e.Op == record.Import })
		return imports
	})
}

// A putRow has the hashes of a put's id and fields.
type putRow struct{ id, digest uint64 }

// isOwnOldPut reports whether a source is known to be that of this member's old put of the very row.
func (rs *records) isOwnOldPut(ctx context.Context, s record.Source, r *row) bool {
	return rs.mayBeOwnOld(ctx, s) && askOnce(&rs.oldPuts, s.Dot, func() map[putRow]bool {
		puts := map[putRow]bool{}
		rs.eachOldEdit(ctx, s.Dot, func(e record.Edit) { puts[putRow{xxh3.Hash(e.ID), xxh3.Hash(e.Fields)}] = e.Op == record.Put })
		return puts
	})[putRow{xxh3.Hash(r.id()), r.print.digest()}]
}

func (rs *records) mayBeOwnOld(ctx context.Context, s record.Source) bool {
	return s.Stamp == 0 && s.Origin.Writer == s.Dot.Writer && rs.authors.IsOwn(rs.within(ctx), s.Dot)
}

// eachOldEdit passes f the edits of a commit, if that is old and in reach.
func (rs *records) eachOldEdit(ctx context.Context, commit record.Dot, f func(record.Edit)) {
	ctx = rs.within(ctx)
	if _, info, err := rs.db.Commits.RunOf(ctx, commit); err == nil && info.IsOld() {
		_, _ = rs.db.ReadRun(ctx, info, func(d record.Dot, e record.Edit) error {
			if d.Seq == commit.Seq {
				f(e)
			}
			return nil
		})
	}
}

// noteUnloggedImports finds what an edited record tells of this member's old imports that no log has. Folder version 0
// wrote its imports as puts. One that was made after a backup of version 1 to 3 leaves the last row in doubt.
func (rs *records) noteUnloggedImports(ctx context.Context, r *row, shares []record.Share) {
	h := &r.past
	if !h.exists && rs.fromFolder0 && !r.live { // a pending delete is read without what lies under it
		settled, _ := rs.db.Views.Get(rs.within(ctx), history.Version{Bases: rs.head.Bases}, string(r.id()))
		under, _ := settled.Shares()
		shares = append(under, shares...)
	}
	for _, s := range shares {
		switch {
		case !h.exists && rs.fromFolder0 && rs.isOwnOldPut(ctx, s.Source, r):
			h.digest = r.print.digest()
		case h.mayBeBehind && h.old.precedes(s.Dot) && rs.isOwnOldImport(ctx, s.Source):
			h.adopt(s.Dot.Writer, 0)
		}
	}
}

// precedes reports whether an import that a record has is another than the last that the entry knows to have written it.
func (e oldEntry) precedes(d record.Dot) bool {
	return e.writer != record.Writer{} && (d.Writer != e.writer || e.lastSeq > 0 && d.Seq > e.lastSeq)
}

// adopt counts such an import, which is all that its record has, as the old log would have.
func (h *idHistory) adopt(w record.Writer, digest uint64) {
	h.addWriters(w)
	if h.known, h.restsOnOld = true, true; h.old == nil {
		h.old = &oldEntry{flags: oldHeld | oldApart, writer: w, digest: digest}
	} else if h.mayBeBehind {
		h.digest = digest
	}
}

// oldWriter returns the writer of the old import that wrote the id last, and whether it made only imports.
func (h *idHistory) oldWriter() (w record.Writer, apart bool) {
	if len(h.last) > 0 && h.last[0].Kind == history.Old && h.last[0].op.Whole() {
		return h.last[0].Command.Writer, true
	} else if h.old != nil {
		return h.old.writer, h.old.apart()
	}
	return w, false
}

// checkRemovedFields refuses a row that may bring back a field which an old put has removed.
// Such a put stores nothing for that field, so there is nothing for the row to conflict with.
func (p *plan) checkRemovedFields() error {
	it := p.replaced.Read(nil, nil)
	defer it.Close()
	more := it.Next()
	err := p.in.Each(func(e record.Edit) error {
		if !more {
			return nil
		}
		now, err := record.DecodeEdit(it.Value())
		if err != nil || !bytes.Equal(now.ID, e.ID) {
			return err
		}
		has := map[string]bool{}
		for field := record.Iterate(now.Fields); field.Next(); {
			has[string(field.Name)] = true
		}
		for field := record.Iterate(e.Plain()); field.Next(); {
			if !has[string(field.Name)] {
				return op.BadInput("record %q has been replaced since you imported it, by one without %q, so nothing was imported; "+
					"patch that field to set or unset it, and import again; to overwrite all edits, give --replace", e.ID, field.Name.String())
			}
		}
		more = it.Next()
		return nil
	})
	return cmp.Or(err, it.Err())
}
