// Package unjudged is how an answer says what it could not judge. Whoever meets such things counts them, and writes the
// sentence. Every front end passes the list on as it is, so a new kind needs no change to any.
package unjudged

import (
	"fmt"
	"slices"
	"strings"
)

// A Count is a number of things, with the names of some. Counts of different things can be merged in any order.
type Count struct {
	N     int64    `json:"count" cbor:"1,keyasint,omitempty"`
	Names []string `json:"names,omitempty" cbor:"2,keyasint,omitempty"` // the first, in order
}

// maxNames fit in a warning.
const maxNames = 10

// Add counts n more, which have some names.
func (c *Count) Add(n int64, names ...string) {
	c.N += n
	for _, name := range names {
		if i, known := slices.BinarySearch(c.Names, name); !known && i < maxNames {
			c.Names = slices.Insert(slices.Clip(c.Names), i, name)[:min(len(c.Names)+1, maxNames)]
		}
	}
}

// Merge adds another count.
func (c *Count) Merge(o Count) { c.Add(o.N, o.Names...) }

// A Note tells of one kind of thing that an answer could not judge.
type Note struct {
	Kind    string   `json:"kind"`            // a word for programs
	Count   int64    `json:"count"`           // 0 if they could not even be counted
	Names   []string `json:"names,omitempty"` // of some
	Message string   `json:"message"`         // for people, with what to do
}

// Notes returns the note of a count of some noun, or none if that is 0. Its message is the number, the noun, the rest,
// and the names.
func (c Count) Notes(kind, noun, rest string) []Note {
	if c.N == 0 {
		return nil
	} else if c.N > 1 {
		noun += "s"
	}
	var quoted []string
	for _, name := range c.Names {
		quoted = append(quoted, fmt.Sprintf("%.100q", name))
	}
	message := fmt.Sprintf("%d %s %s", c.N, noun, rest)
	if len(quoted) > 0 {
		message += ". See " + strings.Join(quoted, ", ")
	}
	return []Note{{kind, c.N, c.Names, message + "."}}
}
