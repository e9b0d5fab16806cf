package export

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"iter"
	"strings"

	"tidewater/internal/base/op"
	"tidewater/internal/front/object"
	"tidewater/internal/front/scratch"
)

// eachBlock calls f with the answer's lines, many at a time.
func (a *Answer) eachBlock(f func(lines string) error) error {
	r, err := a.lines.Reader()
	if err != nil {
		return err
	}
	blocks := bufio.NewScanner(r)
	size := int(r.Size()) + 1 // merged edits can take a record past its usual limit
	blocks.Buffer(make([]byte, min(scratch.BlockBytes, size)), size)
	blocks.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		end := bytes.LastIndexByte(data, '\n') + 1
		if end == 0 {
			return bufio.ScanLines(data, atEOF)
		}
		return end, data[:end], nil
	})
	for blocks.Scan() && blocks.Err() == nil { // after a failure it yields the start of a line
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
		if results = append(results, result); len(lines) > 4*scratch.BlockBytes { // so that huge records don't add up
			return useUntil(0)
		}
		return useUntil(min(op.Workers(), scratch.MaxBlocks) - 1)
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
func recordsOf(lines string) iter.Seq2[string, object.Object] {
	return func(yield func(string, object.Object) bool) {
		var o object.Object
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
func parseRecord(dst object.Object, line string) object.Object {
	if strings.IndexByte(line, '\\') >= 0 {
		return object.Parse(dst, line)
	}
	dst = dst[:0]
	for rest := line; len(rest) > len(`{"":}`); {
		name := rest[2:][:strings.IndexByte(rest[2:], '"')]
		value := rest[len(`{"":`)+len(name):]
		end := object.PlainValueEnd(value)
		if rest = value[end:]; value[0] != 'n' {
			dst = append(dst, object.Field{Name: name, Value: value[:end]})
		}
	}
	return dst
}
