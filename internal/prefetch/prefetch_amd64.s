#include "textflag.h"

// func Range(address uintptr, bytes int)
TEXT ·Range(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ bytes+8(FP), CX
	LEAQ -1(AX)(CX*1), CX
	ANDQ $-64, AX

	// It works inward from both ends, which halves the iterations.
next:
	PREFETCHT0 (AX)
	PREFETCHT0 (CX)
	ADDQ       $64, AX
	SUBQ       $64, CX
	CMPQ       AX, CX
	JLS        next
	RET

// func Each(addresses *uintptr, count, further int)
TEXT ·Each(SB), NOSPLIT, $0-24
	MOVQ addresses+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ further+16(FP), DX

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $8, SI
	DECQ       CX
	JG         next
	RET

// func RangeToWrite(address uintptr, bytes int)
TEXT ·RangeToWrite(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ bytes+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ $64, AX
	CMPQ AX, CX
	JCS  next
	RET
