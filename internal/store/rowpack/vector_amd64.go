//go:build !purego

package rowpack

import "github.com/klauspost/cpuid/v2"

// vector says that the functions below can be used. Each caller has a loop in Go that does the same.
var vector = cpuid.CPU.Supports(cpuid.AVX2, cpuid.BMI1, cpuid.BMI2)

// gatherVector is gather. Its places and numbers must be in range.
//
//go:noescape
func gatherVector(out []byte, p *pool, pickers []picker, places []place, numbers []uint8) int

// spellCellsVector does a run whose shapes are all pieceText or pieceLetters, and whose name is at most a stride long.
//
//go:noescape
func spellCellsVector(p *pool, r *cellRun)

// spellHalvesVector is spellHalves for a positive multiple of 16 bytes.
//
//go:noescape
func spellHalvesVector(dst, noise []byte, letters *[64]byte)

// translateVector is translate for a positive multiple of 32 bytes.
//
//go:noescape
func translateVector(v, table []byte)

// numberVector is columnUnpacker.number. It reads and writes up to the next multiple of 16 rows.
//
//go:noescape
func numberVector(numbers []uint8, symbols series) (count uint8, valid bool)

// listCellsVector goes on with columnPacker.cells after list i, for as long as fields are short, and have a list by
// their code. It returns where it has stopped, and the last list that it has added to.
//
//go:noescape
func listCellsVector(p *columnPacker, data []byte, at, i int) (next, last int)

// cutCellsVector is columnPacker.cutCells for at least one cell.
//
//go:noescape
func cutCellsVector(p *columnPacker, out []byte, cells []listedCell, first []byte, nameLen, lengthRoom int) int

// classOfVector is classOf for a value that is not empty, and has a stride to spare.
//
//go:noescape
func classOfVector(v []byte, members *[inBase64 + 1][16]uint8) uint8

// halveVector is halve for a positive multiple of 32 numbers. It leaves the result in the first half of v.
//
//go:noescape
func halveVector(v []byte)

// commonPrefixVector compares whole strides until two bytes differ, or it has passed n.
//
//go:noescape
func commonPrefixVector(a, b *byte, n int) int
