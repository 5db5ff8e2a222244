package node

func currentCore() int { return noCore }

func moveOffCores([]int) {}
