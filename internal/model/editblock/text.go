package editblock

import "tidewater/internal/base/coding"

// A phrasebook codes a sequence of byte strings that hold no zero.
type phrasebook struct {
	phrases coding.Dictionary
	choice  chooser
}

// pick codes which phrase b is. If it is new, the caller codes its bytes and,
// when decoding, adds it to phrases.
func (p *phrasebook) pick(c *coder, lane uint8, key entry, b []byte) (e entry, isNew bool) {
	if !c.Decoding {
		e = p.phrases.Intern(b, p.choice.lanes[lane].last)
	}
	return p.choice.code(c, lane, key, e)
}

// templates codes the templates of one column's values.
type templates struct {
	whole phrasebook
	words *phrasebook        // nil if new templates go to the heap whole
	ends  [2][16]coding.Odds // that a template ends: after a gap or a word, by its pieces so far
}

func newTemplates(byWord bool) templates {
	t := templates{whole: phrasebook{choice: chooser{runs: true, counted: true}}}
	if byWord {
		t.words = &phrasebook{choice: chooser{counted: true}}
	}
	return t
}

func (t *templates) code(c *coder, lane uint8, template []byte) []byte {
	known := &t.whole.phrases
	if e := t.whole.choice.again(c, lane); e != none {
		return known.Value(e)
	}
	e, isNew := t.whole.pick(c, lane, none, template)
	if isNew {
		if t.words != nil {
			t.codeWords(c, template)
		} else if template = c.text(template); c.Decoding {
			known.Data = append(known.Data, template...)
		}
		if c.Decoding {
			known.Seal()
		}
	}
	return known.Value(e)
}

// codeWords codes a template as words and the gaps between them, each guessed
// from the one before. A gap of one space goes without saying. Decoding appends
// to the dictionary of templates.
func (t *templates) codeWords(c *coder, template []byte) {
	out := &t.whole.phrases.Data
	start, before, afterWord := len(*out), none, false
	for n := 0; !c.failed && !c.Flag(&t.ends[one(afterWord)][min(n, len(t.ends[0])-1)], len(template) == 0); n++ {
		var piece []byte
		if !c.Decoding {
			piece, template = cutPiece(template)
		}
		e, isNew := t.words.pick(c, uint8(min(n, lanes-1)), before, piece)
		if isNew {
			if piece = c.text(piece); c.Decoding {
				t.words.phrases.Add(piece)
			}
		}
		piece, before = t.words.phrases.Value(e), e
		if c.Decoding {
			if afterWord && isWord(piece) {
				*out = append(*out, ' ')
			}
			*out = append(*out, piece...)
			c.failed = c.failed || len(piece) == 0 || len(*out)-start > tokenSize*c.budget
		}
		afterWord = isWord(piece)
	}
}

func isWord(b []byte) bool { return len(b) > 0 && class(b[0]) != classOther }

// cutPiece splits off a template's first word or gap. Tokens and JSON escapes
// belong to gaps.
func cutPiece(b []byte) (piece, rest []byte) {
	n := 0
	if isWord(b) {
		for isWord(b[n:]) {
			n++
		}
		return b[:n], b[n+one(n < len(b) && b[n] == ' ' && isWord(b[n+1:])):]
	}
	for n < len(b) && !isWord(b[n:]) {
		n = min(len(b), n+1+one(b[n] == '\\')+(tokenSize-1)*one(b[n] < marks))
	}
	return b[:n], b[n:]
}
