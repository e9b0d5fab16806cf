package dwc

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/front/rawtable"
	"tidewater/internal/front/scratch"
	"tidewater/internal/model/record"
)

// cutItems passes f the first items of the list that d has just entered, for as long as nothing is odd about them.
// It is several times as quick as a Decoder (journal/speed-of-files.md), but can't say what is wrong with a file.
// So it returns one that is about to read the rest, through the same limit.
func cutItems(d *json.Decoder, limited *io.LimitedReader, wrapped bool, f func(string) error) (*json.Decoder, error) {
	in := bufio.NewReaderSize(&stickyReader{Reader: io.MultiReader(d.Buffered(), limited.R)}, scratch.BlockBytes)
	first := true
	for used := -1; used != 0; first = first && used == 0 {
		block, _ := in.Peek(scratch.BlockBytes) // the Decoder meets any failure again
		var err error
		if used, err = cutObjects(string(block), first, f); err != nil {
			return nil, err
		}
		_, _ = in.Discard(used) // can't fail after Peek
	}
	limited.R, limited.N = in, rawtable.MaxRow
	return decoderInList(limited, wrapped, first), nil
}

// decoderInList returns a Decoder for the rest of a list. It is first shown a short text that leaves it in such a place.
func decoderInList(rest io.Reader, wrapped, first bool) *json.Decoder {
	lead, tokens := "[", 1
	if wrapped {
		lead, tokens = `{"features":[`, 3
	}
	if !first {
		lead, tokens = lead+`"" `, tokens+1
	}
	d := json.NewDecoder(io.MultiReader(strings.NewReader(lead), rest))
	for range tokens {
		_, _ = d.Token()
	}
	return d
}

// cutObjects passes f the small, valid objects that start a piece of a list, and returns how many bytes they take.
func cutObjects(text string, first bool, f func(string) error) (used int, err error) {
	const space, maxBytes = " \t\r\n", 20_000
	gjson.Parse("[" + strings.TrimLeft(text, space+",")).ForEach(func(_, item gjson.Result) bool {
		rest, comma := strings.CutPrefix(strings.TrimLeft(text[used:], space), ",")
		rest, isNext := strings.CutPrefix(strings.TrimLeft(rest, space), item.Raw)
		if comma == first || !isNext || !item.IsObject() || len(item.Raw) > maxBytes || !record.ValidJSON(item.Raw) {
			return false
		}
		used, first, err = len(text)-len(rest), false, f(item.Raw)
		return err == nil
	})
	return used, err
}

// A stickyReader repeats its first error.
type stickyReader struct {
	io.Reader
	err error
}

func (r *stickyReader) Read(p []byte) (n int, _ error) {
	if r.err == nil {
		n, r.err = r.Reader.Read(p)
	}
	return n, r.err
}
