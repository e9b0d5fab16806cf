//go:build !purego

package rowpack

import "github.com/klauspost/cpuid/v2"

// vector says that the functions below can be used. Each caller has a loop in Go that does the same.
var vector = cpuid.CPU.Supports(cpuid.AVX2)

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
