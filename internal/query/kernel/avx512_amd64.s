#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// HALVE is a round of a binary search among the 32 times in Z0 and Z1, for sixteen limits at once. It adds to Z2 if the time
// so far beyond that is within the limit. Z2 is always one less than the count so far.
#define HALVE(by, limits) \
	VPADDD by, Z2, Z3 \
	VPERMI2D Z1, Z0, Z3 \
	VPCMPD $2, limits, Z3, K1 \
	VPADDD by, Z2, K1, Z2

// COUNT counts the times at SI that are within each of sixteen ascending limits. The first so many are known to be within
// all, and that number is moved on for the next limits.
#define COUNT(limits, known, counts, more) \
	VPBROADCASTD known, counts \
	VPERMD limits, Z21, Z4 \
more: \
	VMOVDQU32 (SI)(known*4), Z0 \
	VMOVDQU32 64(SI)(known*4), Z1 \
	VMOVDQA32 Z21, Z2 \
	HALVE(Z20, limits) \
	HALVE(Z19, limits) \
	HALVE(Z18, limits) \
	HALVE(Z17, limits) \
	HALVE(Z16, limits) \
	HALVE(Z16, limits) \
	VPADDD Z16, Z2, Z2 \
	VPADDD Z2, counts, counts \
	VPCMPD $2, Z4, Z0, K2 \
	VPCMPD $2, Z4, Z1, K3 \
	KUNPCKWD K2, K3, K2 \
	KMOVD K2, AX \
	POPCNTL AX, AX \
	ADDQ AX, known \
	CMPL AX, $32 \
	JEQ more

// STORE_BOUNDS stores eight bounds, given their two fields.
#define STORE_BOUNDS(los, his, offset) \
	VPMOVZXDQ los, Z0 \
	VPMOVZXDQ his, Z1 \
	VPSLLQ $32, Z1, Z1 \
	VPORQ Z1, Z0, Z0 \
	VMOVDQU64 Z0, offset(DI)(CX*8)

// func boundAVX512(all []bounds, t []int64, buffer *int32, start, step, width int64)
TEXT ·boundAVX512(SB), NOSPLIT, $0-80
	// The buffer gets the times since the first window's start, as far as 32 bits hold them, and then 32 that no window has.
	MOVQ t_base+24(FP), BX
	MOVQ t_len+32(FP), DX
	MOVQ buffer+48(FP), SI
	VPBROADCASTQ start+56(FP), Z1
	MOVQ SI, DI
	JMP check

narrow:
	VMOVDQU64 (BX), Z0
	VPSUBQ Z1, Z0, Z0
	VPMOVSQD Z0, (DI)
	ADDQ $64, BX
	ADDQ $32, DI
	SUBQ $8, DX

check:
	CMPQ DX, $8
	JGT narrow
	MOVL $0xff, AX
	BZHIL DX, AX, AX
	KMOVB AX, K1
	VMOVDQU64.Z (BX), K1, Z0
	VPSUBQ Z1, Z0, Z0
	VPMOVSQD Z0, (DI)
	BROADCAST($0x7fffffff7fffffff, X0, Z0)
	VMOVDQU32 Z0, (DI)(DX*4)
	VMOVDQU32 Z0, 64(DI)(DX*4)

	// Z16 to Z20 have 1, 2, 4, 8 and 16. Z21 has -1, which as an index is the last lane.
	BROADCAST($0x100000001, X0, Z16)
	VPSLLD $1, Z16, Z17
	VPSLLD $2, Z16, Z18
	VPSLLD $3, Z16, Z19
	VPSLLD $4, Z16, Z20
	BROADCAST($-1, X0, Z21)

	// Z7 has the starts of sixteen windows, Z8 has their ends, and Z9 moves them on.
	MOVQ $0x0706050403020100, AX
	VMOVQ AX, X0
	MOVQ $0x0f0e0d0c0b0a0908, AX
	VPINSRQ $1, AX, X0, X0
	VPMOVZXBD X0, Z7
	MOVQ step+64(FP), AX
	VPBROADCASTD AX, Z9
	VPMULLD Z9, Z7, Z7
	VPSLLD $4, Z9, Z9
	MOVQ width+72(FP), AX
	VPBROADCASTD AX, Z8
	VPADDD Z7, Z8, Z8
	MOVQ all_base+0(FP), DI
	MOVQ all_len+8(FP), DX
	XORQ CX, CX
	XORQ R8, R8
	XORQ R9, R9

next:
	COUNT(Z7, R8, Z5, moreBefore)
	COUNT(Z8, R9, Z6, moreUntil)
	STORE_BOUNDS(Y5, Y6, 0)
	VEXTRACTI64X4 $1, Z5, Y5
	VEXTRACTI64X4 $1, Z6, Y6
	STORE_BOUNDS(Y5, Y6, 64)
	VPADDD Z9, Z7, Z7
	VPADDD Z9, Z8, Z8
	UNTIL_DONE(16)
	RET

// PICK stores the column's elements at the eight ascending indexes in z, whose lowest part is x. Those of neighbouring
// steps nearly always lie among sixteen, and then a permutation does the work of a gather, several times as fast.
#define PICK(x, z, to, gather, store) \
	VMOVQ x, AX \
	CMPQ AX, R10 \
	CMOVQGT R10, AX \
	VPBROADCASTQ AX, Z2 \
	VPSUBQ Z2, z, Z2 \
	VPTESTMQ Z7, Z2, K1 \
	KORTESTB K1, K1 \
	JNE gather \
	VMOVDQU64 (SI)(AX*8), Z3 \
	VPERMI2Q 64(SI)(AX*8), Z3, Z2 \
	JMP store \
gather: \
	KXNORB K1, K1, K1 \
	VPGATHERQQ (SI)(z*8), K1, Z2 \
store: \
	VMOVDQU64 Z2, (to)(CX*8)

// func pickAVX512(firsts, lasts, column unsafe.Pointer, points int, all []bounds) int
TEXT ·pickAVX512(SB), NOSPLIT, $0-64
	MOVQ firsts+0(FP), R8
	MOVQ lasts+8(FP), R9
	MOVQ column+16(FP), SI
	MOVQ points+24(FP), R10
	MOVQ all_base+32(FP), BX
	MOVQ all_len+40(FP), DX
	ANDQ $-8, DX
	XORQ CX, CX
	DECQ R10
	VPBROADCASTQ R10, Z4
	SUBQ $15, R10
	BROADCAST($0xffffffff, X5, Z5)
	BROADCAST($1, X6, Z6)
	BROADCAST($-16, X7, Z7)

next:
	VMOVDQU64 (BX)(CX*8), Z1
	VPANDQ Z5, Z1, Z0
	VPMINSQ Z4, Z0, Z0
	VPSRLQ $32, Z1, Z1
	VPMAXSQ Z6, Z1, Z1
	VPSUBQ Z6, Z1, Z1
	PICK(X0, Z0, R8, gatherFirsts, storeFirsts)
	PICK(X1, Z1, R9, gatherLasts, storeLasts)
	UNTIL_DONE(8)
	MOVQ CX, ret+56(FP)
	RET

// func factorAVX512(x *stretching, all []bounds) int
TEXT ·factorAVX512(SB), NOSPLIT, $0-40
	MOVQ x+0(FP), DI
	MOVQ all_base+8(FP), BX
	MOVQ all_len+16(FP), DX
	ANDQ $-8, DX
	XORQ CX, CX
	COLUMNS

	// Z7 has the ends of eight windows, and Z8 moves them on.
	MOVQ $0x0706050403020100, AX
	VMOVQ AX, X0
	VPMOVZXBQ X0, Z0
	VPBROADCASTQ stretching_step(DI), Z8
	VPBROADCASTQ stretching_end(DI), Z7
	VPMULLQ Z8, Z0, Z0
	VPADDQ Z0, Z7, Z7
	VPSLLQ $3, Z8, Z8
	VPBROADCASTQ stretching_width(DI), Z9
	VPBROADCASTQ stretching_zero(DI), Z10
	VPBROADCASTQ stretching_per(DI), Z11
	VPBROADCASTQ stretching_high(DI), Z13
	VPBROADCASTQ stretching_low(DI), Z14
	BROADCAST($0xffffffff, X0, Z16)
	BROADCAST($1, X0, Z17)
	BROADCAST(ELEVEN_TENTHS, X0, Z18)
	BROADCAST(HALF, X0, Z19)
	BROADCAST(ABSENT, X0, Z20)

next:
	// Z0 is the time before the first point, Z1 that after the last, and Z2 that between them.
	VMOVDQU64 (R8)(CX*8), Z3
	VMOVDQU64 (R9)(CX*8), Z2
	VPSUBQ Z9, Z7, Z0
	VPSUBQ Z0, Z3, Z0
	VPSUBQ Z2, Z7, Z1
	VPSUBQ Z3, Z2, Z2
	VCVTQQ2PD Z0, Z0
	VCVTQQ2PD Z1, Z1
	VCVTQQ2PD Z2, Z2
	SECONDS(Z0, Z13, Z14, Z4)
	SECONDS(Z1, Z13, Z14, Z4)
	SECONDS(Z2, Z13, Z14, Z4)

	// Z3 is the mean gap, and K1 has the windows with any. An end that is too far away is put at half of it.
	VMOVDQU64 (BX)(CX*8), Z3
	VPANDQ Z16, Z3, Z4
	VPSRLQ $32, Z3, Z3
	VPSUBQ Z4, Z3, Z3
	VPCMPGTQ Z17, Z3, K1
	VPSUBQ Z17, Z3, Z3
	VCVTQQ2PD Z3, Z3
	VDIVPD Z3, Z2, Z3
	VMULPD Z18, Z3, Z4
	VCMPPD AT_LEAST, Z4, Z0, K2
	VMULPD Z19, Z3, K2, Z0
	VCMPPD AT_LEAST, Z4, Z1, K2
	VMULPD Z19, Z3, K2, Z1

	// K2 has the windows in which a counter is near zero.
	VMOVUPD (R10)(CX*8), Z5
	VMOVUPD (R11)(CX*8), Z3
	VSUBPD Z5, Z3, Z3
	VADDPD Z3, Z3, Z4
	VCMPPD AT_LEAST, Z10, Z5, K2
	VCMPPD LESS, Z4, Z5, K2, K2
	KORTESTB K2, K2
	JEQ divide
	VDIVPD Z3, Z5, Z5
	VMULPD Z5, Z2, Z5
	VCMPPD LESS, Z0, Z5, K2, K2
	VMOVAPD Z5, K2, Z0

divide:
	VADDPD Z0, Z2, Z0
	VADDPD Z1, Z0, Z0
	VDIVPD Z2, Z0, Z0
	VDIVPD Z11, Z0, Z0
	VBLENDMPD Z0, Z20, K1, Z0
	VMOVUPD Z0, (R12)(CX*8)
	VPADDQ Z8, Z7, Z7
	UNTIL_DONE(8)
	MOVQ CX, ret+32(FP)
	RET

// func stretchAVX512(x *stretching, row []float64) int
TEXT ·stretchAVX512(SB), NOSPLIT, $0-40
	MOVQ x+0(FP), DI
	MOVQ row_base+8(FP), SI
	MOVQ row_len+16(FP), DX
	ANDQ $-8, DX
	XORQ CX, CX
	COLUMNS
	BROADCAST(ABSENT, X2, Z2)

next:
	VMOVUPD (R11)(CX*8), Z0
	VSUBPD (R10)(CX*8), Z0, Z0
	VMOVUPD (R12)(CX*8), Z1
	VPCMPEQQ Z2, Z1, K1
	VMULPD Z1, Z0, Z0
	VMOVAPD Z2, K1, Z0
	VMOVUPD Z0, (SI)(CX*8)
	UNTIL_DONE(8)
	MOVQ CX, ret+32(FP)
	RET

// func addAVX512(counts, firsts, seconds, row *float64, n int, limit float64) int
TEXT ·addAVX512(SB), NOSPLIT, $0-56
	MOVQ counts+0(FP), R8
	MOVQ firsts+8(FP), R9
	MOVQ seconds+16(FP), R10
	MOVQ row+24(FP), SI
	MOVQ n+32(FP), DX
	ANDQ $-8, DX
	XORQ CX, CX
	VBROADCASTSD limit+40(FP), Z10
	BROADCAST(ALL_BUT_SIGN, X11, Z11)
	BROADCAST(ONE, X12, Z12)
	BROADCAST(ABSENT, X13, Z13)

next:
	// K2 has the values that are present. The others are added as zeros, which change no term.
	VMOVUPD (SI)(CX*8), Z0
	VPCMPQ $4, Z13, Z0, K2
	VMOVAPD.Z Z0, K2, Z0
	VMOVUPD (R9)(CX*8), Z1
	TWO_SUM(Z1, Z0, Z2, Z3, Z4)

	// Z5 is the second term. K1 has the steps at which that is exact, and the value is below the limit.
	VMOVUPD (R10)(CX*8), Z1
	VADDPD Z3, Z1, Z5
	VSUBPD Z3, Z5, Z4
	VCMPPD EQUAL, Z1, Z4, K1
	VSUBPD Z1, Z5, Z4
	VCMPPD EQUAL, Z3, Z4, K1, K1
	VANDPD Z11, Z0, Z4
	VCMPPD LESS, Z10, Z4, K1, K1
	KORTESTB K1, K1
	JCC done

	VMOVUPD Z2, (R9)(CX*8)
	VMOVUPD Z5, (R10)(CX*8)
	VMOVUPD (R8)(CX*8), Z4
	VADDPD Z12, Z4, K2, Z4
	VMOVUPD Z4, (R8)(CX*8)
	UNTIL_DONE(8)
	MOVQ CX, ret+48(FP)
	RET
