//go:build !linux

package chunk

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func lockAsItIs(_ vfs.FS, _ string, noRoom error) (io.Closer, error) { return nil, noRoom }
