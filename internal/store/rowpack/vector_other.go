//go:build !amd64 || purego

package rowpack

var vector = false

func gatherVector([]byte, *pool, []picker, []place, []uint8) int { panic("no vector unit") }
func spellCellsVector(*pool, *cellRun)                           { panic("no vector unit") }
func spellHalvesVector(_, _ []byte, _ *[64]byte)                 { panic("no vector unit") }
func translateVector(_, _ []byte)                                { panic("no vector unit") }
func halveVector([]byte)                                         { panic("no vector unit") }
func numberVector([]uint8, series) (uint8, bool)                 { panic("no vector unit") }
func classOfVector([]byte, *[inBase64 + 1][16]uint8) uint8       { panic("no vector unit") }

func listCellsVector(*columnPacker, []byte, int, int) (int, int) { panic("no vector unit") }
func cutCellsVector(*columnPacker, []byte, []listedCell, []byte, int, int) int {
	panic("no vector unit")
}

func commonPrefixVector(_, _ *byte, _ int) int { panic("no vector unit") }
