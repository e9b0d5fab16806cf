package link

import (
	"testing"

	"pgregory.net/rapid"
)

func TestPingsGoOnlyBetweenFrames(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stream, boundaries := make([]byte, prefaceSize), make(map[int]bool)
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, 300), 1, 8).Draw(t, "payloads") {
			stream = append(stream, 0, byte(n>>8), byte(n), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff)
			stream = append(stream, make([]byte, n)...)
			boundaries[len(stream)] = true
		}
		position := framePosition{skip: prefaceSize}
		for at := 0; at < len(stream); {
			next := min(at+rapid.IntRange(1, 400).Draw(t, "write"), len(stream))
			position.advance(stream[at:next])
			if at = next; position.betweenFrames() != boundaries[at] {
				t.Fatalf("at byte %d", at)
			}
		}
	})
}
