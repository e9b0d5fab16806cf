package editblock

// A phrasebook codes a sequence of byte strings that hold no zero.
type phrasebook struct {
	phrases dictionary
	choice  chooser
}

// pick codes which phrase b is. If it is new, the caller codes its bytes and,
// when decoding, adds it to phrases.
func (p *phrasebook) pick(c *coder, lane uint8, key entry, b []byte) (e entry, isNew bool) {
	if !c.decoding {
		e = p.phrases.intern(b, p.choice.lanes[lane].last)
	}
	return p.choice.code(c, lane, key, e)
}

// templates codes the templates of one column's values.
type templates struct {
	whole phrasebook
	words *phrasebook // nil if new templates go to the heap whole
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
	e, isNew := t.whole.pick(c, lane, none, template)
	if isNew {
		if t.words != nil {
			t.codeWords(c, template)
		} else if template = c.text(template); c.decoding {
			known.data = append(known.data, template...)
		}
		if c.decoding {
			known.seal()
		}
	}
	return known.value(e)
}

// codeWords codes a template as words, each guessed from the one before, and
// then an empty one. Decoding appends them to the dictionary of templates.
func (t *templates) codeWords(c *coder, template []byte) {
	out := &t.whole.phrases.data
	start, before := len(*out), none
	for n := 0; !c.failed; n++ {
		word := template[:wordLength(template)]
		template = template[len(word):]
		e, isNew := t.words.pick(c, uint8(min(n, lanes-1)), before, word)
		if isNew {
			if word = c.text(word); c.decoding {
				t.words.phrases.add(word)
			}
		}
		if word, before = t.words.phrases.value(e), e; len(word) == 0 {
			return
		}
		if c.decoding {
			*out = append(*out, word...)
			c.failed = c.failed || len(*out)-start > tokenSize*c.budget
		}
	}
}

// wordLength measures the word that starts b, with the separator that ends it.
func wordLength(b []byte) int {
	for i, c := range b {
		if c == ' ' || c == ';' || c == '/' || c == '|' || c == ':' {
			return i + 1
		}
	}
	return len(b)
}
