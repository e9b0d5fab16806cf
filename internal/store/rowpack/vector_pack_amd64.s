//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// DIFFERING sets a bit of to for each of the 64 bytes at (DI)(at) that differs from that of lo and hi. It overwrites spare.
#define DIFFERING(at, lo, hi, to, spare) \
	VPCMPEQB (DI)(at*1), lo, Y0; VPCMPEQB 32(DI)(at*1), hi, Y1; \
	VPMOVMSKB Y0, to; VPMOVMSKB Y1, spare; \
	SHLQ $32, spare; ORQ spare, to; NOTQ to

// func listCellsVector(p *columnPacker, data []byte, at, i int) (next, last int)
// Whether a cell is new can't be guessed. So each is written after the list's last, and counted only if it is.
TEXT ·listCellsVector(SB), NOSPLIT, $8-64
	MOVQ p+0(FP), R11
	MOVQ data_base+8(FP), DI
	MOVQ data_len+16(FP), R8
	MOVQ at+32(FP), SI
	MOVQ i+40(FP), R10
	MOVQ columnPacker_rows(R11), R9
	MOVQ $const_slotHash, AX
	MOVQ AX, hash-8(SP)

cell:
	MOVBLZX (DI)(SI*1), AX
	MOVBLZX 1(DI)(SI*1), CX
	MOVQ    columnPacker_byCode(R11)(AX*8), R12
	TESTQ   R12, R12
	JEQ     done
	MOVQ    list_index(R12), AX
	CMPQ    AX, R10
	JLE     done
	CMPL    CX, $0x7e
	JCC     done
	SHRL    $1, CX          // the length of the value
	LEAQ    2(SI)(CX*1), DX // its end
	CMPQ    DX, R8
	JHI     done
	MOVQ    AX, R10

	XORL    BX, BX
	MOVL    CX, AX
	SUBL    $6, AX
	CMOVLLT AX, BX
	SUBL    BX, AX
	IMUL3L  $-8, BX, BX
	ADDL    SI, AX
	SHLXQ   BX, (DI)(AX*1), AX
	SHLXQ   BX, (DI)(SI*1), BX
	ROLQ    $29, AX
	XORQ    BX, AX
	IMULQ   hash-8(SP), AX
	SHRQ    $(64-const_listBits), AX // the slot

	MOVWLZX columnPacker_slots(R11)(AX*2), BX
	MOVWLZX list_latest(R12), R13
	MOVBLZX R13, R15
	MOVL    R13, R14
	SUBL    BX, R14
	CMPL    R14, R15
	SBBL    R14, R14
	ANDL    R14, BX
	MOVBLZX BX, BX // its number, or 0 unless this list has that cell

	VMOVDQU (DI)(SI*1), Y2
	VMOVDQU 32(DI)(SI*1), Y3
	INCL    R15
	LEAL    (R15)(R15*1), R14
	MOVL    SI, (list_cells+cell_start)(R12)(R14*8)
	ADDL    $2, SI
	MOVL    SI, (list_cells+cell_valueAt)(R12)(R14*8)
	MOVL    DX, (list_cells+cell_end)(R12)(R14*8)
	MOVL    R9, (list_cells+listedCell_row)(R12)(R14*8)
	LEAL    (BX)(BX*1), R14
	MOVL    (list_cells+cell_start)(R12)(R14*8), R14
	DIFFERING(R14, Y2, Y3, R14, SI)
	ADDL    $2, CX
	BZHIQ   CX, R14, R14
	NEGQ    R14 // which sets the carry if the cell is new
	CMOVLCS R15, BX
	ADCL    $0, R13
	MOVW    R13, list_latest(R12)
	MOVB    BX, list_numbers(R12)(R9*1)
	MOVB    BX, R13
	MOVW    R13, columnPacker_slots(R11)(AX*2)
	MOVQ    DX, SI
	CMPQ    SI, R8
	JLT     cell

done:
	MOVQ SI, next+48(FP)
	MOVQ R10, last+56(FP)
	VZEROUPPER
	RET

// func cutCellsVector(p *columnPacker, out []byte, cells []listedCell, first []byte, nameLen, lengthRoom int) int
TEXT ·cutCellsVector(SB), NOSPLIT, $0-104
	MOVQ    p+0(FP), R11
	MOVQ    columnPacker_data(R11), DI
	MOVQ    out_base+8(FP), R8
	MOVQ    cells_base+32(FP), SI
	MOVQ    cells_len+40(FP), R12
	ADDQ    R11, R12
	MOVQ    first_base+56(FP), AX
	VMOVDQU (AX), Y2
	VMOVDQU 32(AX), Y3
	MOVQ    first_len+64(FP), R15
	MOVQ    lengthRoom+88(FP), R10
	LEAL    -1(R10), R13
	ANDL    $const_pieceLetters, R13
	XORL    R9, R9 // the prefix

cell:
	MOVL    cell_start(SI), AX
	ADDQ    nameLen+80(FP), AX
	MOVBLZX (DI)(AX*1), AX
	TESTB   AX, AX
	JMI     long
	MOVB    AX, columnPacker_lengths(R11)
	MOVB    AX, (R8)
	MOVL    cell_valueAt(SI), BX
	MOVL    cell_end(SI), CX
	SUBL    BX, CX
	DIFFERING(BX, Y2, Y3, AX, DX)
	TZCNTQ  AX, AX
	CMPL    AX, CX
	CMOVLGT CX, AX
	CMPL    AX, R15
	CMOVLGT R15, AX // what it shares with the first

	MOVL    AX, R14 // this is steadyPrefix
	SUBL    R9, R14
	XORL    DX, DX
	CMPL    AX, $const_minPrefix
	CMOVLLT DX, AX
	CMPL    R14, $const_minPrefix
	CMOVLCC AX, R9

	LEAL    (R9)(R13*1), AX
	MOVB    AX, columnPacker_shapes(R11)
	ADDL    R9, BX
	SUBL    R9, CX
	ADDQ    R10, R8
	VMOVDQU (DI)(BX*1), Y0
	VMOVDQU 32(DI)(BX*1), Y1
	VMOVDQU Y0, (R8)
	VMOVDQU Y1, 32(R8)
	ADDQ    CX, R8
	ADDQ    $listedCell__size, SI
	INCQ    R11
	CMPQ    R11, R12
	JNE     cell
	SUBQ    out_base+8(FP), R8
	MOVQ    R8, ret+96(FP)
	VZEROUPPER
	RET

long:
	MOVQ $-1, ret+96(FP)
	VZEROUPPER
	RET

// FOREIGN adds to a register a bit for each of the first DX bytes that is not in an alphabet.
#define FOREIGN(members, to) \
	VPSHUFB Y0, members, Y2; VPAND Y1, Y2, Y2; VPCMPEQB Y8, Y2, Y2; \
	VPMOVMSKB Y2, AX; BZHIL DX, AX, AX; ORL AX, to

// func classOfVector(v []byte, members *[inBase64 + 1][16]uint8) uint8
TEXT ·classOfVector(SB), NOSPLIT, $0-33
	MOVQ           v_base+0(FP), SI
	MOVQ           v_len+8(FP), CX
	MOVQ           members+24(FP), DX
	VBROADCASTI128 (16*const_inText)(DX), Y4
	VBROADCASTI128 (16*const_inDecimal)(DX), Y5
	VBROADCASTI128 (16*const_inHex)(DX), Y6
	VBROADCASTI128 (16*const_inBase64)(DX), Y7
	VPXOR          Y8, Y8, Y8
	MOVL           $15, AX
	VMOVD          AX, X3
	VPBROADCASTB   X3, Y3
	XORL           R8, R8
	XORL           R9, R9
	XORL           R10, R10
	MOVL           $32, DX

loop:
	CMPQ    CX, DX
	CMOVQLT CX, DX
	VMOVDQU (SI), Y0
	VPSRLW  $4, Y0, Y1
	VPAND   Y3, Y1, Y1
	VPSHUFB Y1, Y4, Y1
	FOREIGN(Y5, R8)
	FOREIGN(Y6, R9)
	FOREIGN(Y7, R10)
	ADDQ    $32, SI
	SUBQ    $32, CX
	JGT     loop

	XORL AX, AX // a bit for each, from inBase64 down to inText
	CMPL R10, $1
	ADCL AX, AX
	CMPL R9, $1
	ADCL AX, AX
	CMPL R8, $1
	ADCL AX, AX
	ADDL AX, AX
	MOVB AX, ret+32(FP)
	VZEROUPPER
	RET

// func halveVector(v []byte)
TEXT ·halveVector(SB), NOSPLIT, $0-24
	MOVQ         v_base+0(FP), SI
	MOVQ         v_len+8(FP), CX
	MOVQ         SI, DI
	MOVL         $0x1001, AX
	VMOVD        AX, X2
	VPBROADCASTW X2, Y2

loop:
	VMOVDQU      (SI), Y0
	VPMADDUBSW   Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB    X1, X0, X0
	VMOVDQU      X0, (DI)
	ADDQ         $32, SI
	ADDQ         $16, DI
	SUBQ         $32, CX
	JGT          loop
	VZEROUPPER
	RET

// func commonPrefixVector(a, b *byte, n int) int
TEXT ·commonPrefixVector(SB), NOSPLIT, $0-32
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DI
	MOVQ n+16(FP), CX
	XORL BX, BX

loop:
	VMOVDQU   (SI)(BX*1), Y0
	VPCMPEQB  (DI)(BX*1), Y0, Y0
	VPMOVMSKB Y0, AX
	INCL      AX
	JNE       differ
	ADDQ      $32, BX
	CMPQ      BX, CX
	JLT       loop
	MOVL      $1, AX

differ:
	TZCNTL AX, AX
	ADDQ   AX, BX
	MOVQ   BX, ret+24(FP)
	VZEROUPPER
	RET
