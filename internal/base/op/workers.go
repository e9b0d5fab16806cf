package op

import "runtime"

// maxWorkers bounds the memory of one piece of work on a large machine.
const maxWorkers = 16

// Workers is how many goroutines a piece of work keeps busy.
func Workers() int { return min(runtime.GOMAXPROCS(0), maxWorkers) }
