package record

// Merged edits can leave a record larger than one edit may write. Restoring it from an export takes several edits.

// LargeDoc is Doc for a record of up to MaxShown bytes of fields, each of which fits in an edit.
// The result must be taken apart by Split before it is committed.
func (p *Parser) LargeDoc(line []byte) (Edit, error) {
	p.large = true
	e, err := p.Doc(line)
	p.large = false
	if err != nil || len(line) <= MaxSize {
		return e, err
	}
	if len(e.Fields) > MaxShown {
		return Edit{}, e.checkSize()
	}
	for _, part := range e.Split() {
		if part.checkSize() != nil {
			return Edit{}, e.checkSize()
		}
	}
	return e, nil
}

// TooLarge returns an op.ErrBadInput if e is more than one edit may write.
func (e Edit) TooLarge() error {
	if e.Op == Restore {
		return e.checkRestoreSize()
	}
	if (e.Op == Import || e.Op == Patch) && len(e.Fields) > MaxSize/maxGrowth/2 {
		e.Fields = e.Plain()
	}
	return e.checkSize()
}

// Split returns e with as many of its first fields as fit in an edit, and then patches that add the rest.
func (e Edit) Split() []Edit {
	var writers []Writer
	if e.Op == Import {
		e.Fields, writers = CutReplaced(e.Fields)
	}
	empty := len(`{"":}`) + len(IDField) + quotedSize(e.ID)
	parts, size := []Edit{{Op: e.Op, ID: e.ID}}, empty
	for it := Iterate(e.Fields); it.Next(); {
		n := len(",:") + it.Name.jsonSize() + it.Value.jsonSize()
		if size+n > MaxSize && size > empty {
			parts, size = append(parts, Edit{Op: Patch, ID: e.ID}), empty
		}
		last := &parts[len(parts)-1]
		last.Fields, size = AppendField(last.Fields, it.Name, it.Value), size+n
	}
	parts[0] = parts[0].Replacing(writers...)
	return parts
}
