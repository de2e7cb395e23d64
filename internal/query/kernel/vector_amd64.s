#include "go_asm.h"
#include "textflag.h"

// An instruction's operands are in the reverse of their written order: VSUBPD b, a, c sets c to a - b.

#define BROADCAST(value, x, y) \
	MOVQ         value, AX \
	VMOVQ        AX, x     \
	VPBROADCASTQ x, y

// FLOAT converts integers below 2^52, by making them the last digits of that number and subtracting it. Y12 holds 2^52.
#define FLOAT(y) \
	VPOR   Y12, y, y \
	VSUBPD Y12, y, y

// SECONDS is shortSeconds. Y13 and Y14 hold its two factors, and Y4 is overwritten.
#define SECONDS(y) \
	VMULPD Y13, y, Y4 \
	VMULPD Y14, y, y  \
	VADDPD y, Y4, y

// func extrapolateAVX2(w *regularWindows) (steps int)
TEXT ·extrapolateAVX2(SB), NOSPLIT, $32-16
	MOVQ w+0(FP), DI

	// Y7 has the ends of four windows, and Y8 moves them on.
	MOVQ    regularWindows_end(DI), AX
	MOVQ    regularWindows_step(DI), BX
	MOVQ    AX, 0(SP)
	ADDQ    BX, AX
	MOVQ    AX, 8(SP)
	ADDQ    BX, AX
	MOVQ    AX, 16(SP)
	ADDQ    BX, AX
	MOVQ    AX, 24(SP)
	VMOVDQU 0(SP), Y7
	SHLQ    $2, BX
	BROADCAST(BX, X8, Y8)
	BROADCAST(regularWindows_width(DI), X9, Y9)
	BROADCAST(regularWindows_near(DI), X10, Y10)
	BROADCAST(regularWindows_per(DI), X11, Y11)
	BROADCAST($0x4330000000000000, X12, Y12)
	BROADCAST(regularWindows_high(DI), X13, Y13)
	BROADCAST(regularWindows_low(DI), X14, Y14)

	// R8 and R9 point at the first window's first and last times, R10 and R11 at its values, and SI at its step.
	MOVQ regularWindows_lo(DI), AX
	MOVQ regularWindows_last(DI), BX
	MOVQ regularWindows_t(DI), CX
	LEAQ (CX)(AX*8), R8
	LEAQ (CX)(BX*8), R9
	MOVQ regularWindows_v(DI), CX
	LEAQ (CX)(AX*8), R10
	LEAQ (CX)(BX*8), R11
	MOVQ regularWindows_i(DI), AX
	MOVQ regularWindows_row(DI), SI
	LEAQ (SI)(AX*8), SI
	MOVQ regularWindows_every(DI), BX
	SHLQ $3, BX
	MOVQ regularWindows_count(DI), DX
	ANDQ $-4, DX
	XORQ CX, CX

next:
	// Y0 is the time before the first point, Y1 that after the last, and Y2 that between them.
	VPSUBQ  Y9, Y7, Y5
	VMOVDQU (R8)(CX*8), Y3
	VMOVDQU (R9)(CX*8), Y2
	VPSUBQ  Y5, Y3, Y0
	VPSUBQ  Y2, Y7, Y1
	VPSUBQ  Y3, Y2, Y2

	// Y6 keeps its sign bit if the window has just these points, and they are near its ends.
	VPCMPGTQ Y5, Y3, Y6            // first > start
	VPCMPGTQ Y0, Y10, Y4           // near > before
	VPAND    Y4, Y6, Y6
	VPCMPGTQ Y1, Y10, Y4           // near > after
	VPAND    Y4, Y6, Y6
	VPANDN   Y6, Y1, Y6            // after >= 0
	VMOVDQU  -8(R8)(CX*8), Y4
	VPCMPGTQ Y5, Y4, Y4
	VPANDN   Y6, Y4, Y6            // the point before the first <= start
	VMOVDQU  8(R9)(CX*8), Y4
	VPCMPGTQ Y7, Y4, Y4
	VPAND    Y4, Y6, Y6            // the point after the last > end

	// Y3 is the rise.
	VMOVUPD   (R10)(CX*8), Y5
	VMOVUPD   (R11)(CX*8), Y3
	VSUBPD    Y5, Y3, Y3
	VADDPD    Y3, Y3, Y4
	VCMPPD    $0x1d, Y4, Y5, Y4    // the first value >= twice the rise
	VPAND     Y4, Y6, Y6
	VMOVMSKPD Y6, AX
	CMPL      AX, $15
	JNE       done

	FLOAT(Y0)
	FLOAT(Y1)
	FLOAT(Y2)
	SECONDS(Y0)
	SECONDS(Y1)
	SECONDS(Y2)
	VADDPD Y0, Y2, Y0
	VADDPD Y1, Y0, Y0
	VDIVPD Y2, Y0, Y0
	VDIVPD Y11, Y0, Y0
	VMULPD Y0, Y3, Y0

	VEXTRACTF128 $1, Y0, X1
	VMOVLPD      X0, (SI)
	VMOVHPD      X0, (SI)(BX*1)
	LEAQ         (SI)(BX*2), SI
	VMOVLPD      X1, (SI)
	VMOVHPD      X1, (SI)(BX*1)
	LEAQ         (SI)(BX*2), SI

	VPADDQ Y8, Y7, Y7
	ADDQ   $4, CX
	CMPQ   CX, DX
	JLT    next

done:
	MOVQ CX, steps+8(FP)
	VZEROUPPER
	RET

// func addAVX2(counts, firsts, seconds, row *float64, n int, limit float64) (steps int)
TEXT ·addAVX2(SB), NOSPLIT, $0-56
	MOVQ counts+0(FP), R8
	MOVQ firsts+8(FP), R9
	MOVQ seconds+16(FP), R10
	MOVQ row+24(FP), SI
	MOVQ n+32(FP), DX
	ANDQ $-4, DX
	XORQ CX, CX
	BROADCAST(limit+40(FP), X10, Y10)
	BROADCAST($0x7fffffffffffffff, X11, Y11) // all but the sign
	BROADCAST($0x3ff0000000000000, X12, Y12) // 1

next:
	// This is twoSum, which leaves the first term in Y2 and what that lost in Y3.
	VMOVUPD (SI)(CX*8), Y0
	VMOVUPD (R9)(CX*8), Y1
	VADDPD  Y0, Y1, Y2
	VSUBPD  Y1, Y2, Y4
	VSUBPD  Y4, Y2, Y3
	VSUBPD  Y3, Y1, Y3
	VSUBPD  Y4, Y0, Y4
	VADDPD  Y4, Y3, Y3

	// Y5 is the second term. Y6 keeps its sign bit if that is exact, and the value is present and below the limit.
	VMOVUPD   (R10)(CX*8), Y1
	VADDPD    Y3, Y1, Y5
	VSUBPD    Y3, Y5, Y4
	VCMPPD    $0x00, Y1, Y4, Y6
	VSUBPD    Y1, Y5, Y4
	VCMPPD    $0x00, Y3, Y4, Y4
	VANDPD    Y4, Y6, Y6
	VANDPD    Y11, Y0, Y4
	VCMPPD    $0x11, Y10, Y4, Y4
	VANDPD    Y4, Y6, Y6
	VMOVMSKPD Y6, AX
	CMPL      AX, $15
	JNE       done

	VMOVUPD Y2, (R9)(CX*8)
	VMOVUPD Y5, (R10)(CX*8)
	VADDPD  (R8)(CX*8), Y12, Y4
	VMOVUPD Y4, (R8)(CX*8)
	ADDQ    $4, CX
	CMPQ    CX, DX
	JLT     next

done:
	MOVQ CX, steps+48(FP)
	VZEROUPPER
	RET
