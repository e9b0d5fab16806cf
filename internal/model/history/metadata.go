package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
)

// The store's metadata that this package owns.
const (
	runIndexPrefix        = "run/"        // see RunIndex
	namePrefix            = "name/"       // see Names
	aliasPrefix           = "alias/"      // see Aliases
	forkAliasPrefix       = "fork-alias/" // and the hash of a merge of a fork that was made here: its Alias
	ancestrySummaryPrefix = "pedigree/"   // see AncestrySummaries
)

// hexDigits divide a long list into scans, each of which holds all that it finds.
const hexDigits = "0123456789abcdef"

// Marshal encodes a note for the store's metadata. Notes are never hashed.
func Marshal(meta any) []byte {
	b, err := cbor.Marshal(meta)
	if err != nil {
		panic(fmt.Sprintf("history: %T can't be a note: %v", meta, err))
	}
	return b
}

// The options are constants, so these can't fail. Marshal writes any bytes as text, and
// lists of any length, so the decoder of notes must take them all.
var (
	metaDecoder, _     = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
	receivedDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 20}.DecMode()
)

// ErrUnreadableMeta matches a note that is in the store, but is not what its key should hold.
var ErrUnreadableMeta = errors.New("the note can't be read")

func unreadable(key string, err error) error {
	return fmt.Errorf("%q: %w: %w", key, ErrUnreadableMeta, err)
}

// SkipUnreadable is for a caller of ScanMeta who can do without any one note.
func SkipUnreadable(err error) error {
	if errors.Is(err, ErrUnreadableMeta) {
		return nil
	}
	return err
}

// Unmarshal reads what Marshal wrote, and refuses an unknown or missing field. So a field that is
// added to a note must be tagged omitempty, or else be filled in when a folder is upgraded.
func Unmarshal(b []byte, meta any) error { return wire.Unmarshal(metaDecoder, b, meta) }

// UnmarshalReceived is Unmarshal for what another peer may have written. It bounds lists as a link does.
func UnmarshalReceived(b []byte, v any) error { return wire.Unmarshal(receivedDecoder, b, v) }

// ReadMeta reads the note under key.
func ReadMeta[T any](s *chunk.Store, key string) (meta T, ok bool, err error) {
	b, ok, err := s.Meta(key)
	if err != nil {
		return meta, false, fmt.Errorf("read %s: %w", key, err)
	} else if !ok {
		return meta, false, nil
	}
	if err := Unmarshal(b, &meta); err != nil {
		return *new(T), false, unreadable(key, err)
	}
	return meta, ok, nil
}

// ScanMeta calls f for each note whose key starts with prefix, in order. It goes on past a note
// that can't be read, and then ends with ErrUnreadableMeta, so that a part never passes for all.
func ScanMeta[T any](s *chunk.Store, prefix string, f func(key string, meta T) error) error {
	var skipped error
	err := s.ScanMeta(prefix, decoding(f, &skipped))
	return cmp.Or(err, skipped)
}

// ScanMetaInPages is ScanMeta by way of [chunk.Store.ScanMetaInPages].
func ScanMetaInPages[T any](s *chunk.Store, prefix string, f func(key string, meta T) error) error {
	var skipped error
	err := s.ScanMetaInPages(prefix, "", decoding(f, &skipped))
	return cmp.Or(err, skipped)
}

func decoding[T any](f func(key string, meta T) error, skipped *error) func(key string, value []byte) error {
	return func(key string, value []byte) error {
		var meta T
		if err := Unmarshal(value, &meta); err != nil {
			*skipped = cmp.Or(*skipped, unreadable(key, err))
			return nil
		}
		return f(key, meta)
	}
}
