package dwc

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"iter"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/op"
)

// An answer is read in blocks of whole lines, which several cores can work on. See journal/speed-of-files.md.
const (
	blockBytes = 256 << 10
	maxBlocks  = 8 // at work at once, which bounds their memory
)

// eachBlock calls f with the answer's lines, many at a time.
func (a *Answer) eachBlock(f func(lines string) error) error {
	r, err := a.lines.Reader()
	if err != nil {
		return err
	}
	blocks := bufio.NewScanner(r)
	size := int(r.Size()) + 1 // merged edits can take a record past its usual limit
	blocks.Buffer(make([]byte, min(blockBytes, size)), size)
	blocks.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		end := bytes.LastIndexByte(data, '\n') + 1
		if end == 0 {
			return bufio.ScanLines(data, atEOF)
		}
		return end, data[:end], nil
	})
	for blocks.Scan() {
		if err := f(blocks.Text()); err != nil {
			return err
		}
	}
	return blocks.Err()
}

// mapBlocks calls work with each block, in parallel, and then use with each result, in order.
func mapBlocks[T any](a *Answer, work func(lines string, first bool) T, use func(T) error) error {
	var results []chan T
	useUntil := func(left int) (err error) {
		for ; len(results) > left; results = results[1:] {
			if result := <-results[0]; err == nil {
				err = use(result)
			}
		}
		return err
	}
	blocks := 0
	err := a.eachBlock(func(lines string) error {
		blocks++
		result, first := make(chan T, 1), blocks == 1
		go func() { result <- work(lines, first) }()
		if results = append(results, result); len(lines) > 4*blockBytes { // so that huge records don't add up
			return useUntil(0)
		}
		return useUntil(min(op.Workers(), maxBlocks) - 1)
	})
	return cmp.Or(err, useUntil(0))
}

func writingTo(w io.Writer) func([]byte) error {
	return func(text []byte) error {
		_, err := w.Write(text)
		return err
	}
}

// recordsOf yields each line's record, as JSON and as an object that is valid until the next.
func recordsOf(lines string) iter.Seq2[string, object] {
	return func(yield func(string, object) bool) {
		var o object
		for line := range strings.Lines(lines) {
			line = strings.TrimSuffix(line, "\n")
			if o = parseRecord(o, line); !yield(line, o) {
				return
			}
		}
	}
}

// parseRecord is parseObject for a line of a query's answer, which is valid, and has no space between its values.
// Most lines have no escapes either, and those are cut at their quotes.
func parseRecord(dst object, line string) object {
	if strings.IndexByte(line, '\\') >= 0 {
		return parseObject(dst, line)
	}
	dst = dst[:0]
	for rest := line; len(rest) > len(`{"":}`); {
		name := rest[2:][:strings.IndexByte(rest[2:], '"')]
		value := rest[len(`{"":`)+len(name):]
		end := plainValueEnd(value)
		if rest = value[end:]; value[0] != 'n' {
			dst = append(dst, field{name, value[:end]})
		}
	}
	return dst
}

// itemsOf yields the items of a list in such a line.
func itemsOf(list string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if strings.IndexByte(list, '\\') >= 0 {
			gjson.Parse(list).ForEach(func(_, item gjson.Result) bool { return yield(item.Raw) })
			return
		}
		for end := 0; len(list) > len("[]"); list = list[end:] {
			if end = 1 + plainValueEnd(list[1:]); !yield(list[1:end]) {
				return
			}
		}
	}
}

// plainValueEnd returns the length of the value that starts the rest of an object or a list without escapes.
func plainValueEnd(text string) (end int) {
	if text[0] == '"' {
		return len(`""`) + strings.IndexByte(text[1:], '"')
	}
	for depth := 0; ; end++ {
		switch text[end] {
		case '"':
			end += 1 + strings.IndexByte(text[end+1:], '"')
		case '[', '{':
			depth++
		case ']', '}':
			if depth--; depth < 0 {
				return end
			}
		case ',':
			if depth == 0 {
				return end
			}
		}
	}
}
