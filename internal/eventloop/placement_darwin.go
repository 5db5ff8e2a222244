package eventloop

func currentCore() int { return noCore }

func moveOffCores([]int) {}

func setThreadPreempting(int, bool) {}
