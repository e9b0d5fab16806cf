//go:build !linux

package chunk

import "errors"

func readPastCache(string, int64) error { return errors.ErrUnsupported }
