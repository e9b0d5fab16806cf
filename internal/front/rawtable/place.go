package rawtable

import (
	"errors"
	"fmt"

	"tidewater/internal/base/op"
)

func TooLarge(at Place) error {
	return op.BadInput("%v: the record has too many bytes, and may have 1 MiB; --map COLUMN= leaves a column out", at)
}

// ErrEnough ends the reading of a table early.
var ErrEnough = errors.New("enough rows were read")

func UnlessEnough(err error) error {
	if errors.Is(err, ErrEnough) {
		return nil
	}
	return err
}

// A Place is where a row came from.
type Place struct {
	File string
	Unit string // "line" or "row"
	N    int64  // 0 for the file as a whole
}

func (p Place) String() string {
	if p.N == 0 {
		return p.File
	}
	return fmt.Sprintf("%s, %s %d", p.File, p.Unit, p.N)
}
