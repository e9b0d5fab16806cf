package op

import "golang.org/x/sys/unix"

const (
	canLowerPriority = true
	// bulkNiceness leaves a bulk thread a ninth of the weight of another. With
	// less, other programs on the machine could starve it, and whoever waits for its locks.
	bulkNiceness = 10
)

// lowerPriority applies to the calling thread alone. Where it fails, the work is merely less polite.
func lowerPriority() {
	// The system call answers with 20 less the niceness.
	if own, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), min(20-own+bulkNiceness, 19))
	}
}
