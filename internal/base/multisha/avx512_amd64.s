//go:build !purego

#include "textflag.h"

// SHA-256 (FIPS 180-4, section 6.2.2) of sixteen messages, each in one 32-bit lane.
// Z0 to Z7 hold the working variables, Z16 to Z31 the message schedule, and Z15 the mask that swaps bytes.

#define LOAD(lane, z) \
	MOVQ (8*lane)(SI), AX; \
	VMOVDQU32 (AX)(BX*1), z; \
	VPSHUFB Z15, z, z

// These turn sixteen blocks into sixteen words of each. Of every four registers, the middle two end up swapped.
#define MIX(lo, hi, x, y) lo y, x, Z8; hi y, x, y; VMOVDQA32 Z8, x
#define FOUR(a, b, c, d) \
	MIX(VPUNPCKLDQ, VPUNPCKHDQ, a, b); MIX(VPUNPCKLDQ, VPUNPCKHDQ, c, d); \
	MIX(VPUNPCKLQDQ, VPUNPCKHQDQ, a, c); MIX(VPUNPCKLQDQ, VPUNPCKHQDQ, b, d)
#define LANES(x, y) VSHUFI32X4 $0x88, y, x, Z8; VSHUFI32X4 $0xdd, y, x, y; VMOVDQA32 Z8, x
#define ACROSS(a, b, c, d) LANES(a, b); LANES(c, d); LANES(a, c); LANES(b, d)

// SIGMA adds the XOR of two rotations of x, and of a third rotation or a shift.
#define SIGMA(x, r, s, op, t, to) \
	VPRORD $r, x, Z8; VPRORD $s, x, Z9; op $t, x, Z10; \
	VPTERNLOGD $0x96, Z10, Z9, Z8; \
	VPADDD Z8, to, to

// PICK adds the function of three words whose truth table is f: 0xca is Ch, and 0xe8 is Maj.
#define PICK(f, x, y, z, to) VMOVDQA32 x, Z11; VPTERNLOGD $f, z, y, Z11; VPADDD Z11, to, to

#define ROUND(i, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*i)(R8), w, Z12; VPADDD Z12, h, h; \
	PICK(0xca, e, f, g, h); SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD h, d, d; \
	PICK(0xe8, a, b, c, h); SIGMA(a, 2, 13, VPRORD, 22, h)

// NEXT replaces a word of the schedule with the one sixteen rounds on.
#define NEXT(w, w1, w9, w14) SIGMA(w1, 7, 18, VPSRLD, 3, w); VPADDD w9, w, w; SIGMA(w14, 17, 19, VPSRLD, 10, w)

#define KEEP(i, z) VPADDD (64*i)(DI), z, z; VMOVDQU32 z, (64*i)(DI)

// func blocks16(s *states, at *[maxLanes]*byte, blocks int, k *constants)
TEXT ·blocks16(SB), NOSPLIT, $0-32
	MOVQ s+0(FP), DI
	MOVQ at+8(FP), SI
	MOVQ blocks+16(FP), CX
	MOVQ k+24(FP), DX
	VMOVDQU32 256(DX), Z15
	XORQ BX, BX
	VMOVDQU32 0(DI), Z0
	VMOVDQU32 64(DI), Z1
	VMOVDQU32 128(DI), Z2
	VMOVDQU32 192(DI), Z3
	VMOVDQU32 256(DI), Z4
	VMOVDQU32 320(DI), Z5
	VMOVDQU32 384(DI), Z6
	VMOVDQU32 448(DI), Z7

block:
	LOAD(0, Z16); LOAD(1, Z17); LOAD(2, Z18); LOAD(3, Z19)
	FOUR(Z16, Z17, Z18, Z19)
	LOAD(4, Z20); LOAD(5, Z21); LOAD(6, Z22); LOAD(7, Z23)
	FOUR(Z20, Z21, Z22, Z23)
	LOAD(8, Z24); LOAD(9, Z25); LOAD(10, Z26); LOAD(11, Z27)
	FOUR(Z24, Z25, Z26, Z27)
	LOAD(12, Z28); LOAD(13, Z29); LOAD(14, Z30); LOAD(15, Z31)
	FOUR(Z28, Z29, Z30, Z31)
	ACROSS(Z16, Z20, Z24, Z28)
	ACROSS(Z17, Z21, Z25, Z29)
	ACROSS(Z18, Z22, Z26, Z30)
	ACROSS(Z19, Z23, Z27, Z31)
	MOVQ DX, R8
	MOVQ $3, R9

rounds:
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z16, Z18, Z26, Z29)
	ROUND(1, Z18, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z18, Z17, Z25, Z31)
	ROUND(2, Z17, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z17, Z19, Z27, Z16)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z19, Z20, Z28, Z18)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z20, Z22, Z30, Z17)
	ROUND(5, Z22, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z22, Z21, Z29, Z19)
	ROUND(6, Z21, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z21, Z23, Z31, Z20)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z23, Z24, Z16, Z22)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z24, Z26, Z18, Z21)
	ROUND(9, Z26, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z26, Z25, Z17, Z23)
	ROUND(10, Z25, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z25, Z27, Z19, Z24)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z27, Z28, Z20, Z26)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z28, Z30, Z22, Z25)
	ROUND(13, Z30, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z30, Z29, Z21, Z27)
	ROUND(14, Z29, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z29, Z31, Z23, Z28)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z31, Z16, Z24, Z30)
	ADDQ $64, R8
	DECQ R9
	JNZ rounds
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z18, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z17, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z22, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z21, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(9, Z26, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(10, Z25, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(13, Z30, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(14, Z29, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	KEEP(0, Z0); KEEP(1, Z1); KEEP(2, Z2); KEEP(3, Z3); KEEP(4, Z4); KEEP(5, Z5); KEEP(6, Z6); KEEP(7, Z7)
	ADDQ $64, BX
	DECQ CX
	JNZ block
	VZEROUPPER
	RET
