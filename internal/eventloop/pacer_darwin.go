package eventloop

func yieldCore() {}
