//go:build !purego

package multisha

import "github.com/klauspost/cpuid/v2"

//go:noescape
func blocks16(s *states, at *[maxLanes]*byte, blocks int, k *constants)

//go:noescape
func blocks8(s *states, at *[maxLanes]*byte, blocks int, k *constants)

//go:noescape
func blocks2(s *states, at *[maxLanes]*byte, blocks int, k *constants)

// kernels are those that this processor can run, the fastest first.
var kernels = func() (usable []kernel) {
	hasSHA, fewest := cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3, cpuid.SSE4), 3
	if hasSHA { // which crypto/sha256 uses too
		fewest = 6
	}
	if cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW) {
		usable = append(usable, kernel{"avx512", 16, fewest, blocks16})
	}
	if hasSHA {
		usable = append(usable, kernel{"sha", 2, 2, blocks2})
	}
	if cpuid.CPU.Supports(cpuid.AVX2) {
		usable = append(usable, kernel{"avx2", 8, fewest, blocks8})
	}
	return usable
}()
