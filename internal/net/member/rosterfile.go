package member

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"tidewater/internal/store/chunk"
)

// A boat at sea can't fetch its roster again, nor can an only station. So the file has a copy beside it, which is read
// only if the file is damaged. An operator may still replace or remove the file alone.
const copySuffix = ".copy"

// read returns the saved roster, and does what it can to mend either file.
func (b *RosterStore) read() ([]byte, error) {
	data, err := readFile(b.path)
	copied, copyErr := readFile(b.path + copySuffix)
	if errors.Is(err, ErrDamaged) && copyErr == nil {
		_ = writeFile(b.path, copied) // a full disk must open
		return copied, nil
	} else if err == nil && !bytes.Equal(data, copied) {
		b.writeCopy(data)
	}
	return data, err
}

func (b *RosterStore) write(r *Roster) error {
	data := slices.Concat(r.atlas[:], r.Encode())
	err := writeFile(b.path, data)
	if chunk.IsNoSpace(err) && b.makeRoom != nil {
		b.makeRoom()
		err = writeFile(b.path, data)
	}
	if err == nil {
		b.writeCopy(data)
	}
	return err
}

// writeCopy leaves none if it fails, as an older one may lack a revocation.
func (b *RosterStore) writeCopy(data []byte) {
	if writeFile(b.path+copySuffix, data) != nil {
		_ = os.Remove(b.path + copySuffix)
	}
}

// Damage returns an ErrDamaged if the saved roster could not be read, and no other has come since.
func (b *RosterStore) Damage() error {
	if b.Roster().Listed() > 0 {
		return nil
	}
	return b.damage
}
