//go:build !linux

package chunk

// Only on Linux does a store ask what the page cache holds. Elsewhere all is read as if it were there.
type fileCache struct {
	path  string
	limit int64
}

func (*fileCache) lacks(int64, int) bool { return false }
func (*fileCache) announce(int64, int)   {}
func (*fileCache) close()                {}

type directReader struct{}

func takeDirectReader() *directReader                { return nil }
func (*directReader) add(*fileCache, int64, int) int { return -1 }
func (*directReader) submit()                        {}
func (*directReader) await(int) []byte               { return nil }
func (*directReader) reset()                         {}
func (*directReader) release()                       {}
