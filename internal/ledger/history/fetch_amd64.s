//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func fetch(moves []move, all []sums, remoteIn []uint64)
TEXT ·fetch(SB), NOSPLIT, $0-72
	MOVQ  moves_base+0(FP), SI
	MOVQ  moves_len+8(FP), CX
	MOVQ  all_base+24(FP), R8
	MOVQ  remoteIn_base+48(FP), R9
	TESTQ CX, CX
	JZ    done

next:
	MOVL       move_from(SI), AX
	MOVL       move_to(SI), BX
	MOVL       move_remote(SI), DX
	IMULQ      $sums__size, AX
	IMULQ      $sums__size, BX
	PREFETCHT0 (R8)(AX*1)
	PREFETCHT0 (R8)(BX*1)
	PREFETCHT0 (R9)(DX*8)
	ADDQ       $move__size, SI
	DECQ       CX
	JNZ        next

done:
	RET
