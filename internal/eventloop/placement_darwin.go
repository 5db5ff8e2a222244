package eventloop

func currentCore() int { return -1 }

func processCores() []int { return nil }

func setThreadCores([]int) {}

func setThreadPreempting(int, bool) {}
