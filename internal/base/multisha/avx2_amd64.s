//go:build !purego

#include "textflag.h"

// SHA-256 (FIPS 180-4, section 6.2.2) of eight messages, each in one 32-bit lane.
// Y0 to Y7 hold the working variables. The message schedule is on the stack, at R10.

#define W(i) (32*((i)&15))(R10)

// WORDS puts four words of each block in the schedule.
#define HALVES(i, lane, x, y) \
	MOVQ (8*lane)(SI), AX; VMOVDQU (4*i)(AX)(BX*1), x; \
	MOVQ (8*lane+32)(SI), AX; VINSERTI128 $1, (4*i)(AX)(BX*1), y, y; \
	VPSHUFB 256(DX), y, y
#define PAIR(i, x, y) VPUNPCKLQDQ y, x, Y8; VMOVDQU Y8, W(i); VPUNPCKHQDQ y, x, Y8; VMOVDQU Y8, W(i+1)
#define WORDS(i) \
	HALVES(i, 0, X8, Y8); HALVES(i, 1, X9, Y9); HALVES(i, 2, X10, Y10); HALVES(i, 3, X11, Y11); \
	VPUNPCKLDQ Y9, Y8, Y12; VPUNPCKHDQ Y9, Y8, Y9; VPUNPCKLDQ Y11, Y10, Y13; VPUNPCKHDQ Y11, Y10, Y11; \
	PAIR(i, Y12, Y13); PAIR(i+2, Y9, Y11)

// TURN XORs a rotation of x into Y8. BIG and SMALL add the standard's two kinds of sigma.
#define TURN(x, r) VPSRLD $r, x, Y9; VPSLLD $(32-r), x, Y10; VPXOR Y9, Y10, Y9; VPXOR Y9, Y8, Y8
#define BIG(x, r, s, t, to) VPSRLD $t, x, Y8; VPSLLD $(32-t), x, Y9; VPXOR Y9, Y8, Y8; TURN(x, r); TURN(x, s); VPADDD Y8, to, to
#define SMALL(i, r, s, t) VMOVDQU W(i), Y11; VPSRLD $t, Y11, Y8; TURN(Y11, r); TURN(Y11, s); VPADDD Y8, Y12, Y12

#define ROUND(i, a, b, c, d, e, f, g, h) \
	VPBROADCASTD (4*i)(R8), Y8; VPADDD W(i), Y8, Y8; VPADDD Y8, h, h; \
	VPXOR f, g, Y8; VPAND e, Y8, Y8; VPXOR g, Y8, Y8; VPADDD Y8, h, h; \
	BIG(e, 6, 11, 25, h); \
	VPADDD h, d, d; \
	VPXOR b, c, Y8; VPAND a, Y8, Y8; VPAND b, c, Y9; VPXOR Y9, Y8, Y8; VPADDD Y8, h, h; \
	BIG(a, 2, 13, 22, h)

// NEXT replaces a word of the schedule with the one sixteen rounds on.
#define NEXT(i) VMOVDQU W(i), Y12; VPADDD W(i+9), Y12, Y12; SMALL(i+1, 7, 18, 3); SMALL(i+14, 17, 19, 10); VMOVDQU Y12, W(i)
#define KEEP(i, y) VPADDD (64*i)(DI), y, y; VMOVDQU y, (64*i)(DI)

// func blocks8(s *states, at *[maxLanes]*byte, blocks int, k *constants)
TEXT ·blocks8(SB), 0, $544-32
	MOVQ s+0(FP), DI
	MOVQ at+8(FP), SI
	MOVQ blocks+16(FP), CX
	MOVQ k+24(FP), DX
	LEAQ 31(SP), R10
	ANDQ $-32, R10
	XORQ BX, BX
	VMOVDQU 0(DI), Y0
	VMOVDQU 64(DI), Y1
	VMOVDQU 128(DI), Y2
	VMOVDQU 192(DI), Y3
	VMOVDQU 256(DI), Y4
	VMOVDQU 320(DI), Y5
	VMOVDQU 384(DI), Y6
	VMOVDQU 448(DI), Y7

block:
	WORDS(0); WORDS(4); WORDS(8); WORDS(12)
	MOVQ DX, R8
	MOVQ $3, R9

rounds:
	ROUND(0, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7); NEXT(0)
	ROUND(1, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6); NEXT(1)
	ROUND(2, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5); NEXT(2)
	ROUND(3, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4); NEXT(3)
	ROUND(4, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3); NEXT(4)
	ROUND(5, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2); NEXT(5)
	ROUND(6, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1); NEXT(6)
	ROUND(7, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0); NEXT(7)
	ROUND(8, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7); NEXT(8)
	ROUND(9, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6); NEXT(9)
	ROUND(10, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5); NEXT(10)
	ROUND(11, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4); NEXT(11)
	ROUND(12, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3); NEXT(12)
	ROUND(13, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2); NEXT(13)
	ROUND(14, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1); NEXT(14)
	ROUND(15, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0); NEXT(15)
	ADDQ $64, R8
	DECQ R9
	JNZ rounds
	ROUND(0, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	ROUND(1, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6)
	ROUND(2, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5)
	ROUND(3, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4)
	ROUND(4, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3)
	ROUND(5, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2)
	ROUND(6, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1)
	ROUND(7, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0)
	ROUND(8, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	ROUND(9, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6)
	ROUND(10, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5)
	ROUND(11, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4)
	ROUND(12, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3)
	ROUND(13, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2)
	ROUND(14, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1)
	ROUND(15, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0)
	KEEP(0, Y0); KEEP(1, Y1); KEEP(2, Y2); KEEP(3, Y3); KEEP(4, Y4); KEEP(5, Y5); KEEP(6, Y6); KEEP(7, Y7)
	ADDQ $64, BX
	DECQ CX
	JNZ block
	VZEROUPPER
	RET
