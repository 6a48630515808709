//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Both loops keep the reader's bytes in SI, its size in R8 and its place in R9, and the column in DI
// with its length in R10 and the index in CX. They stop at the reader's end, so they load no more
// than its eight bytes of padding.
#define BEGIN \
	MOVQ r+0(FP), AX              \
	MOVQ Reader_padded(AX), SI \
	MOVQ Reader_size(AX), R8   \
	MOVQ Reader_at(AX), R9     \
	MOVQ column_base+8(FP), DI    \
	MOVQ column_len+16(FP), R10   \
	XORL CX, CX

// PEEK is Reader.peekShort into word, or else goes to done.
#define PEEK(word, spare) \
	MOVQ  R9, word                  \
	SHRQ  $3, word                  \
	CMPQ  word, R8                  \
	JAE   done                      \
	MOVL  R9, spare                 \
	ANDL  $7, spare                 \
	SHRXQ spare, (SI)(word*1), word

// PAIR gives the symbols of the transitions in AX and BX, and moves both on by the bits in R12.
// It leaves the number of bits that it used in DX.
#define PAIR(offset) \
	MOVB    AH, offset(DI)(CX*1)   \
	MOVB    BH, offset+1(DI)(CX*1) \
	LEAL    (AX)(BX*1), DX         \
	MOVBLZX DL, DX                 \
	SHRXQ   AX, R12, R14           \
	BZHIL   AX, R12, R13           \
	BZHIL   BX, R14, R14           \
	SHRL    $16, AX                \
	SHRL    $16, BX                \
	LEAQ    (R11)(AX*4), AX        \
	LEAQ    (R11)(BX*4), BX        \
	MOVL    (AX)(R13*4), AX        \
	MOVL    (BX)(R14*4), BX

// PAIR_AND_PEEK is PAIR, and leaves the next pair's bits in R12. Those are loaded from where this
// pair begins, so that the load need not wait for it. Two pairs use at most 40 bits of the 57.
#define PAIR_AND_PEEK(offset) \
	MOVQ  R9, R13               \
	SHRQ  $3, R13               \
	MOVL  R9, R14               \
	ANDL  $7, R14               \
	SHRXQ R14, (SI)(R13*1), R15 \
	PAIR(offset)                \
	SHRXQ DX, R15, R12          \
	ADDQ  DX, R9

// func roundsBMI2(r *Reader, column []byte, table *[1 << maxTableLog]transition, turns *[maxWays]transition) int
TEXT ·roundsBMI2(SB), NOSPLIT, $0-56
	BEGIN
	MOVQ table+32(FP), R11
	MOVQ turns+40(FP), DX
	MOVL (DX), AX
	MOVL 4(DX), BX
	PEEK(R12, DX)
	SHLQ $3, R8
	SUBQ $(2*const_maxTableLog), R8 // the last place at which a round may begin

next:
	CMPQ CX, R10
	JAE  done
	CMPQ R9, R8
	JGT  done
	PAIR_AND_PEEK(0)
	PAIR_AND_PEEK(2)
	ADDQ $const_round, CX
	JMP  next

done:
	MOVQ turns+40(FP), DX
	MOVL AX, (DX)
	MOVL BX, 4(DX)
	MOVQ r+0(FP), AX
	MOVQ R9, Reader_at(AX)
	MOVQ CX, ret+48(FP)
	RET

// func numbersBMI2(r *Reader, column []byte, spans *SpanTable, numbers *[Size]uint64) int
TEXT ·numbersBMI2(SB), NOSPLIT, $0-56
	BEGIN
	MOVQ spans+32(FP), R11
	MOVQ numbers+40(FP), R12
	DECQ R10
	JLE  done

	// Two numbers come from each load.
next:
	MOVBLZX (DI)(CX*1), AX
	MOVBLZX 1(DI)(CX*1), BX
	LEAQ    (AX)(AX*2), AX // a span is three words
	LEAQ    (BX)(BX*2), BX
	MOVQ    span_bits(R11)(AX*8), R13
	MOVQ    span_bits(R11)(BX*8), R14
	ADDQ    R13, R14
	CMPQ    R14, $const_shortBits
	JA      done
	PEEK(DX, R15)
	ADDQ    R14, R9
	SHRXQ   R13, DX, R13
	ANDQ    span_mask(R11)(AX*8), DX
	ANDQ    span_mask(R11)(BX*8), R13
	ADDQ    span_first(R11)(AX*8), DX
	ADDQ    span_first(R11)(BX*8), R13
	MOVQ    DX, (R12)(CX*8)
	MOVQ    R13, 8(R12)(CX*8)
	ADDQ    $2, CX
	CMPQ    CX, R10
	JB      next

done:
	MOVQ r+0(FP), AX
	MOVQ R9, Reader_at(AX)
	MOVQ CX, ret+48(FP)
	RET
