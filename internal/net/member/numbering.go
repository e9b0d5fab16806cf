package member

// A Numbering gives members small numbers, for tables that name a few of them very many times. The zero value is empty.
type Numbering struct {
	ids     []ID
	numbers map[ID]int
	last    int // that was asked for
}

// Number returns a member's number. They count from one.
func (n *Numbering) Number(id ID) int {
	if n.last > 0 && n.ids[n.last-1] == id {
		return n.last
	}
	if n.last = n.numbers[id]; n.last == 0 {
		if n.numbers == nil {
			n.numbers = map[ID]int{}
		}
		n.ids = append(n.ids, id)
		n.last, n.numbers[id] = len(n.ids), len(n.ids)
	}
	return n.last
}

// ID returns the member that has a number.
func (n *Numbering) ID(number int) ID { return n.ids[number-1] }

// Len is the highest number so far.
func (n *Numbering) Len() int { return len(n.ids) }
