//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// The 32 bytes from offset n keep the last n bytes of a vector.
DATA tail<>+32(SB)/8, $-1
DATA tail<>+40(SB)/8, $-1
DATA tail<>+48(SB)/8, $-1
DATA tail<>+56(SB)/8, $-1
GLOBL tail<>(SB), RODATA|NOPTR, $64

// DI and SI point into the first halves of a shard of dst and of src, and CX is the size of a half.
// Y8 to Y15 have the tables, and Y7 a nibble's mask. Y0 and Y1 have 32 elements of src, and Y2 and Y3 those of dst.

#define TABLE(from, low, high) \
	MOVQ           from, AX;   \
	VBROADCASTI128 (AX), low;  \
	VBROADCASTI128 16(AX), high

#define LOAD \
	VMOVDQU (SI), Y0;       \
	VMOVDQU (SI)(CX*1), Y1; \
	VMOVDQU (DI), Y2;       \
	VMOVDQU (DI)(CX*1), Y3

#define ADD_NIBBLES(first, second) \
	VPAND   Y7, Y4, Y4;     \
	VPSHUFB Y4, first, Y5;  \
	VPSHUFB Y4, second, Y4; \
	VPXOR   Y5, Y2, Y2;     \
	VPXOR   Y4, Y3, Y3

#define ADD_PRODUCT \
	VMOVDQA Y0, Y4;        \
	ADD_NIBBLES(Y8, Y12);  \
	VPSRLW  $4, Y0, Y4;    \
	ADD_NIBBLES(Y9, Y13);  \
	VMOVDQA Y1, Y4;        \
	ADD_NIBBLES(Y10, Y14); \
	VPSRLW  $4, Y1, Y4;    \
	ADD_NIBBLES(Y11, Y15)

#define ADD_BACK \
	VPXOR Y2, Y0, Y0; \
	VPXOR Y3, Y1, Y1

#define PUT(at, first, second) \
	VMOVDQU first, (at); \
	VMOVDQU second, (at)(CX*1)

// PUT_TAIL leaves alone the bytes that Y6 doesn't mark, which the vector before has had.
#define PUT_TAIL(at, first, second) \
	VMOVDQU   (at), Y4;               \
	VMOVDQU   (at)(CX*1), Y5;         \
	VPBLENDVB Y6, first, Y4, first;   \
	VPBLENDVB Y6, second, Y5, second; \
	PUT(at, first, second)

#define ONLY_ADD(put) LOAD; ADD_PRODUCT; put(DI, Y2, Y3)
#define FORWARD(put) LOAD; ADD_PRODUCT; ADD_BACK; put(DI, Y2, Y3); put(SI, Y0, Y1)
#define BACKWARD(put) LOAD; ADD_BACK; ADD_PRODUCT; put(DI, Y2, Y3); put(SI, Y0, Y1)

// SHARDS runs to the end of dst, which is at R8. The last vector of each half overlaps the one before by DX bytes.
#define SHARDS(shard, vector, work) \
shard:                         \
	MOVQ R9, BX;           \
vector:                        \
	work(PUT);             \
	ADDQ $32, DI;          \
	ADDQ $32, SI;          \
	DECQ BX;               \
	JNZ  vector;           \
	SUBQ DX, DI;           \
	SUBQ DX, SI;           \
	work(PUT_TAIL);        \
	LEAQ 32(DI)(CX*1), DI; \
	LEAQ 32(SI)(CX*1), SI; \
	CMPQ DI, R8;           \
	JB   shard;            \
	VZEROUPPER;            \
	RET

// func mixShards(how mixing, dst, src []byte, half int, a, b, c, d *nibbleProducts)
TEXT ·mixShards(SB), NOSPLIT, $0-96
	MOVQ dst_base+8(FP), DI
	MOVQ dst_len+16(FP), R8
	ADDQ DI, R8
	MOVQ src_base+32(FP), SI
	MOVQ half+56(FP), CX
	TABLE(a+64(FP), Y8, Y9)
	TABLE(b+72(FP), Y10, Y11)
	TABLE(c+80(FP), Y12, Y13)
	TABLE(d+88(FP), Y14, Y15)
	MOVQ         $15, AX
	VMOVQ        AX, X7
	VPBROADCASTB X7, Y7

	MOVQ    CX, R9
	SHRQ    $5, R9
	MOVQ    CX, BX
	ANDQ    $31, BX
	LEAQ    tail<>(SB), AX
	VMOVDQU (AX)(BX*1), Y6
	MOVQ    $32, DX
	SUBQ    BX, DX

	MOVQ how+0(FP), AX
	CMPQ AX, $const_forward
	JEQ  forwardShard
	CMPQ AX, $const_backward
	JEQ  backwardShard
	SHARDS(addShard, addVector, ONLY_ADD)
	SHARDS(forwardShard, forwardVector, FORWARD)
	SHARDS(backwardShard, backwardVector, BACKWARD)
