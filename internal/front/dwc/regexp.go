package dwc

import (
	"regexp"
	"sync"
)

// lazyRegexp compiles a pattern when it is first used, so that commands which read no file don't pay for it.
func lazyRegexp(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}
