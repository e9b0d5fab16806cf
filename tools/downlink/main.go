// Command downlink measures ways to send a query's leaves to a boat. It gives
// the figures of journal/downlink-codec.md.
//
//	go run ./tools/downlink [-profile scattered] [-writers 500] [-shapes box,species] [FILE...]
//
// With files, which may be of any format that `tidewater import` reads, it sends
// each of their ranges whole. Without, it sends the answers to generated queries.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"tidewater/tools/internal/survey"
)

type options struct {
	world   survey.Config
	results int64
	writers int
	shapes  string
	codecs  string
	repeats int
}

func main() {
	var o options
	o.world.AddFlags(flag.CommandLine, 20_000_000)
	flag.Int64Var(&o.results, "results", 200_000, "records in a generated answer")
	flag.IntVar(&o.writers, "writers", 0, "spread the records over this many writers, and let them patch a third")
	flag.StringVar(&o.shapes, "shapes", "box,species,time,ids", "generated queries")
	flag.StringVar(&o.codecs, "codecs", "stored,zstd3:2048,columns:512", "stored, zstd1, zstd3, zstd7, zstd11, columns or fresh, each with its batch size in KiB")
	flag.IntVar(&o.repeats, "repeats", 5, "runs, of which the fastest counts")
	flag.Parse()
	if err := run(o, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func run(o options, files []string) error {
	fmt.Println("| data | records | D | codec | B/record | of D | encode µs | decode µs | MiB |\n|---|---|---|---|---|---|---|---|---|")
	for _, file := range files {
		docs, err := readFile(file)
		if err != nil {
			return err
		}
		for _, r := range ranges {
			if err := compare(o, filepath.Base(strings.Split(file, "+")[0]), r, docs); err != nil {
				return err
			}
		}
	}
	if len(files) > 0 {
		return nil
	}
	for shape := range strings.SplitSeq(o.shapes, ",") {
		docs, err := generate(o, survey.Shape(shape))
		if err == nil {
			err = compare(o, string(o.world.Profile), ranges[slices.Index(shapes, survey.Shape(shape))], docs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// yardstick is D: the size of an answer under the zstd program at level 3.
func yardstick(answer []byte) (int, error) {
	cmd := exec.Command("zstd", "-3", "-c")
	cmd.Stdin, cmd.Stderr = bytes.NewReader(answer), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return 0, fmt.Errorf("running zstd, which must be installed: %w", err)
	}
	return len(out), nil
}

type result struct {
	size, held         int // held: bytes that both ends keep, when the stream ends
	encoding, decoding time.Duration
}

// measure sends nodes through a codec, on one core so that garbage collection counts.
func measure(name string, nodes [][]byte) (r result, err error) {
	c, err := newCodec(name)
	if err != nil {
		return r, err
	}
	before := liveHeap()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, batch := range split(nodes, c.batchBytes) {
		start := time.Now()
		packed := c.encode(batch)
		encoded := time.Now()
		got, err := c.decode(packed)
		const framing = 2
		r.size, r.encoding, r.decoding = r.size+len(packed)+framing, r.encoding+encoded.Sub(start), r.decoding+time.Since(encoded)
		if err != nil {
			return r, fmt.Errorf("%s: %w", name, err)
		}
		if !slices.EqualFunc(got, batch, bytes.Equal) {
			return r, fmt.Errorf("%s changed a batch", name)
		}
	}
	r.held = max(liveHeap()-before, 0)
	runtime.KeepAlive(c)
	runtime.KeepAlive(nodes)
	return r, nil
}

func liveHeap() int {
	runtime.GC()
	runtime.GC() // empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func split(nodes [][]byte, limit int) (batches [][][]byte) {
	for len(nodes) > 0 {
		n, size := 1, len(nodes[0])
		for ; n < len(nodes) && size < limit; n++ {
			size += len(nodes[n])
		}
		batches, nodes = append(batches, nodes[:n]), nodes[n:]
	}
	return batches
}
