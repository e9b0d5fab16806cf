package member

import "maps"

// A Print is the start of a statement's hash. Two rosters that differ in a few statements
// find those by their prints, which are a twentieth of the size.
type Print [16]byte

// Prints lists those of the roster's statements, in no order.
func (r *Roster) Prints() []Print {
	prints := make([]Print, 0, len(r.statements))
	for _, s := range r.statements {
		prints = append(prints, s.print)
	}
	return prints
}

// News encodes, for MergeEncoded, what a roster with these prints lacks. It is nil if that is nothing.
func (r *Roster) News(prints []Print) []byte {
	known := make(map[Print]bool, len(prints))
	for _, p := range prints {
		known[p] = true
	}
	news, bars := &Roster{statements: maps.Clone(r.statements)}, false
	for _, s := range r.statements {
		bars = bars || s.kind == kindBar && !known[s.print]
	}
	// A bar is valid only beside the revocation that it follows from.
	maps.DeleteFunc(news.statements, func(_ slot, s *statement) bool { return known[s.print] && !(bars && s.kind == kindRevoke) })
	if len(news.statements) == 0 {
		return nil
	}
	return news.Encode()
}
