package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/op"
	"tidewater/internal/front/scratch"
)

const (
	// maxBody bounds a JSON body, which is held in memory. NDJSON streams.
	maxBody = 32 << 20
	// maxItems bounds the members and items that are decoded one by one, as each then takes far more room than its text.
	maxItems = 250_000
	// bodyCopies is about how often a body is in memory while it is decoded.
	bodyCopies = 5
)

// bodies is the JSON bodies' share of the budget, which is the process's.
var bodies memory.Share

// readBody decodes one JSON value into v. An empty body leaves v as it is. It takes its memory only once all has come, so
// that a client which stalls holds up no other.
func readBody(r *http.Request, v any) error {
	var spool scratch.Spool
	defer spool.Close()
	if _, err := io.Copy(&spool, http.MaxBytesReader(nil, r.Body, maxBody)); err != nil && spool.Err == nil {
		return op.BadInput("the request's body: %w", err)
	}
	body, err := spool.Reader()
	if err != nil {
		return err
	}
	hold := bodies.Hold()
	err = awaitMemory(r.Context(), hold, bodyCopies*spool.Size)
	context.AfterFunc(r.Context(), hold.Release) // what is decoded lasts as long as the request
	if err != nil {
		return err
	}
	text := make([]byte, spool.Size)
	if _, err := io.ReadFull(body, text); err != nil {
		return err
	}
	return decode(text, v)
}

func decode(text []byte, v any) error {
	if itemsOf(gjson.ParseBytes(text), true) > maxItems {
		return op.BadInput("the request's body has more than %d names and items; send fewer at a time", maxItems)
	}
	if name := repeatedMember(text); name != "" {
		return op.BadInput("the request's body has %q twice; keep one", name)
	}
	if name := emptyRoot(text); name != "" {
		return errEmpty(name)
	}
	d := json.NewDecoder(bytes.NewReader(text))
	d.DisallowUnknownFields()
	err := d.Decode(v)
	if err == nil {
		if _, err = d.Token(); err == nil {
			err = errors.New("more follows the first value")
		}
	}
	if err != io.EOF {
		return op.BadInput("the request's body: %w", err)
	}
	return nil
}

// repeatedMember returns a name that an object has twice, if any. The decoder would keep the last, whatever their case.
// Only the fields of an update's set differ by case.
func repeatedMember(object []byte) (repeated string) {
	var search func(object gjson.Result, isSet bool)
	search = func(object gjson.Result, isSet bool) {
		seen := map[string]bool{}
		object.ForEach(func(name, value gjson.Result) bool {
			key := name.Str
			if !isSet {
				key = strings.ToLower(key)
			}
			if seen[key] {
				repeated = name.Str
			} else if !isSet && key == "set" && value.IsObject() {
				search(value, true)
			}
			seen[key] = true
			return repeated == ""
		})
	}
	search(gjson.ParseBytes(object), false)
	return repeated
}

// emptyRoot returns the name of a member that should be a root and has no value, which would mean the head.
func emptyRoot(object []byte) (empty string) {
	gjson.ParseBytes(object).ForEach(func(name, value gjson.Result) bool {
		if (strings.EqualFold(name.Str, "parent") || strings.EqualFold(name.Str, "root")) && value.String() == "" {
			empty = name.Str
		}
		return empty == ""
	})
	return empty
}

// itemsOf counts an object's members and their items, up to just over maxItems. Edits and values stay text, and count as one.
func itemsOf(object gjson.Result, isBody bool) (n int) {
	object.ForEach(func(name, value gjson.Result) bool {
		switch n++; {
		case strings.EqualFold(name.Str, "filter") && isBody:
			n += itemsOf(value, false)
		case !isBody || !strings.EqualFold(name.Str, "edits") && !strings.EqualFold(name.Str, "value"):
			value.ForEach(func(_, _ gjson.Result) bool { n++; return n <= maxItems })
		}
		return n <= maxItems
	})
	return n
}

// editLines is a JSON array of edits, decoded to NDJSON.
type editLines struct{ bytes.Buffer }

func (l *editLines) UnmarshalJSON(text []byte) (err error) {
	edits := gjson.ParseBytes(text)
	if !edits.IsArray() {
		return errors.New("edits must be an array")
	}
	edits.ForEach(func(_, edit gjson.Result) bool {
		if !edit.IsObject() {
			err = errors.New(`each edit must be an object, such as {"op":"put","doc":{"occurrenceID":"a"}}`)
		} else if err = json.Compact(&l.Buffer, []byte(edit.Raw)); err == nil {
			err = l.WriteByte('\n')
		}
		return err == nil
	})
	return err
}
