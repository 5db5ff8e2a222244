package wire

// Cut is the share of its checks that a client holds back to spare an overloaded node, in 1,024ths. It is never all of them, so the
// client goes on hearing from the node.
type Cut uint16

const cutParts, maxCut = 1024, 1023

// CutOf returns the Cut for a share from 0 to 1.
func CutOf(share float64) Cut { return Cut(min(share*cutParts, maxCut)) }

// Share undoes CutOf.
func (c Cut) Share() float64 { return float64(c) / cutParts }

// IsFlood reports whether two thirds of the checks or more are held back. Their events alone would then take much of the node's time.
func (c Cut) IsFlood() bool { return c >= cutParts*2/3 }

// MaxHotKeys is the most hot keys that are counted for one check.
const MaxHotKeys = 3

// Cuts has a Cut for the checks with each number of hot keys.
type Cuts [MaxHotKeys + 1]Cut

// IsForHotClient reports whether checks without hot keys are cut for a client that offers more than its share. A reply has no flag to
// spare, so this is the lowest bit of the last cut. It means nothing from a node before version 6.
func (c Cuts) IsForHotClient() bool { return c[0] > 0 && c[MaxHotKeys]&1 != 0 }

// ForClient returns the cuts with IsForHotClient set or cleared.
func (c Cuts) ForClient(isHot bool) Cuts {
	if c[0] > 0 {
		c[MaxHotKeys] = c[MaxHotKeys]&^1 | Cut(flagIf(isHot, 1))
	}
	return c
}
