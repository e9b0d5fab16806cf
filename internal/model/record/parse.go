package record

import (
	"bytes"
	"slices"

	"tidewater/internal/base/op"
)

// A Parser turns lines of JSON into edits. The zero value is ready, and serves
// one goroutine. A result may alias the line, and is valid until the next call.
// Every error is an op.ErrBadInput; the caller adds the line's number.
type Parser struct {
	scanner
	docID   []byte  // the occurrenceID in "doc" or "set"; nil if there is none
	given   []given // the line's fields, in the line's order
	order   []int   // indexes of given, by name; kept, as the next line is usually alike
	scratch []byte  // decoded names and ids, and compacted values
	fields  []byte
	large   bool // leave the size to LargeDoc or ExactEdit
	exact   bool // take the lines of ExactEdit
}

type given struct {
	name  Name
	value Text
	unset bool // named in "unset"
}

// The keys of an edit line, as bits.
const (
	keyOp = 1 << iota
	keyDoc
	keyID
	keySet
	keyUnset
	keyData
)

// envelope is what an edit line says besides its fields.
type envelope struct {
	keys         int
	op, id, data []byte
}

// Doc parses a bare record as a Put.
func (p *Parser) Doc(line []byte) (Edit, error) {
	p.reset(line)
	if err := p.object("a record", p.field); err != nil {
		return Edit{}, err
	}
	return p.finish(Put, p.docID)
}

// Edit parses a put, patch or delete line.
func (p *Parser) Edit(line []byte) (Edit, error) {
	p.reset(line)
	var env envelope
	if err := p.object("an edit", func(key []byte) error { return p.editKey(&env, key) }); err != nil {
		return Edit{}, err
	}
	if o := Op(slices.Index(opNames[:], string(env.op))); p.exact && o.Valid() && (o >= Import || o != Put && env.data != nil) {
		return p.finishExact(o, env)
	}
	switch string(env.op) {
	case "put":
		if env.keys != keyOp|keyDoc {
			return Edit{}, op.BadInput(`a put takes "op" and "doc", and nothing else`)
		}
		return p.finish(Put, p.docID)
	case "patch":
		if env.keys&^(keySet|keyUnset) != keyOp|keyID {
			return Edit{}, op.BadInput(`a patch takes "op" and "id", then "set" or "unset", and nothing else`)
		}
		if p.docID != nil && !bytes.Equal(p.docID, env.id) {
			return Edit{}, errChangesID()
		}
		return p.finish(Patch, env.id)
	case "delete":
		if env.keys != keyOp|keyID {
			return Edit{}, op.BadInput(`a delete takes "op" and "id", and nothing else`)
		}
		return p.finish(Delete, env.id)
	}
	return Edit{}, op.BadInput(`"op" is %q; it must be "put", "patch" or "delete"`, clip(env.op))
}

// ExactEdit is Edit for the lines that Edit.AppendExactJSON writes, which may have any op.
func (p *Parser) ExactEdit(line []byte) (Edit, error) {
	p.exact = true
	defer func() { p.exact, p.large = false, false }()
	return p.Edit(line)
}

// finishExact makes an edit of one of the ops that have a reserved field.
func (p *Parser) finishExact(o Op, env envelope) (Edit, error) {
	id, like, keys := env.id, Patch, keyID
	if o == Import {
		id, like, keys = p.docID, Put, keyDoc
	} else if env.keys &^= keySet | keyUnset; p.docID != nil {
		return Edit{}, errChangesID()
	}
	if env.keys&^keyData != keyOp|keys {
		return Edit{}, op.BadInput("this %v doesn't have the keys that `pending --edits` prints; leave such lines as they are", o)
	}
	p.large = true
	e, err := p.finish(like, id)
	if err != nil {
		return Edit{}, err
	}
	if e.Op = o; env.data != nil {
		e.Fields = withReserved(e.Fields, env.data)
	}
	return e, e.Validate()
}

func errChangesID() error {
	return op.BadInput("a patch can't change or unset %s; delete the record and put a new one", IDField)
}

func (p *Parser) reset(line []byte) {
	p.scanner = scanner{in: line}
	p.docID, p.given, p.scratch = nil, p.given[:0], p.scratch[:0]
}

// object reads an object, calling member with each decoded key to read its value.
func (p *Parser) object(what string, member func(key []byte) error) error {
	if !p.take('{') {
		return op.BadInput("%s must be a JSON object", what)
	}
	if p.take('}') {
		return nil
	}
	for {
		key, err := p.content("a name")
		if err != nil {
			return err
		}
		if !p.take(':') {
			return p.fault()
		}
		if err := member(key); err != nil {
			return err
		}
		if p.take('}') {
			return nil
		}
		if !p.take(',') {
			return p.fault()
		}
	}
}

// content reads a string and decodes its escapes. The result is never nil.
func (p *Parser) content(what string) ([]byte, error) {
	if c := p.peek(); c != '"' && c != 0 {
		return nil, op.BadInput("%s must be a string in double quotes, at byte %d", what, p.at+1)
	}
	inside, ok := p.string()
	if !ok {
		return nil, p.fault()
	}
	if bytes.IndexByte(inside, '\\') < 0 {
		return inside, nil
	}
	start := len(p.scratch)
	if p.scratch, ok = unescape(p.scratch, inside); !ok {
		return nil, op.BadInput("%s holds half a surrogate pair, which is no character: %s", what, clip(inside))
	}
	return p.scratch[start:], nil
}

// editKey reads the value of one key of an edit line.
func (p *Parser) editKey(env *envelope, key []byte) (err error) {
	var bit int
	switch string(key) {
	case "op":
		bit = keyOp
		env.op, err = p.content(`"op"`)
	case "id":
		bit = keyID
		env.id, err = p.content(`"id"`)
	case "doc":
		bit, err = keyDoc, p.object(`"doc"`, p.field)
	case "set":
		if bit = keySet; !p.null() {
			err = p.object(`"set"`, p.field)
		}
	case "unset":
		if bit = keyUnset; !p.null() {
			err = p.unsetList()
		}
	case "data":
		if p.exact {
			bit = keyData
			env.data, err = p.content(`"data"`)
			break
		}
		fallthrough
	default:
		return op.BadInput(`unknown key %q; an edit has "op", and "doc" or "id", "set" and "unset"`, clip(key))
	}
	if env.keys&bit != 0 {
		return op.BadInput("%q appears twice in the edit; keep one", key)
	}
	env.keys |= bit
	return err
}

func (p *Parser) null() bool { return p.peek() == 'n' && p.word("null") }

func (p *Parser) unsetList() error {
	if !p.take('[') {
		return op.BadInput(`"unset" must be an array of field names`)
	}
	if p.take(']') {
		return nil
	}
	for {
		name, err := p.content(`a name in "unset"`)
		if err != nil {
			return err
		}
		if string(name) == IDField {
			return errChangesID()
		}
		if err := p.add(name, Text{}, true); err != nil {
			return err
		}
		if p.take(']') {
			return nil
		}
		if !p.take(',') {
			return p.fault()
		}
	}
}

// field reads the value of one member of a record.
func (p *Parser) field(name []byte) (err error) {
	if string(name) == IDField {
		if p.docID != nil {
			return errTwice(IDField)
		}
		p.docID, err = p.content(IDField)
		return err
	}
	value, ok := p.value()
	if !ok {
		return p.fault()
	}
	return p.add(name, value, false)
}

func errTwice(name string) error {
	return op.BadInput("field %q is given twice; keep one", clip([]byte(name)))
}

func (p *Parser) value() (Text, bool) {
	switch p.peek() {
	case '"':
		inside, ok := p.string()
		return Text{inside, true}, ok
	case 'n':
		return Text{}, p.word("null")
	}
	start := p.at
	p.spaced = false
	if !p.skipValue(0) {
		return Text{}, false
	}
	text := p.in[start:p.at]
	if p.spaced {
		start = len(p.scratch)
		p.scratch = appendCompact(p.scratch, text)
		text = p.scratch[start:]
	}
	return Text{Bytes: text}, true
}

func (p *Parser) add(name []byte, value Text, unset bool) error {
	start := len(p.scratch)
	p.scratch = appendName(p.scratch, name)
	p.given = append(p.given, given{p.scratch[start:], value, unset})
	return checkUnreserved(name)
}

// finish sorts the line's fields into an edit.
func (p *Parser) finish(o Op, id []byte) (Edit, error) {
	if p.peek(); p.at < len(p.in) {
		return Edit{}, p.fault()
	}
	if id == nil {
		return Edit{}, op.BadInput("the record has no %s; give it one", IDField)
	}
	if err := checkID(id); err != nil {
		return Edit{}, err
	}
	if IsTaxon(id) && !p.exact {
		return Edit{}, op.BadInput("id %+q is reserved for the classification; give the record another", clip(id))
	}
	p.sortGiven()
	p.fields = p.fields[:0]
	var last *given
	for _, i := range p.order {
		g := &p.given[i]
		if last != nil && last.name.Compare(g.name) == 0 {
			// Unsetting a field twice is only redundant.
			if !g.value.IsNull() || !last.value.IsNull() || !g.unset && !last.unset {
				return Edit{}, errTwice(g.name.String())
			}
		} else if o == Patch || !g.value.IsNull() {
			p.fields = AppendField(p.fields, g.name, g.value)
		}
		last = g
	}
	e := Edit{Op: o, ID: id, Fields: p.fields}
	// An edit can be longer than its line only by the ":null" of each unset name.
	if !p.large && len(p.in)+len(p.given)*len(":null") > MaxSize {
		if err := e.checkSize(); err != nil {
			return Edit{}, err
		}
	}
	return e, nil
}

// sortGiven starts from the last line's order, which a sort confirms in one pass.
func (p *Parser) sortGiven() {
	if len(p.order) != len(p.given) {
		p.order = p.order[:0]
		for i := range p.given {
			p.order = append(p.order, i)
		}
	}
	slices.SortFunc(p.order, func(i, j int) int { return p.given[i].name.Compare(p.given[j].name) })
}
