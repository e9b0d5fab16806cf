//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func gatherVector(out []byte, p *pool, pickers []picker, places []place, numbers []uint8) int
TEXT ·gatherVector(SB), NOSPLIT, $0-112
	MOVQ out_base+0(FP), DI
	MOVQ out_len+8(FP), R8
	LEAQ -const_stride(DI)(R8*1), R8 // the last end that a cell may have
	MOVQ p+24(FP), R9
	MOVQ pickers_base+32(FP), SI
	MOVQ pickers_len+40(FP), R10
	LEAQ (SI)(R10*4), R10
	MOVQ places_base+56(FP), R11
	MOVQ numbers_base+80(FP), R12
	JMP  next

cell:
	MOVWLZX picker_numbers(SI), AX
	MOVWLZX picker_none(SI), BX
	MOVBLZX (R12)(AX*1), AX
	ADDL    BX, AX
	MOVL    place_at(R11)(AX*8), BX
	MOVL    place_size(R11)(AX*8), CX
	LEAQ    (DI)(CX*1), DX
	CMPQ    DX, R8
	JHI     full
	VMOVDQU (R9)(BX*1), Y0
	VMOVDQU Y0, (DI)
	SUBL    $32, CX
	JGT     more

copied:
	MOVQ DX, DI
	ADDQ $picker__size, SI

next:
	CMPQ SI, R10
	JNE  cell
	SUBQ out_base+0(FP), DI
	MOVQ DI, ret+104(FP)
	VZEROUPPER
	RET

more:
	ADDQ    $32, BX
	ADDQ    $32, DI
	VMOVDQU (R9)(BX*1), Y0
	VMOVDQU Y0, (DI)
	SUBL    $32, CX
	JGT     more
	JMP     copied

full:
	MOVQ $-1, ret+104(FP)
	VZEROUPPER
	RET

// ADVANCE moves on in a series, unless this is its last byte.
#define ADVANCE(at, last) CMPQ at, last; ADCQ $0, at

// func spellCellsVector(p *pool, r *cellRun)
TEXT ·spellCellsVector(SB), NOSPLIT, $24-16
	MOVQ    p+0(FP), DI
	MOVQ    r+8(FP), R15
	MOVQ    cellRun_shapes(R15), SI
	MOVQ    (cellRun_shapes+8)(R15), AX
	LEAQ    -1(SI)(AX*1), AX
	MOVQ    AX, lastShape-8(SP)
	MOVQ    cellRun_lengths(R15), BX
	MOVQ    (cellRun_lengths+8)(R15), AX
	LEAQ    -1(BX)(AX*1), AX
	MOVQ    AX, lastLength-16(SP)
	MOVQ    cellRun_places(R15), R11
	MOVQ    (cellRun_places+8)(R15), AX
	LEAQ    (R11)(AX*8), AX
	MOVQ    AX, end-24(SP)
	MOVQ    cellRun_model(R15), AX
	ANDL    $(const_poolSize-1), AX
	VMOVDQU (DI)(AX*1), Y1
	VMOVDQU 32(DI)(AX*1), Y2
	VMOVDQU 64(DI)(AX*1), Y3
	MOVQ    cellRun_at(R15), R8
	MOVQ    cellRun_text(R15), R9
	MOVQ    cellRun_letters(R15), R10

cell:
	MOVBLZX (SI), DX // the shape, and then the prefix
	ADVANCE(SI, lastShape-8(SP))
	MOVQ    cellRun_flags(R15), CX
	CMPL    DX, $const_pieceLetters
	JCS     text
	ANDL    $const_shapeRest, DX
	MOVBLZX (BX), AX
	ADVANCE(BX, lastLength-16(SP))
	MOVL    AX, R12
	SHRL    CX, R12
	SUBL    DX, R12
	JCS     invalid
	MOVL    R10, R13
	ADDL    R12, R10

spell: // AX is the length with its flags, and R12 letters come from R13
	CMPQ    DX, cellRun_firstLen(R15)
	JHI     invalid
	MOVL    R8, place_at(R11)
	MOVL    R8, R14
	ANDL    $(const_poolSize-1), R14
	ADDQ    DI, R14
	MOVQ    cellRun_header(R15), CX
	ADDL    CX, DX
	VMOVDQU Y1, (R14)
	CMPL    DX, $32
	JHI     wide

modelled:
	MOVB AX, -1(R14)(CX*1)
	LEAL (DX)(R12*1), AX
	MOVL AX, place_size(R11)
	ADDL AX, R8
	ANDL $(const_poolSize-1), R13

letters:
	VMOVDQU (DI)(R13*1), Y0
	VMOVDQU Y0, (R14)(DX*1)
	ADDL    $32, R13
	ADDL    $32, DX
	CMPL    DX, AX
	JCS     letters
	ADDQ    $place__size, R11
	CMPQ    R11, end-24(SP)
	JNE     cell
	MOVQ    R8, cellRun_at(R15)
	MOVQ    R9, cellRun_text(R15)
	MOVQ    R10, cellRun_letters(R15)
	VZEROUPPER
	RET

text:
	MOVL    R9, R13
	ANDL    $(const_poolSize-1), R13
	MOVBLZX (DI)(R13*1), AX
	INCL    R13
	MOVL    AX, R12
	SHRL    CX, R12
	SUBL    DX, R12
	JCS     invalid
	LEAL    1(R9)(R12*1), R9
	JMP     spell

wide:
	VMOVDQU Y2, 32(R14)
	VMOVDQU Y3, 64(R14)
	JMP     modelled

invalid:
	MOVB $1, cellRun_failed(R15)
	VZEROUPPER
	RET

#define EVERY(c, x, y) MOVL $c, AX; VMOVD AX, x; VPBROADCASTB x, y

// func spellHalvesVector(dst, noise []byte, letters *[64]byte)
TEXT ·spellHalvesVector(SB), NOSPLIT, $0-56
	MOVQ           dst_base+0(FP), DI
	MOVQ           noise_base+24(FP), SI
	MOVQ           noise_len+32(FP), CX
	MOVQ           letters+48(FP), DX
	VBROADCASTI128 (DX), Y2
	EVERY(15, X3, Y3)

loop:
	VPMOVZXBW (SI), Y0
	VPSLLW    $4, Y0, Y1
	VPOR      Y1, Y0, Y0
	VPAND     Y3, Y0, Y0
	VPSHUFB   Y0, Y2, Y0
	VMOVDQU   Y0, (DI)
	ADDQ      $16, SI
	ADDQ      $32, DI
	SUBQ      $16, CX
	JGT       loop
	VZEROUPPER
	RET

// func translateVector(v, table []byte)
// Each sixteen entries of the table take one shuffle, which gives zero for a byte whose top bit is set.
TEXT ·translateVector(SB), NOSPLIT, $0-48
	MOVQ v_base+0(FP), DI
	MOVQ v_len+8(FP), CX
	MOVQ table_base+24(FP), SI
	MOVQ table_len+32(FP), DX
	EVERY(16, X4, Y4)
	EVERY(0x70, X5, Y5)

loop:
	VMOVDQU (DI), Y0
	VPXOR   Y1, Y1, Y1
	XORL    BX, BX

part:
	VBROADCASTI128 (SI)(BX*1), Y2
	VPADDUSB       Y5, Y0, Y3
	VPSHUFB        Y3, Y2, Y3
	VPOR           Y3, Y1, Y1
	VPSUBB         Y4, Y0, Y0
	ADDQ           $16, BX
	CMPQ           BX, DX
	JLT            part
	VMOVDQU        Y1, (DI)
	ADDQ           $32, DI
	SUBQ           $32, CX
	JGT            loop
	VZEROUPPER
	RET

// RUNNING replaces each byte of x with the result of op on it and all before it.
#define RUNNING(op, x) \
	VPSLLDQ $1, x, X7; op X7, x, x; VPSLLDQ $2, x, X7; op X7, x, x; \
	VPSLLDQ $4, x, X7; op X7, x, x; VPSLLDQ $8, x, X7; op X7, x, x

DATA lanes<>+0(SB)/8, $0x0807060504030201
DATA lanes<>+8(SB)/8, $0x100f0e0d0c0b0a09
GLOBL lanes<>(SB), RODATA|NOPTR, $16

// func numberVector(numbers []uint8, symbols series) (count uint8, valid bool)
TEXT ·numberVector(SB), NOSPLIT, $0-50
	MOVQ         numbers_base+0(FP), DI
	MOVQ         numbers_len+8(FP), CX
	MOVQ         symbols_base+24(FP), SI
	MOVQ         symbols_len+32(FP), DX
	VPBROADCASTB -1(SI)(DX*1), X8        // the last symbol
	VMOVD        CX, X9
	VPBROADCASTB X9, X9
	VMOVD        DX, X10
	VPBROADCASTB X10, X10
	VMOVDQU      lanes<>(SB), X11        // the rows in hand, from 1
	VPBROADCASTB lanes<>(SB), X6         // ones
	VPXOR        X5, X5, X5              // zeros
	VPXOR        X12, X12, X12           // the count so far
	VPXOR        X13, X13, X13           // the number of the row before
	VPXOR        X14, X14, X14           // how far any number has passed the count

rows:
	VPMINUB      X11, X10, X1
	VPCMPEQB     X11, X1, X1
	VPBLENDVB    X1, (SI), X8, X0
	VPMINUB      X11, X9, X1
	VPCMPEQB     X11, X1, X1
	VPAND        X1, X0, X0           // the symbols, and stepSame after the last row
	VPCMPEQB     X6, X0, X1           // which are stepNew
	VPAND        X6, X1, X2
	RUNNING(VPADDB, X2)
	VPADDB       X12, X2, X2          // the counts
	VPCMPEQB     X5, X0, X3
	VPANDN       lanes<>(SB), X3, X3
	RUNNING(VPMAXUB, X3)              // the last lane that is not stepSame, from 1
	VPSUBB       X6, X0, X0
	VPSUBB       X6, X0, X0
	VPBLENDVB    X1, X2, X0, X0
	VPSUBB       X6, X3, X3
	VPSHUFB      X3, X0, X0
	VPBLENDVB    X3, X13, X0, X0      // the numbers
	VMOVDQU      X0, (DI)
	VPSUBUSB     X2, X0, X1
	VPOR         X1, X14, X14
	VPBROADCASTB lanes<>+14(SB), X1
	VPSHUFB      X1, X2, X12
	VPSHUFB      X1, X0, X13
	VPBROADCASTB lanes<>+15(SB), X1
	VPADDUSB     X1, X11, X11
	ADDQ         $16, SI
	ADDQ         $16, DI
	SUBQ         $16, CX
	JGT          rows
	VMOVD        X12, AX
	MOVB         AX, count+48(FP)
	VPTEST       X14, X14
	SETEQ        valid+49(FP)
	RET
