package chunk

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// Hash is the SHA-256 of a chunk's uncompressed bytes.
type Hash [sha256.Size]byte

// Sum returns the hash of data.
func Sum(data []byte) Hash { return sha256.Sum256(data) }

// ParseHash reads the form that String prints.
func ParseHash(s string) (Hash, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%q is not a hash of 64 hex digits", s)
	}
	return Hash(b), nil
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short is enough of the hash for a message.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// IsZero reports whether h names nothing.
func (h Hash) IsZero() bool { return h == Hash{} }

// Compare orders hashes as bytes.
func (h Hash) Compare(o Hash) int { return bytes.Compare(h[:], o[:]) }

// A Chunk is data with its hash. Data is never modified, and goes stale only where a Lender or a Sink says so.
type Chunk struct {
	Hash Hash
	Data []byte

	// A Store fills these in, so that Pack can use the chunk as its like.
	base      *Chunk // the whole chunk at the end of this one's chain; nil if it is stored whole
	wholeSize int    // the size of that whole chunk's stored body
	deltas    int    // how many lead from there to here
	deltaSize int    // the size of their bodies together

	// These are set only for a Rewriter.
	seen      sighting
	unchecked bool
}

// New hashes data, and takes ownership of it.
func New(data []byte) Chunk { return Chunk{Hash: Sum(data), Data: data} }

// A Source supplies chunks. It may be slow, so callers ask for many at once.
type Source interface {
	// Get returns the chunks in the order asked, each checked against its
	// hash. If it lacks any, the error is a *MissingError.
	Get(ctx context.Context, hashes []Hash) ([]Chunk, error)
}

// ErrLargeBatch is the refusal of a Get under WithBatchLimit. The caller should ask for fewer chunks at once.
var ErrLargeBatch = errors.New("the chunks are too large to read together")

type batchLimitKey struct{}

// WithBatchLimit has a store refuse a Get of several chunks once it has unpacked more than so many bytes.
// Nobody knows their sizes beforehand, and a few kilobytes on disk may unpack to MaxSize.
func WithBatchLimit(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, batchLimitKey{}, bytes)
}

// A Sink accepts chunks.
type Sink interface {
	// Put keeps a copy of c. like is a chunk that c probably resembles, as a Source
	// returned it, or the zero Chunk; it only ever saves space. The caller may
	// reuse the memory of both afterwards.
	Put(c, like Chunk) error
}

// MissingError lists chunks that a Source could not supply.
type MissingError struct {
	Hashes  []Hash
	Damaged bool // at least one was present, but did not match its hash
}

func (e *MissingError) Error() string {
	state := "missing"
	if e.Damaged {
		state = "damaged"
	}
	if len(e.Hashes) > 1 {
		return fmt.Sprintf("chunk %s and %d more are %s", e.Hashes[0].Short(), len(e.Hashes)-1, state)
	}
	return fmt.Sprintf("chunk %s is %s", e.Hashes[0].Short(), state)
}

// GetOne asks src for a single chunk.
func GetOne(ctx context.Context, src Source, h Hash) (Chunk, error) {
	chunks, err := src.Get(ctx, []Hash{h})
	if err != nil {
		return Chunk{}, err
	}
	return chunks[0], nil
}
