#include "textflag.h"

// Z0 to Z15 hold the 16 words of each lane's block, Z16 to Z19 the state, and Z20 to Z23 the state before the block.

// GATHER loads the 16 bytes at offset of the blocks at R8 to R11 into the four quarters of z, whose lowest is x.
#define GATHER(offset, x, z) \
	VMOVDQU32    offset(R8)(DX*1), x \
	VINSERTI32X4 $1, offset(R9)(DX*1), z, z \
	VINSERTI32X4 $2, offset(R10)(DX*1), z, z \
	VINSERTI32X4 $3, offset(R11)(DX*1), z, z

// LOAD reads the blocks of lane and of every fourth lane after it.
#define LOAD(lane, x0, z0, x1, z1, x2, z2, x3, z3) \
	MOVQ (8*lane)(SI), R8 \
	MOVQ (8*lane+32)(SI), R9 \
	MOVQ (8*lane+64)(SI), R10 \
	MOVQ (8*lane+96)(SI), R11 \
	GATHER(0, x0, z0) \
	GATHER(16, x1, z1) \
	GATHER(32, x2, z2) \
	GATHER(48, x3, z3)

// TRANSPOSE transposes the four by four words in each quarter of its registers.
#define TRANSPOSE(r0, r1, r2, r3) \
	VPUNPCKLDQ  r1, r0, Z24 \
	VPUNPCKHDQ  r1, r0, Z25 \
	VPUNPCKLDQ  r3, r2, Z26 \
	VPUNPCKHDQ  r3, r2, Z27 \
	VPUNPCKLQDQ Z26, Z24, r0 \
	VPUNPCKHQDQ Z26, Z24, r1 \
	VPUNPCKLQDQ Z27, Z25, r2 \
	VPUNPCKHQDQ Z27, Z25, r3

// The truth tables of the functions of RFC 1321, with the operands in the order d, b, c.
#define F $0xb8
#define G $0xca
#define H $0x96
#define I $0x65

// STEP computes a = b + ((a + function(b, c, d) + word + sines[index]) <<< shift).
#define STEP(function, a, b, c, d, word, index, shift) \
	VPADDD.BCST (4*index)(BX), word, Z28 \
	VPADDD      Z28, a, a \
	VMOVDQA32   d, Z29 \
	VPTERNLOGD  function, c, b, Z29 \
	VPADDD      Z29, a, a \
	VPROLD      $shift, a, a \
	VPADDD      b, a, a

#define STEPS(function, index, w0, w1, w2, w3, s0, s1, s2, s3) \
	STEP(function, Z16, Z17, Z18, Z19, w0, (index), s0) \
	STEP(function, Z19, Z16, Z17, Z18, w1, (index+1), s1) \
	STEP(function, Z18, Z19, Z16, Z17, w2, (index+2), s2) \
	STEP(function, Z17, Z18, Z19, Z16, w3, (index+3), s3)

// func hashLanes(states *laneStates, inputs *[16]*byte, sines *[64]uint32, length int)
TEXT ·hashLanes(SB), NOSPLIT, $0-32
	MOVQ states+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ sines+16(FP), BX
	MOVQ length+24(FP), CX
	XORQ DX, DX
	VMOVDQU32 0(DI), Z16
	VMOVDQU32 64(DI), Z17
	VMOVDQU32 128(DI), Z18
	VMOVDQU32 192(DI), Z19

block:
	LOAD(0, X0, Z0, X4, Z4, X8, Z8, X12, Z12)
	LOAD(1, X1, Z1, X5, Z5, X9, Z9, X13, Z13)
	LOAD(2, X2, Z2, X6, Z6, X10, Z10, X14, Z14)
	LOAD(3, X3, Z3, X7, Z7, X11, Z11, X15, Z15)
	TRANSPOSE(Z0, Z1, Z2, Z3)
	TRANSPOSE(Z4, Z5, Z6, Z7)
	TRANSPOSE(Z8, Z9, Z10, Z11)
	TRANSPOSE(Z12, Z13, Z14, Z15)
	VMOVDQA32 Z16, Z20
	VMOVDQA32 Z17, Z21
	VMOVDQA32 Z18, Z22
	VMOVDQA32 Z19, Z23

	STEPS(F, 0, Z0, Z1, Z2, Z3, 7, 12, 17, 22)
	STEPS(F, 4, Z4, Z5, Z6, Z7, 7, 12, 17, 22)
	STEPS(F, 8, Z8, Z9, Z10, Z11, 7, 12, 17, 22)
	STEPS(F, 12, Z12, Z13, Z14, Z15, 7, 12, 17, 22)

	STEPS(G, 16, Z1, Z6, Z11, Z0, 5, 9, 14, 20)
	STEPS(G, 20, Z5, Z10, Z15, Z4, 5, 9, 14, 20)
	STEPS(G, 24, Z9, Z14, Z3, Z8, 5, 9, 14, 20)
	STEPS(G, 28, Z13, Z2, Z7, Z12, 5, 9, 14, 20)

	STEPS(H, 32, Z5, Z8, Z11, Z14, 4, 11, 16, 23)
	STEPS(H, 36, Z1, Z4, Z7, Z10, 4, 11, 16, 23)
	STEPS(H, 40, Z13, Z0, Z3, Z6, 4, 11, 16, 23)
	STEPS(H, 44, Z9, Z12, Z15, Z2, 4, 11, 16, 23)

	STEPS(I, 48, Z0, Z7, Z14, Z5, 6, 10, 15, 21)
	STEPS(I, 52, Z12, Z3, Z10, Z1, 6, 10, 15, 21)
	STEPS(I, 56, Z8, Z15, Z6, Z13, 6, 10, 15, 21)
	STEPS(I, 60, Z4, Z11, Z2, Z9, 6, 10, 15, 21)

	VPADDD Z20, Z16, Z16
	VPADDD Z21, Z17, Z17
	VPADDD Z22, Z18, Z18
	VPADDD Z23, Z19, Z19
	ADDQ $64, DX
	CMPQ DX, CX
	JB   block

	VMOVDQU32 Z16, 0(DI)
	VMOVDQU32 Z17, 64(DI)
	VMOVDQU32 Z18, 128(DI)
	VMOVDQU32 Z19, 192(DI)
	VZEROUPPER
	RET
