package history

import (
	"bytes"
	"context"

	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
	"tidewater/internal/store/prolly"
)

// patchBytes ends a patch. On a slow link, each that arrives is kept.
const patchBytes = 256 << 10

// EachLogPatch passes f the patches that turn the log of a into that of b. A patch has keys in order, each with its
// new value or, if it is removed, an empty one.
func EachLogPatch(ctx context.Context, src chunk.Source, a, b Root, f func(patch []byte) error) error {
	var patch []byte
	err := prolly.Diff(ctx, src, Tree(a.Log), Tree(b.Log), nil, func(key, _, value []byte) (err error) {
		if patch = wire.AppendBytes(wire.AppendBytes(patch, key), value); len(patch) >= patchBytes {
			patch, err = nil, f(patch)
		}
		return err
	})
	if err != nil || len(patch) == 0 {
		return err
	}
	return f(patch)
}

// PatchLog applies a patch from another peer to a log in the store. It only adds nodes under their own hashes, so a false
// patch leaves nothing but garbage. They may use the disk's reserve, as no commit can be handed over without them.
func PatchLog(ctx context.Context, store *chunk.Store, log chunk.Hash, patch []byte) (chunk.Hash, error) {
	var changes []prolly.Change
	in := wire.NewReader(patch)
	for last := []byte(nil); in.Len() > 0; {
		c := prolly.Change{Key: in.Bytes(), Value: in.Bytes()}
		if bytes.Compare(last, c.Key) >= 0 {
			return log, wire.ErrMalformed
		} else if len(c.Value) == 0 {
			c.Value = nil
		}
		changes, last = append(changes, c), c.Key
	}
	if err := in.Close(); err != nil {
		return log, err
	}
	patched, err := prolly.Edit(ctx, store, reserve{store}, log, prolly.Changes(changes))
	return patched.Hash, err
}

type reserve struct{ store *chunk.Store }

func (r reserve) Put(c, _ chunk.Chunk) error { return r.store.PutInReserve(c) }
