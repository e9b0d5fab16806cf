//go:build !linux

package extsort

import "os"

// punch does nothing here: the disk is freed when the set is closed.
func punch(*os.File, int64) {}
