//go:build !linux

package sheet

import "os"

// punch does nothing here: the disk is freed when the set is closed.
func punch(*os.File, int64) {}
