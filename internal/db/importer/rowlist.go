package importer

import "slices"

// maxListed keeps a result small enough for one message, as an id may have 1 KiB.
const maxListed = 500

// A RowList counts the rows that met one fate, and has the least of their ids, in order.
type RowList struct {
	Count  int64
	IDs    []string
	AtMost bool // some of those were out of reach, and may not have met it
}

func (l *RowList) add(id []byte) {
	if l.Count++; len(l.IDs) == maxListed && string(id) >= l.IDs[maxListed-1] {
		return
	}
	if at, listed := slices.BinarySearch(l.IDs, string(id)); !listed {
		l.IDs = slices.Insert(l.IDs[:min(len(l.IDs), maxListed-1)], at, string(id))
	}
}
