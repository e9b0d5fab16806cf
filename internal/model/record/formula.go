package record

// IsFormulaError reports whether a cell is what a spreadsheet shows for a formula that has no value, such as a lookup
// that found nothing.
func IsFormulaError(cell string) bool {
	switch cell {
	case "#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!", "#SPILL!", "#CALC!", "#ERROR!":
		return true
	}
	return false
}
