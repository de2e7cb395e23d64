#include "textflag.h"
#include "go_asm.h"

// This is labelCursor.copyShortPortably. It reads and writes at most 100 bytes from the start of a label, which is within
// the window.
//
// R8 is the cursor, SI the label in the message, R9 the last place at which one can begin, DI where it is written, R10
// where it is kept if it is the origin's, R11 the last prefix, and R12 the set of origins.
TEXT ·copyShortAVX2(SB), NOSPLIT, $0-48
	MOVQ c+0(FP), R8
	MOVQ out+8(FP), DI
	MOVQ origin+16(FP), R10
	MOVQ in+24(FP), SI
	MOVQ origins+32(FP), R12
	MOVQ labelCursor_end(R8), R9
	LEAQ -const_minLabelBytes(SI)(R9*1), R9
	ADDQ labelCursor_read(R8), SI
	ADDQ labelCursor_written(R8), DI
	ADDQ labelCursor_kept(R8), R10
	MOVQ labelCursor_last(R8), R11

label:
	CMPQ SI, R9
	JA   done

	// Both tags are of field 1, and the name has under 32 bytes.
	MOVL (SI), AX
	ANDL $0xe0ff00ff, AX
	CMPL AX, $0x000a000a
	JNE  done

	// BX is the size of the label, and CX that of its name.
	MOVBLZX 1(SI), BX
	MOVBLZX 3(SI), CX
	ADDQ    $2, BX
	CMPQ    BX, labelCursor_mostShort(R8)
	JG      done

	// The value has the tag of field 2, and the rest of the label, which is not nothing.
	LEAQ    -const_labelFraming(BX), AX
	SUBQ    CX, AX
	JLE     done
	SHLL    $8, AX
	ORL     $0x12, AX
	CMPW    AX, 4(SI)(CX*1)
	JNE     done

	// All of it is ASCII.
	VMOVDQU   (SI), Y0
	VMOVDQU   32(SI), Y1
	VPMOVMSKB Y0, AX
	VPMOVMSKB Y1, DX
	SHLQ      $32, DX
	ORQ       DX, AX
	BZHIQ     BX, AX, AX
	JNE       done

	// AX is its prefix. That of an empty name is 0, and so never above the last.
	LEAL   (CX*8), DX
	BZHIQ  DX, 4(SI), AX
	BSWAPQ AX
	CMPQ   AX, R11
	JBE    done
	MOVQ   AX, R11

	VMOVDQU 3(SI), Y2
	VMOVDQU 5(SI)(CX*1), Y3
	VMOVDQU 37(SI)(CX*1), Y4
	VMOVDQU Y2, (DI)
	VMOVDQU Y3, 1(DI)(CX*1)
	VMOVDQU Y4, 33(DI)(CX*1)

	// Every label is put among the origin's, and the next overwrites it unless it belongs there.
	VMOVDQU Y0, (R10)
	VMOVDQU Y1, 32(R10)
	LEAQ    (R10)(BX*1), R13
	CMPQ    AX, labelCursor_replica(R8)
	CMOVQEQ R13, R10
	IMULQ   hashFactor+40(FP), AX
	SHRQ    $const_prefixHashShift, AX
	MOVQ    AX, DX
	SHRQ    $6, DX
	MOVQ    (R12)(DX*8), DX
	BTQ     AX, DX
	CMOVQCS R13, R10

	MOVQ DI, AX
	SUBQ out+8(FP), AX
	MOVQ AX, labelCursor_lastAt(R8)
	INCQ labelCursor_count(R8)
	ADDQ BX, SI
	LEAQ -4(DI)(BX*1), DI // It has lost the three tags and its own length.
	JMP  label

done:
	SUBQ in+24(FP), SI
	SUBQ out+8(FP), DI
	SUBQ origin+16(FP), R10
	MOVQ SI, labelCursor_read(R8)
	MOVQ DI, labelCursor_written(R8)
	MOVQ R10, labelCursor_kept(R8)
	MOVQ R11, labelCursor_last(R8)
	VZEROUPPER
	RET
