//go:build !purego

#include "textflag.h"

// SHA-256 of two messages with the SHA extensions. Each round waits for the last, so the second message's
// rounds run in the gaps of the first's. X1 and X2 hold the first's state, and X3 to X6 its schedule.
// X7 to X12 are the same for the second.

// The instructions want the words of a state in the orders F, E, B, A and H, G, D, C.
#define STATE(lane, i) (64*i+4*lane)(DI)
#define GATHER(lane, a, b, c, d, x) \
	PINSRD $0, STATE(lane, a), x; PINSRD $1, STATE(lane, b), x; PINSRD $2, STATE(lane, c), x; PINSRD $3, STATE(lane, d), x
#define SCATTER(lane, a, b, c, d, x) \
	PEXTRD $0, x, STATE(lane, a); PEXTRD $1, x, STATE(lane, b); PEXTRD $2, x, STATE(lane, c); PEXTRD $3, x, STATE(lane, d)

#define LOAD(i, from, w) MOVOU (16*i)(from), w; PSHUFB X14, w

// FOUR does four rounds.
#define FOUR(i, w, abef, cdgh) \
	MOVOU (16*i)(DX), X0; PADDD w, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef
#define ROUNDS(i, first, second) FOUR(i, first, X1, X2); FOUR(i, second, X7, X8)

// NEXT replaces four words of the schedule with those sixteen rounds on.
#define NEXT(w, w4, w8, w12) \
	SHA256MSG1 w4, w; \
	MOVO w12, X13; PALIGNR $4, w8, X13; PADDD X13, w; \
	SHA256MSG2 w12, w

#define ADD(i, x) MOVOU (16*i)(SP), X13; PADDD X13, x

// func blocks2(s *states, at *[maxLanes]*byte, blocks int, k *constants)
TEXT ·blocks2(SB), NOSPLIT, $64-32
	MOVQ s+0(FP), DI
	MOVQ at+8(FP), SI
	MOVQ blocks+16(FP), CX
	MOVQ k+24(FP), DX
	MOVQ 0(SI), AX
	MOVQ 8(SI), BX
	MOVOU 256(DX), X14
	GATHER(0, 5, 4, 1, 0, X1); GATHER(0, 7, 6, 3, 2, X2)
	GATHER(1, 5, 4, 1, 0, X7); GATHER(1, 7, 6, 3, 2, X8)

block:
	MOVOU X1, 0(SP); MOVOU X2, 16(SP); MOVOU X7, 32(SP); MOVOU X8, 48(SP)
	LOAD(0, AX, X3); LOAD(0, BX, X9)
	LOAD(1, AX, X4); LOAD(1, BX, X10)
	LOAD(2, AX, X5); LOAD(2, BX, X11)
	LOAD(3, AX, X6); LOAD(3, BX, X12)
	ROUNDS(0, X3, X9); NEXT(X3, X4, X5, X6); NEXT(X9, X10, X11, X12)
	ROUNDS(1, X4, X10); NEXT(X4, X5, X6, X3); NEXT(X10, X11, X12, X9)
	ROUNDS(2, X5, X11); NEXT(X5, X6, X3, X4); NEXT(X11, X12, X9, X10)
	ROUNDS(3, X6, X12); NEXT(X6, X3, X4, X5); NEXT(X12, X9, X10, X11)
	ROUNDS(4, X3, X9); NEXT(X3, X4, X5, X6); NEXT(X9, X10, X11, X12)
	ROUNDS(5, X4, X10); NEXT(X4, X5, X6, X3); NEXT(X10, X11, X12, X9)
	ROUNDS(6, X5, X11); NEXT(X5, X6, X3, X4); NEXT(X11, X12, X9, X10)
	ROUNDS(7, X6, X12); NEXT(X6, X3, X4, X5); NEXT(X12, X9, X10, X11)
	ROUNDS(8, X3, X9); NEXT(X3, X4, X5, X6); NEXT(X9, X10, X11, X12)
	ROUNDS(9, X4, X10); NEXT(X4, X5, X6, X3); NEXT(X10, X11, X12, X9)
	ROUNDS(10, X5, X11); NEXT(X5, X6, X3, X4); NEXT(X11, X12, X9, X10)
	ROUNDS(11, X6, X12); NEXT(X6, X3, X4, X5); NEXT(X12, X9, X10, X11)
	ROUNDS(12, X3, X9)
	ROUNDS(13, X4, X10)
	ROUNDS(14, X5, X11)
	ROUNDS(15, X6, X12)
	ADD(0, X1); ADD(1, X2); ADD(2, X7); ADD(3, X8)
	ADDQ $64, AX
	ADDQ $64, BX
	DECQ CX
	JNZ block
	SCATTER(0, 5, 4, 1, 0, X1); SCATTER(0, 7, 6, 3, 2, X2)
	SCATTER(1, 5, 4, 1, 0, X7); SCATTER(1, 7, 6, 3, 2, X8)
	RET
