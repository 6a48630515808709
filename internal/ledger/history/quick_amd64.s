//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These are offsets in an entry.Header.
#define STAMP 0
#define AMOUNT 16
#define FROM 24
#define TO 28
#define STREAM 32
#define KIND 33
#define MEMO_BYTES 34

#define HOME_SHIFT 26
#define PAGE_SHIFT 6
#define AHEAD 768 // how many bytes ahead entries are fetched

// An entry is copied in chunks, along with whatever follows it.
#define CHUNK 48

// The merge goes in rounds. Each takes the entries with one stamp, in order of stream, and finds
// the next stamp. Outposts count stamps up from the same ticks, so a round takes several as a rule.
//
//	R8, R9    the first cursor, and the end of the last     BX  this cursor
//	R10, R11  this round's stamp, and the next              DX  this cursor's head
//	DI, R12   the place in space, and the last safe one     CX  entries left to take
//
// func mergeRounds(cursors []cursor, space []byte, frontier entry.Stamp, limit int, last *entry.Stamp) (size, n int)
TEXT ·mergeRounds(SB), NOSPLIT, $0-88
	MOVQ  cursors_base+0(FP), R8
	MOVQ  cursors_len+8(FP), R9
	IMULQ $cursor__size, R9
	ADDQ  R8, R9
	MOVQ  space_base+24(FP), DI
	MOVQ  space_len+32(FP), R12
	LEAQ  -CHUNK(DI)(R12*1), R12
	MOVQ  limit+56(FP), CX
	MOVQ  last+64(FP), R15
	MOVQ  $0x8000000000000000, R11 // the first round only finds the lowest stamp, as a rule

round:
	MOVQ R11, R10
	CMPQ R10, frontier+48(FP)
	JGT  done
	MOVQ $const_exhausted, R11
	MOVQ R8, BX

stream:
	MOVQ cursor_head(BX), DX
	CMPQ DX, R10
	JNE  merged

	// SI is the entry, and AX its size. The next entry's header and a chunk must lie within the run.
	MOVQ    cursor_at(BX), R13
	MOVQ    cursor_run(BX), SI
	ADDQ    R13, SI
	MOVWLZX MEMO_BYTES(SI), AX
	ADDQ    $const_headerBytes, AX
	ADDQ    AX, R13
	LEAQ    CHUNK(R13), R14
	CMPQ    R14, cursor_run+8(BX)
	JGT     done
	LEAQ    (DI)(AX*1), R14
	CMPQ    R14, R12
	JGT     done
	XORL    DX, DX

chunk:
	MOVOU (SI)(DX*1), X0
	MOVOU 16(SI)(DX*1), X1
	MOVOU 32(SI)(DX*1), X2
	MOVOU X0, (DI)(DX*1)
	MOVOU X1, 16(DI)(DX*1)
	MOVOU X2, 32(DI)(DX*1)
	ADDQ  $CHUNK, DX
	CMPQ  DX, AX
	JLT   chunk

	PREFETCHT0 AHEAD(SI)
	MOVQ       R14, DI
	MOVQ       STAMP(SI)(AX*1), DX
	MOVQ       DX, cursor_head(BX)
	MOVQ       R13, cursor_at(BX)
	INCQ       cursor_count(BX)
	MOVQ       R10, (R15)
	DECQ       CX
	JZ         done

merged:
	CMPQ    DX, R11
	CMOVQLT DX, R11
	ADDQ    $cursor__size, BX
	CMPQ    BX, R9
	JNE     stream
	JMP     round

done:
	SUBQ space_base+24(FP), DI
	MOVQ DI, size+72(FP)
	MOVQ limit+56(FP), AX
	SUBQ CX, AX
	MOVQ AX, n+80(FP)
	RET

// ROW turns an account into its row and its home, or goes to looked unless that row is in a page.
#define ROW(account, home) \
	MOVL account, home             \
	SHRL $HOME_SHIFT, home         \
	LEAQ (home)(home*2), R14       \
	ANDL $const_numberMask, account \
	MOVL account, R15              \
	SHRL $PAGE_SHIFT, R15          \
	CMPQ R15, 8(R8)(R14*8)         \
	JAE  looked                    \
	MOVQ (R8)(R14*8), R14          \
	MOVL (R14)(R15*4), R14         \
	TESTL R14, R14                 \
	JZ   looked                    \
	ANDL $(const_pageRows-1), account \
	ADDL R14, account

#define TOUCH(row) \
	MOVL row, R14         \
	SHRL $PAGE_SHIFT, R14 \
	MOVQ (R11)(R14*8), R15 \
	BTSQ row, R15         \
	MOVQ R15, (R11)(R14*8)

// A move is an entry's rows, which wait on the stack.
#define MOVE_FROM 0
#define MOVE_TO 4
#define MOVE_REMOTE 8 // the payee's row if the homes differ, or else row 0, which belongs to no account
#define MOVE_GROSS 12
#define MOVE_SIZE 16
#define MOVES 64

// Up to MOVES entries are looked up and their rows fetched, so that the cache misses overlap. Then
// their money moves. An entry changes nothing until it has passed every test.
//
//	SI  the next entry to move    R8   the index's pages    AX, R12  the payer's row and home
//	DI  the next to look up       R9   the sums             BX, R13  the payee's row and home
//	CX  the next move             R10  remoteIn             R11      touched
//
// func sumEntries(fs *Lister, entries entry.Packed, gross []entry.Total, streams int) (size int)
TEXT ·sumEntries(SB), 0, $1032-72
	MOVQ fs+0(FP), AX
	LEAQ (Lister_index+rowIndex_pages)(AX), R8
	MOVQ Lister_sums(AX), R9
	MOVQ Lister_remoteIn(AX), R10
	MOVQ Lister_touched(AX), R11
	MOVQ entries_base+8(FP), SI
	MOVQ entries_len+16(FP), AX
	ADDQ SI, AX
	MOVQ AX, end-8(SP)

again:
	MOVQ SI, DI
	XORL CX, CX
	MOVQ streams+56(FP), DX

look:
	CMPQ       DI, end-8(SP)
	JAE        looked
	PREFETCHT0 AHEAD(DI)
	MOVL       FROM(DI), AX
	MOVL       TO(DI), BX
	TESTL      $const_numberMask, AX
	JZ         looked
	CMPB       KIND(DI), $0
	JLT        extended

undated:
	ROW(AX, R12)
	ROW(BX, R13)
	TESTQ      DX, DX
	JZ         fetch
	CMPQ       AMOUNT(DI), $0
	JLT        looked
	CMPQ       R13, DX
	JAE        looked
	CMPB       R12, STREAM(DI)
	JNE        looked
	TESTB      $const_kindMask, KIND(DI) // a payment is kind 0
	JNE        looked
	MOVL       R12, R14
	IMULL      DX, R14
	ADDL       R13, R14
	SHLL       $4, R14 // a Total has 16 bytes
	MOVL       R14, MOVE_GROSS(SP)(CX*1)

fetch:
	MOVL       AX, MOVE_FROM(SP)(CX*1)
	MOVL       BX, MOVE_TO(SP)(CX*1)
	ADDQ       AX, AX // a row has two words
	LEAQ       (BX)(BX*1), R14
	XORL       R12, R13
	CMOVLEQ    R13, BX
	MOVL       BX, MOVE_REMOTE(SP)(CX*1)
	PREFETCHT0 (R9)(AX*8)
	PREFETCHT0 (R9)(R14*8)
	PREFETCHT0 (R10)(BX*8)
	MOVWLZX    MEMO_BYTES(DI), AX
	LEAQ       const_headerBytes(DI)(AX*1), DI
	ADDQ       $MOVE_SIZE, CX
	CMPQ       CX, $(MOVES*MOVE_SIZE)
	JB         look

looked:
	CMPQ SI, DI
	JE   done
	XORL CX, CX
	MOVQ CX, (R10) // or row 0 would come to carry at every entry

	// R12 is the amount. R13 is the payee's new in, R15 its new remoteIn, and DX the payer's new out.
move:
	MOVQ AMOUNT(SI), R12
	MOVL MOVE_REMOTE(SP)(CX*1), R14
	MOVQ (R10)(R14*8), R15
	ADDQ R12, R15
	JC   done
	MOVL MOVE_TO(SP)(CX*1), BX
	ADDQ BX, BX
	MOVQ sums_in(R9)(BX*8), R13
	ADDQ R12, R13
	JC   done
	MOVL MOVE_FROM(SP)(CX*1), AX
	ADDQ AX, AX
	MOVQ sums_out(R9)(AX*8), DX
	ADDQ R12, DX
	JC   done
	CMPQ streams+56(FP), $0
	JE   sound
	CMPQ sums_in(R9)(AX*8), DX
	JS   done // an overdraft
	MOVL MOVE_GROSS(SP)(CX*1), R14
	ADDQ gross_base+32(FP), R14
	ADDQ R12, 8(R14) // a Total is Hi, and then Lo
	ADCQ $0, (R14)
	MOVL MOVE_REMOTE(SP)(CX*1), R14

sound:
	MOVQ    DX, sums_out(R9)(AX*8)
	MOVQ    R13, sums_in(R9)(BX*8)
	MOVQ    R15, (R10)(R14*8)
	SHRQ    $1, AX
	SHRQ    $1, BX
	TOUCH(AX)
	TOUCH(BX)
	MOVWLZX MEMO_BYTES(SI), AX
	LEAQ    const_headerBytes(SI)(AX*1), SI
	ADDQ    $MOVE_SIZE, CX
	CMPQ    SI, DI
	JB      move
	JMP     again

done:
	SUBQ entries_base+8(FP), SI
	MOVQ SI, size+64(FP)
	RET

extended:
	TESTB $const_flagRelease, const_headerBytes(DI)
	JZ    undated
	JMP   looked
