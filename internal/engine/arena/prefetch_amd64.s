#include "textflag.h"

// func prefetch(address unsafe.Pointer, bytes int)
TEXT ·prefetch(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ bytes+8(FP), CX
	ADDQ AX, CX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, CX
	JCS        next
	RET

// func prefetchEach(addresses *uintptr, count, further int)
TEXT ·prefetchEach(SB), NOSPLIT, $0-24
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
