#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// FLOAT converts integers below 2^52, by making them the last digits of that number and subtracting it. Y12 holds 2^52.
#define FLOAT(y) \
	VPOR Y12, y, y \
	VSUBPD Y12, y, y

// func factorAVX2(x *stretching, all []bounds) int
TEXT ·factorAVX2(SB), NOSPLIT, $128-40
	MOVQ x+0(FP), DI
	MOVQ all_len+16(FP), DX
	ANDQ $-4, DX
	XORQ CX, CX
	COLUMNS

	// Y7 has the ends of four windows, and Y8 moves them on.
	MOVQ stretching_end(DI), AX
	MOVQ stretching_step(DI), BX
	MOVQ AX, 0(SP)
	ADDQ BX, AX
	MOVQ AX, 8(SP)
	ADDQ BX, AX
	MOVQ AX, 16(SP)
	ADDQ BX, AX
	MOVQ AX, 24(SP)
	VMOVDQU 0(SP), Y7
	SHLQ $2, BX
	BROADCAST(BX, X8, Y8)
	MOVQ all_base+8(FP), BX
	VPBROADCASTQ stretching_width(DI), Y9
	VPBROADCASTQ stretching_zero(DI), Y10
	VPBROADCASTQ stretching_per(DI), Y11
	VPBROADCASTQ stretching_high(DI), Y13
	VPBROADCASTQ stretching_low(DI), Y14
	BROADCAST($0x4330000000000000, X12, Y12)

	// The registers have no room for these.
	BROADCAST(ONE, X0, Y0)
	VMOVUPD Y0, 0(SP)
	BROADCAST(ELEVEN_TENTHS, X0, Y0)
	VMOVUPD Y0, 32(SP)
	BROADCAST(HALF, X0, Y0)
	VMOVUPD Y0, 64(SP)
	BROADCAST(ABSENT, X0, Y0)
	VMOVUPD Y0, 96(SP)

next:
	// Y0 is the time before the first point, Y1 that after the last, and Y2 that between them.
	VMOVDQU (R8)(CX*8), Y3
	VMOVDQU (R9)(CX*8), Y2
	VPSUBQ Y9, Y7, Y0
	VPSUBQ Y0, Y3, Y0
	VPSUBQ Y2, Y7, Y1
	VPSUBQ Y3, Y2, Y2
	FLOAT(Y0)
	FLOAT(Y1)
	FLOAT(Y2)
	SECONDS(Y0, Y13, Y14, Y4)
	SECONDS(Y1, Y13, Y14, Y4)
	SECONDS(Y2, Y13, Y14, Y4)

	// Y3 is the mean gap, and Y6 has the windows without any. An end that is too far away is put at half of it.
	VMOVDQU (BX)(CX*8), Y4
	VPSRLQ $32, Y4, Y3
	VPSUBD Y4, Y3, Y3
	VPBLENDD $0xaa, Y12, Y3, Y3
	VSUBPD Y12, Y3, Y3
	VSUBPD 0(SP), Y3, Y3
	VCMPPD LESS, 0(SP), Y3, Y6
	VDIVPD Y3, Y2, Y3
	VMULPD 32(SP), Y3, Y4
	VMULPD 64(SP), Y3, Y3
	VCMPPD AT_LEAST, Y4, Y0, Y5
	VBLENDVPD Y5, Y3, Y0, Y0
	VCMPPD AT_LEAST, Y4, Y1, Y5
	VBLENDVPD Y5, Y3, Y1, Y1

	// Y4 has the windows in which a counter is near zero.
	VMOVUPD (R10)(CX*8), Y5
	VMOVUPD (R11)(CX*8), Y3
	VSUBPD Y5, Y3, Y3
	VADDPD Y3, Y3, Y4
	VCMPPD LESS, Y4, Y5, Y4
	VCMPPD AT_LEAST, Y10, Y5, Y5
	VANDPD Y5, Y4, Y4
	VTESTPD Y4, Y4
	JEQ divide
	VMOVUPD (R10)(CX*8), Y5
	VDIVPD Y3, Y5, Y5
	VMULPD Y5, Y2, Y5
	VCMPPD LESS, Y0, Y5, Y3
	VANDPD Y3, Y4, Y4
	VBLENDVPD Y4, Y5, Y0, Y0

divide:
	VADDPD Y0, Y2, Y0
	VADDPD Y1, Y0, Y0
	VDIVPD Y2, Y0, Y0
	VDIVPD Y11, Y0, Y0
	VBLENDVPD Y6, 96(SP), Y0, Y0
	VMOVUPD Y0, (R12)(CX*8)
	VPADDQ Y8, Y7, Y7
	UNTIL_DONE(4)
	MOVQ CX, ret+32(FP)
	RET

// func stretchAVX2(x *stretching, row []float64) int
TEXT ·stretchAVX2(SB), NOSPLIT, $0-40
	MOVQ x+0(FP), DI
	MOVQ row_base+8(FP), SI
	MOVQ row_len+16(FP), DX
	ANDQ $-4, DX
	XORQ CX, CX
	COLUMNS
	BROADCAST(ABSENT, X2, Y2)

next:
	VMOVUPD (R11)(CX*8), Y0
	VSUBPD (R10)(CX*8), Y0, Y0
	VMOVUPD (R12)(CX*8), Y1
	VMULPD Y1, Y0, Y0
	VPCMPEQQ Y2, Y1, Y1
	VBLENDVPD Y1, Y2, Y0, Y0
	VMOVUPD Y0, (SI)(CX*8)
	UNTIL_DONE(4)
	MOVQ CX, ret+32(FP)
	RET

// func addAVX2(counts, firsts, seconds, row *float64, n int, limit float64) int
TEXT ·addAVX2(SB), NOSPLIT, $0-56
	MOVQ counts+0(FP), R8
	MOVQ firsts+8(FP), R9
	MOVQ seconds+16(FP), R10
	MOVQ row+24(FP), SI
	MOVQ n+32(FP), DX
	ANDQ $-4, DX
	XORQ CX, CX
	VBROADCASTSD limit+40(FP), Y10
	BROADCAST(ALL_BUT_SIGN, X11, Y11)
	BROADCAST(ONE, X12, Y12)
	BROADCAST(ABSENT, X13, Y13)

next:
	// Y7 has the values that are absent. They are added as zeros, which change no term.
	VMOVUPD (SI)(CX*8), Y0
	VPCMPEQQ Y13, Y0, Y7
	VANDNPD Y0, Y7, Y0
	VMOVUPD (R9)(CX*8), Y1
	TWO_SUM(Y1, Y0, Y2, Y3, Y4)

	// Y5 is the second term. Y6 keeps its sign bit if that is exact, and the value is below the limit.
	VMOVUPD (R10)(CX*8), Y1
	VADDPD Y3, Y1, Y5
	VSUBPD Y3, Y5, Y4
	VCMPPD EQUAL, Y1, Y4, Y6
	VSUBPD Y1, Y5, Y4
	VCMPPD EQUAL, Y3, Y4, Y4
	VANDPD Y4, Y6, Y6
	VANDPD Y11, Y0, Y4
	VCMPPD LESS, Y10, Y4, Y4
	VANDPD Y4, Y6, Y6
	VMOVMSKPD Y6, AX
	CMPL AX, $15
	JNE done

	VMOVUPD Y2, (R9)(CX*8)
	VMOVUPD Y5, (R10)(CX*8)
	VANDNPD Y12, Y7, Y4
	VADDPD (R8)(CX*8), Y4, Y4
	VMOVUPD Y4, (R8)(CX*8)
	UNTIL_DONE(4)
	MOVQ CX, ret+48(FP)
	RET

// func momentsAVX2(m *moments, t *int64, v []float64, origin int64)
TEXT ·momentsAVX2(SB), NOSPLIT, $0-48
	MOVQ t+8(FP), R8
	MOVQ v_base+16(FP), R9
	MOVQ v_len+24(FP), DX
	MOVQ origin+40(FP), BX
	XORQ CX, CX
	BROADCAST(ONE, X10, Y10)
	BROADCAST(THOUSAND, X11, Y11)

	// Y8 has the sums, and Y9 what their roundings have lost.
	VXORPD Y8, Y8, Y8
	VXORPD Y9, Y9, Y9

next:
	MOVQ (R8)(CX*8), AX
	SUBQ BX, AX
	VCVTSI2SDQ AX, X11, X0
	VDIVSD X11, X0, X0
	VBROADCASTSD X0, Y0
	VBROADCASTSD (R9)(CX*8), Y1

	// The four terms are (x, y, y, x) times (1, 1, x, x).
	VBLENDPD $0x6, Y1, Y0, Y1
	VBLENDPD $0x3, Y10, Y0, Y0
	VMULPD Y1, Y0, Y0
	TWO_SUM(Y8, Y0, Y2, Y3, Y4)
	VMOVAPD Y2, Y8
	VADDPD Y3, Y9, Y9
	INCQ CX
	CMPQ CX, DX
	JLT next

	MOVQ m+0(FP), DI
	VADDPD Y9, Y8, Y8
	VMOVUPD Y8, (DI)
	VZEROUPPER
	RET
