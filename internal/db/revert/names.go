package revert

import (
	"bytes"
	"slices"

	"tidewater/internal/model/record"
)

// names is a set of fields, in order.
type names []record.Name

func (n names) has(name record.Name) bool {
	_, found := slices.BinarySearchFunc(n, name, record.Name.Compare)
	return found
}

func (n names) where(keep func(record.Name) bool) names {
	return slices.DeleteFunc(slices.Clone(n), func(name record.Name) bool { return !keep(name) })
}

func unite(sets ...names) names {
	all := slices.Concat(sets...)
	slices.SortFunc(all, record.Name.Compare)
	return slices.CompactFunc(all, func(a, b record.Name) bool { return bytes.Equal(a, b) })
}

// strings returns the names in the order in which people read them.
func (n names) strings() []string {
	list := make([]string, len(n))
	for i, name := range n {
		list[i] = name.String()
	}
	slices.Sort(list)
	return list
}

// list returns a list of fields with a null for each name.
func (n names) list() (list []byte) {
	for _, name := range n {
		list = record.AppendField(list, name, record.Text{})
	}
	return list
}

// heldBy returns, in no order, the fields that a share has a cell of.
func heldBy(s record.Share) (held []record.Name) {
	for _, c := range alone(s).cells {
		held = append(held, c.field)
	}
	return held
}

// withoutLoneCoordinate takes the fields that could be undone. It leaves out a coordinate if the other is to stay as it has become.
func (n names) withoutLoneCoordinate(changed, since names) names {
	if other := record.LackingCoordinate(n.list()); other != nil && (changed.has(other) || since.has(other)) {
		return n.where(func(name record.Name) bool { return record.OtherCoordinate(name.String()) == "" })
	}
	return n
}

// withWholePosition adds to one coordinate the other.
func (n names) withWholePosition() names {
	if other := record.LackingCoordinate(n.list()); other != nil {
		return unite(n, names{other})
	}
	return n
}
