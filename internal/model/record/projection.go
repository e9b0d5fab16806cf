package record

import "slices"

// A Projection picks some fields out of records, in one quick pass over each.
type Projection struct {
	codes   [256]bool
	last    byte // the greatest first byte of a name
	spelled []Name
}

// NewProjection returns the projection on some fields, which may come in any order.
func NewProjection(fields ...Name) *Projection {
	p := new(Projection)
	for _, name := range fields {
		if p.codes[name[0]], p.last = true, max(p.last, name[0]); name[0] == spelled {
			p.spelled = append(p.spelled, name)
		}
	}
	return p
}

// Append appends a state that shows those fields as s does, and has no others and no history.
func (p *Projection) Append(dst, s State) State {
	if !s.Live() {
		return append(dst, flagDeleted)
	}
	dst = append(dst, 0)
	list := s.visible()
	for at := 0; at+1 < len(list) && list[at] <= p.last; {
		end, wanted := at+2+int(list[at+1]>>1), p.codes[list[at]]
		if int(list[at]) >= len(terms) || list[at+1] >= 0x80 || end > len(list) {
			name, _, rest := cutLongField(list[at:])
			if name == nil {
				break
			}
			end, wanted = len(list)-len(rest), wanted && p.has(name)
		}
		if wanted {
			dst = append(dst, list[at:end]...)
		}
		at = end
	}
	return dst
}

func (p *Projection) has(name Name) bool {
	if name[0] != spelled {
		return p.codes[name[0]]
	}
	return slices.ContainsFunc(p.spelled, func(n Name) bool { return n.Compare(name) == 0 })
}
