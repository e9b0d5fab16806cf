package history

import (
	"fmt"

	"tidewater/internal/store/chunk"
)

// A commit's hash covers what its run says of it, and the digest of its edits. So a run's own chunk and those digests show
// what its commits are and follow, to a peer that never reads the edits. A signature doesn't: a writer can sign a false link.

// A RunProof is a run's chunk, and the digest of each commit's edits.
type RunProof struct {
	_       struct{} `cbor:",toarray"`
	Run     []byte
	Digests []chunk.Hash
}

// Bytes returns about how many it takes in a message.
func (p RunProof) Bytes() int { return len(p.Run) + len(p.Digests)*len(chunk.Hash{}) }

// Hashes returns the hash of every commit, if the digests of their edits lead to the run's tip.
func (r *Run) Hashes(digests []chunk.Hash) ([]chunk.Hash, error) {
	w, prev := r.Writer(), r.Prev
	hashes := make([]chunk.Hash, min(len(digests), len(r.Commits)))
	for i := range hashes {
		prev = r.CommitHash(w, i, prev, digests[i])
		hashes[i] = prev
	}
	if len(digests) != len(r.Commits) || prev != r.Tip {
		return nil, fmt.Errorf("the edits of writer %s do not lead to commit %s", w, r.Tip.Short())
	}
	return hashes, nil
}

// Learn remembers what the proofs show, whoever has given them. It ignores those that are false.
func (k Ancestry) Learn(proofs []RunProof) {
	for _, p := range proofs {
		c := chunk.New(p.Run)
		if run, err := ParseRun(c); err != nil {
			continue
		} else if hashes, err := run.Hashes(p.Digests); err == nil {
			k.Remember([]Info{NewInfo(c.Hash, run, hashes)})
		}
	}
}
