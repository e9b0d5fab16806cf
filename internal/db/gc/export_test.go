package gc

const MisreadTimeout = misreadTimeout

var (
	AwaitDisk  = awaitDisk
	ErrMisread = errMisread
)
