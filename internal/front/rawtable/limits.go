package rawtable

const (
	MaxColumns = 16384     // Excel's own limit
	MaxStrings = 256 << 20 // bytes of a workbook's shared strings, which are held in memory
)
