package probe

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const maxCPU = 1023

// CPUs is a set of processors, written as taskset does: "0-5,8". It is a flag
// value. An empty set leaves the choice to the kernel.
type CPUs []int

// Set parses a list.
func (c *CPUs) Set(text string) error {
	var cpus CPUs
	for span := range strings.SplitSeq(text, ",") {
		first, last, isRange := strings.Cut(span, "-")
		if !isRange {
			last = first
		}
		low, errLow := strconv.Atoi(strings.TrimSpace(first))
		high, errHigh := strconv.Atoi(strings.TrimSpace(last))
		if errLow != nil || errHigh != nil || low < 0 || low > high || high > maxCPU {
			return fmt.Errorf("%q is not a CPU number or a range such as 0-5", span)
		}
		for cpu := low; cpu <= high; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	slices.Sort(cpus)
	*c = slices.Compact(cpus)
	return nil
}

func (c CPUs) String() string {
	numbers := make([]string, len(c))
	for i, cpu := range c {
		numbers[i] = strconv.Itoa(cpu)
	}
	return strings.Join(numbers, ",")
}

// Type names the value in help texts.
func (CPUs) Type() string { return "LIST" }

// Share returns the CPUs for process i of n: its own if the set divides evenly, else all.
func (c CPUs) Share(i, n int) CPUs {
	if len(c)%n != 0 {
		return c
	}
	return c[i*len(c)/n : (i+1)*len(c)/n]
}

// Without returns the CPUs of c that other lacks.
func (c CPUs) Without(other CPUs) CPUs {
	return slices.DeleteFunc(slices.Clone(c), func(cpu int) bool { return slices.Contains(other, cpu) })
}

// ownCPU returns the CPU time that this process has used.
func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
