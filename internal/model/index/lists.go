package index

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/model/spelling"
)

// An import puts a record's measurements, and the rows of any other extension, in a list of objects. A condition on a
// field that the record lacks is put to those. All that are put to one list must hold of one of its items, or
// measurementType=length with measurementValue>50 would find a short fish that is heavy.

// These conditions say whether the others are put to lists. Without either they are, but see Matcher.CheckEdit.
const withLists, withoutLists = "_lists=true", "_lists=false"

// mayBeListed is false of the standard's fields of a record. An item's eventID or license is not its record's.
func mayBeListed(field string) bool {
	isOwn := record.IsTerm(field) || slices.ContainsFunc(datasetFields, func(n record.Name) bool { return n.String() == field })
	return !isOwn || strings.Contains(strings.ToLower(field), "measurement")
}

// ReadsLists reports whether a filter has a condition that may be put to them.
func (f Filter) ReadsLists() bool {
	m, err := Compile(f)
	return err == nil && slices.ContainsFunc(m.conditions, func(c condition) bool { return c.listed })
}

// eachList passes f the items of each of a record's lists of objects.
func eachList(s record.State, f func(items []gjson.Result)) {
	if !s.Live() {
		return
	}
	_, shown := s.Cut()
	for name, value, rest := record.CutField(shown); name != nil; name, value, rest = record.CutField(rest) {
		if !value.Quoted && bytes.HasPrefix(value.Bytes, []byte("[")) && bytes.IndexByte(value.Bytes, '{') > 0 {
			f(gjson.ParseBytes(value.Bytes).Array())
		}
	}
}

// valueIn returns an item's value of the condition's field.
func (c *condition) valueIn(item gjson.Result) (text []byte, isString, found bool) {
	if !item.IsObject() {
		return nil, false, false
	}
	item.ForEach(func(name, value gjson.Result) bool {
		if found = value.Type != gjson.Null && spelling.Normal(name.Str) == c.name; found {
			if text, isString = []byte(value.Raw), value.Type == gjson.String; isString {
				text = []byte(value.Str)
			}
		}
		return !found
	})
	return text, isString, found
}

// holdInLists reports whether a record's lists meet some conditions.
func holdInLists(conditions []*condition, s record.State) bool {
	unmet := slices.Clone(conditions)
	eachList(s, func(items []gjson.Result) {
		put := slices.DeleteFunc(slices.Clone(conditions), func(c *condition) bool {
			return all(items, func(item gjson.Result) bool { _, _, found := c.valueIn(item); return !found })
		})
		if slices.ContainsFunc(items, func(item gjson.Result) bool { return holdOfItem(put, item) }) {
			unmet = slices.DeleteFunc(unmet, func(c *condition) bool { return slices.Contains(put, c) })
		}
	})
	return len(unmet) == 0
}

func holdOfItem(conditions []*condition, item gjson.Result) bool {
	return all(conditions, func(c *condition) bool {
		text, isString, found := c.valueIn(item)
		return found && c.holdsOf(text, isString)
	})
}

// eachListed passes f the values that a record's lists have of the condition's field.
func (c *condition) eachListed(s record.State, f func(text []byte)) {
	eachList(s, func(items []gjson.Result) {
		for _, item := range items {
			if text, _, found := c.valueIn(item); found {
				f(text)
			}
		}
	})
}
