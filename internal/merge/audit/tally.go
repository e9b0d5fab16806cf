package audit

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/base/wire"
)

// A Tally compares the entries found in one span with those that documents owe it.
type Tally struct {
	_           struct{} `cbor:",toarray"`
	Span        int
	Found, Owed int64
	Sum         [2]uint64 // the prints of the found entries, less those of the owed
}

func (t *Tally) add(o Tally) {
	t.Found, t.Owed = t.Found+o.Found, t.Owed+o.Owed
	t.Sum = [2]uint64{t.Sum[0] + o.Sum[0], t.Sum[1] + o.Sum[1]}
}

func (t Tally) balances() bool { return t.Found == t.Owed && t.Sum == [2]uint64{} }

func (t Tally) String() string {
	if t.Found == t.Owed {
		return fmt.Sprintf("it has %d entries, as the documents give, but not the same ones", t.Found)
	}
	return fmt.Sprintf("it has %d entries, and the documents give %d", t.Found, t.Owed)
}

// A Key is the secret of one pass.
type Key [32]byte

// A printer maps entries to 128 bits that look random to anyone without the key:
// a polynomial hash (GMAC), encrypted under a second AES key. The key is drawn
// after the root is fixed, so whoever made the root can't have chosen entries
// whose prints cancel out. Sums of unkeyed hashes would allow that.
type printer struct {
	hash    cipher.AEAD
	encrypt cipher.Block
	nonce   [12]byte // never changes, which is safe as no hash is ever shown
	entry   []byte
	out     [aes.BlockSize]byte
}

func newPrinter(key Key) (*printer, error) {
	inner, innerErr := aes.NewCipher(key[:16])
	outer, outerErr := aes.NewCipher(key[16:])
	if err := errors.Join(innerErr, outerErr); err != nil {
		return nil, err
	}
	hash, err := cipher.NewGCM(inner)
	return &printer{hash: hash, encrypt: outer}, err
}

func (p *printer) print(key, value []byte) [2]uint64 {
	p.entry = append(wire.AppendBytes(p.entry[:0], key), value...)
	p.encrypt.Encrypt(p.out[:], p.hash.Seal(p.out[:0], p.nonce[:], nil, p.entry))
	return [2]uint64{binary.LittleEndian.Uint64(p.out[:]), binary.LittleEndian.Uint64(p.out[8:])}
}
