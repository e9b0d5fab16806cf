//go:build !linux

package station

func bootTime() int64 { return 0 }

func upTime() int64 { return 0 }
