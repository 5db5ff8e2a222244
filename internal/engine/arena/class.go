package arena

// Class stands for one of the sizes that blocks come in.
type Class uint8

// MaxBlock is the size of the largest block.
const MaxBlock = slabBytes

const (
	grain      = 8
	classCount = 111
)

var classSizes, classOf = sizeClasses()

// sizeClasses spaces sizes a sixteenth apart up to 4 KiB, so that rounding up wastes about 3%, and a quarter apart
// beyond, where blocks are rare or are powers of two.
func sizeClasses() (sizes [256]int32, of [MaxBlock/grain + 1]Class) {
	size := 16
	step := grain
	smaller := 0
	for class := range classCount {
		sizes[class] = int32(size)
		for ; smaller <= size/grain; smaller++ {
			of[smaller] = Class(class)
		}
		switch powerOfTwo := size&(size-1) == 0; {
		case size == MaxBlock:
			return sizes, of
		case powerOfTwo && size >= 4096:
			step = size / 4
		case powerOfTwo:
			step = max(grain, size/16)
		}
		size += step
	}
	panic("arena: too few classes")
}

// ClassOf returns the smallest class whose blocks hold size bytes.
func ClassOf(size int) Class { return classOf[(size+grain-1)/grain] }

// Size returns the size of the class's blocks.
func (c Class) Size() int { return int(classSizes[c]) }
