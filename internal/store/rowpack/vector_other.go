//go:build !amd64 || purego

package rowpack

var vector = false

func gatherVector([]byte, *pool, []picker, []place, []uint8) int { panic("no vector unit") }
func spellCellsVector(*pool, *cellRun)                           { panic("no vector unit") }
func spellHalvesVector(_, _ []byte, _ *[64]byte)                 { panic("no vector unit") }
func translateVector(_, _ []byte)                                { panic("no vector unit") }
