//go:build !linux

package stamp

// BirthTime returns 0, as only Linux is asked when a file was made.
func BirthTime(string) int64 { return 0 }

// KeepsInodes is true, as only Linux is asked what a disk is.
func KeepsInodes(string) bool { return true }

func markDirectory(string) {}

func isMarked(string) bool { return false }
