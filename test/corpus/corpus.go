// Package corpus gives a fuzz test a fixed number of seeded inputs, which a plain go test runs.
// Go's own fuzzing can't be seeded, and needs a build of its own for each package.
package corpus

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"testing"
)

// variants is how many inputs are made of each example.
const variants = 40

// Add adds an example to the test's inputs, as f.Add does, and variants in which its bytes and strings are damaged.
func Add(f *testing.F, example ...any) {
	f.Helper()
	f.Add(example...)
	for _, variant := range vary(example) {
		f.Add(variant...)
	}
}

// vary gives the same variants for the same example.
func vary(example []any) (all [][]any) {
	seed := fnv.New64()
	fmt.Fprint(seed, example...)
	dice := rand.New(rand.NewPCG(seed.Sum64(), 0))
	var texts []int
	for i, value := range example {
		switch value.(type) {
		case []byte, string:
			texts = append(texts, i)
		}
	}
	for len(texts) > 0 && len(all) < variants {
		variant, i := slices.Clone(example), texts[dice.IntN(len(texts))]
		switch value := variant[i].(type) {
		case []byte:
			variant[i] = damage(dice, slices.Clone(value))
		case string:
			variant[i] = string(damage(dice, []byte(value)))
		}
		all = append(all, variant)
	}
	return all
}

// edges are bytes that end or begin something, in a varint, UTF-8, JSON or CSV.
const edges = "\x00\x01\x7f\x80\xff\"\\,\n-.09e[]{}"

func damage(dice *rand.Rand, data []byte) []byte {
	for range 1 + dice.IntN(3) {
		edge := edges[dice.IntN(len(edges))]
		if len(data) == 0 {
			data = append(data, edge)
			continue
		}
		at := dice.IntN(len(data))
		end := min(len(data), at+1+dice.IntN(8))
		switch dice.IntN(6) {
		case 0:
			data[at] ^= 1 << dice.IntN(8)
		case 1:
			data[at] = edge
		case 2:
			data = slices.Insert(data, at, edge)
		case 3:
			data = slices.Delete(data, at, end)
		case 4:
			data = slices.Insert(data, at, slices.Clone(data[at:end])...)
		case 5:
			data = data[:at]
		}
	}
	return data
}
