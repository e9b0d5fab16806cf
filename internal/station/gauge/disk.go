package gauge

import "time"

// fullUse is the share of its cores from which a process counts as filling them. The kernel and a hypervisor may take the rest.
const fullUse = 0.6

// dearByteTime is what a byte on the link cost on small virtual machines behind a tunnel, where a process got only half of a full core.
const dearByteTime = 55 * time.Nanosecond

// diskDelay returns how much of a flush's delay may be blamed on the disk. A goroutine that comes back from a flush
// queues for a core, and the flush's timer runs meanwhile. So a process that fills its cores can't time its disk, and
// isn't held up by it either. It says only that there was a flush. See journal/a-tenth-loses-power.md.
func (u usage) diskDelay(flush time.Duration, cores int) time.Duration {
	if float64(u.computed+time.Duration(u.bytes)*dearByteTime) >= fullUse*float64(cores)*float64(u.elapsed) {
		return min(flush, 1)
	}
	return flush
}
