package record

// TaxonPrefix starts the id of each entry of the classification. Those entries are stored and merged as records are,
// but are no records. U+10FFFF is a noncharacter, which Unicode leaves to a program's own use, and it sorts last.
const TaxonPrefix = "\U0010FFFFtaxon:"

// IsTaxon reports whether an id is that of an entry of the classification.
func IsTaxon(id []byte) bool {
	return len(id) >= len(TaxonPrefix) && string(id[:len(TaxonPrefix)]) == TaxonPrefix
}
